package s3xml

import (
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// CheckRepetitions refuses a repeated descendant of element, other than those in repeatableNames.
func CheckRepetitions(element *Element, repeatableNames ...string) error {
	for index := range element.Children {
		child := &element.Children[index]
		if !slices.Contains(repeatableNames, child.Name) && child != element.FindChild(child.Name) {
			return s3error.NewMalformedXML("<%s> has more than one <%s>", element.Name, child.Name)
		}
		if err := CheckRepetitions(child, repeatableNames...); err != nil {
			return err
		}
	}
	return nil
}

// ParseBoolean returns false if parent lacks the named child.
func ParseBoolean(parent *Element, name string) (bool, error) {
	text := strings.ToLower(strings.TrimSpace(parent.GetText(name)))
	if text != "true" && text != "false" && parent.FindChild(name) != nil {
		return false, s3error.NewMalformedXML("<%s> is %q; expected true or false", name, text)
	}
	return text == "true", nil
}

// ParseInteger parses a child that parent must have.
func ParseInteger[T int | int64](parent *Element, name string, minimum, maximum T) (T, error) {
	text := strings.TrimSpace(parent.GetText(name))
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < int64(minimum) || value > int64(maximum) {
		return 0, s3error.New(s3error.InvalidArgument, "<%s> in <%s> is %q; expected an integer from %d to %d.", name, parent.Name, text, minimum, maximum)
	}
	return T(value), nil
}
