package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple SelfCopyRange

// SelfCopyRange is the source of a part that was copied from its upload's own key.
// With it, a completion can tell a header edit from an append or a restoration.
type SelfCopyRange struct {
	Version object.Version // Of the content that the copy read.
	Origin  object.Version // Content.GetOrigin of that content.
	Offset  int64
	// WasCurrent says that the content was the key's current version.
	WasCurrent bool
	// SettledEpoch is an epoch such that no earlier one could change the key after the copy had read it.
	SettledEpoch object.Epoch
	HasVersionID bool // The request named the version.
	HasCondition bool // The request had a condition on the source's ETag or date.
	// RestatesGrants and RestatesTags say that the upload states the grants, or the tags, which that version had.
	RestatesGrants, RestatesTags bool
}

// selfCopyRangeHeaderName names the header of a part's record that holds its encoded SelfCopyRange.
const selfCopyRangeHeaderName = "self-copy-range"

func findSelfCopyRange(headers []object.Pair) *SelfCopyRange {
	index := slices.IndexFunc(headers, func(header object.Pair) bool { return header.Name == selfCopyRangeHeaderName })
	if index < 0 {
		return nil
	}
	var copied SelfCopyRange
	_, _ = copied.UnmarshalMsg([]byte(headers[index].Value)) // writePart has encoded it.
	return &copied
}
