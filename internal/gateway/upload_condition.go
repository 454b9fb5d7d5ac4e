package gateway

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// An upload keeps the condition of its creation among the headers of its record, so that the condition
// replicates with it. No object has headers of these names.
const (
	ifMatchHeader     = "if-match"
	ifNoneMatchHeader = "if-none-match"
)

func appendUploadCondition(headers []object.Pair, condition Condition) []object.Pair {
	headers = slices.Clip(headers)
	if condition.IfMatch != "" {
		headers = append(headers, object.Pair{Name: ifMatchHeader, Value: condition.IfMatch})
	}
	if condition.IfAbsent {
		headers = append(headers, object.Pair{Name: ifNoneMatchHeader, Value: "*"})
	}
	return headers
}

// splitUploadCondition reverses appendUploadCondition.
func splitUploadCondition(stored []object.Pair) (headers []object.Pair, condition Condition) {
	for _, header := range stored {
		switch header.Name {
		case ifMatchHeader:
			condition.IfMatch = header.Value
		case ifNoneMatchHeader:
			condition.IfAbsent = true
		default:
			headers = append(headers, header)
		}
	}
	return headers, condition
}

// combineConditions returns the condition that holds if those of an upload's creation and
// completion both do, or ErrPreconditionFailed if they name different ETags.
func combineConditions(creation, completion Condition) (Condition, error) {
	completion.IfAbsent = completion.IfAbsent || creation.IfAbsent
	switch {
	case creation.IfMatch == "":
	case completion.IfMatch == "" || completion.IfMatch == "*":
		completion.IfMatch = creation.IfMatch
	case creation.IfMatch != "*" && creation.IfMatch != completion.IfMatch:
		return completion, ErrPreconditionFailed
	}
	return completion, nil
}
