package policy

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// jsonObject holds strings, []any and jsonObject values. Numbers and booleans are held as strings.
type jsonObject map[string]any

// decodeJSON refuses null and repeated names, both of which json.Unmarshal would drop silently.
func decodeJSON(document string) (any, error) {
	if !utf8.ValidString(document) {
		return nil, errors.New("the document is not valid UTF-8")
	}
	if err := json.Unmarshal([]byte(document), new(json.RawMessage)); err != nil {
		return nil, fmt.Errorf("the document is not valid JSON: %w", err)
	}
	decoder := json.NewDecoder(strings.NewReader(document))
	decoder.UseNumber()
	return decodeValue(decoder)
}

func decodeValue(decoder *json.Decoder) (any, error) {
	token, err := decoder.Token()
	switch {
	case err != nil:
		return nil, err
	case token == nil:
		return nil, errors.New("the document contains null")
	case token != json.Delim('[') && token != json.Delim('{'):
		return fmt.Sprint(token), nil
	}
	var values []any
	for decoder.More() {
		value, err := decodeValue(decoder)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	if _, err := decoder.Token(); err != nil || token == json.Delim('[') {
		return values, err
	}
	members := jsonObject{}
	for member := range slices.Chunk(values, 2) {
		name := member[0].(string)
		if members[name] != nil {
			return nil, fmt.Errorf("element %q occurs twice", name)
		}
		members[name] = member[1]
	}
	return members, nil
}

// convertToObject requires a non-empty object. If permittedNames are given, it may have no other members.
func convertToObject(description string, value any, permittedNames ...string) (jsonObject, error) {
	members, _ := value.(jsonObject)
	if len(members) == 0 {
		return nil, fmt.Errorf("%s is not an object with at least one element", description)
	}
	for _, name := range members.listNames() {
		if permittedNames != nil && !slices.Contains(permittedNames, name) {
			return nil, fmt.Errorf("element %q of %s is not supported", name, description)
		}
	}
	return members, nil
}

func (o jsonObject) listNames() []string { return slices.Sorted(maps.Keys(o)) }

// getNegatable returns the member called either name or "Not"+name.
func (o jsonObject) getNegatable(name string) (value any, isNegated bool, err error) {
	value, negated := o[name], o["Not"+name]
	if (value == nil) == (negated == nil) {
		return nil, false, fmt.Errorf("exactly one of %s and Not%[1]s is required", name)
	}
	if value == nil {
		return negated, true, nil
	}
	return value, false, nil
}

// convertToList wraps a value that is not a list. It also wraps an empty list, which is then refused as an element.
func convertToList(value any) []any {
	if list, _ := value.([]any); len(list) > 0 {
		return list
	}
	return []any{value}
}

func convertToStrings(description string, value any) ([]string, error) {
	var texts []string
	for _, element := range convertToList(value) {
		text, isString := element.(string)
		if !isString {
			return nil, fmt.Errorf("%s is neither a string nor a non-empty list of strings", description)
		}
		texts = append(texts, text)
	}
	return texts, nil
}
