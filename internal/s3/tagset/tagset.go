package tagset

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

// The limits of S3.
const (
	MaxObjectTagCount = 10
	MaxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

// Schema is that of a Tagging document.
var Schema = s3xml.Schema{"Tagging": {"TagSet"}, "TagSet": {"Tag"}, "Tag": {"Key", "Value"}}

// ParseDocument returns the valid tags of a Tagging document.
func ParseDocument(document *s3xml.Element, maxCount int) ([]object.Pair, error) {
	if len(document.Children) != 1 {
		return nil, s3error.NewMalformedXML("<Tagging> must hold one <TagSet>")
	}
	elements := document.Children[0].Children
	tags := make([]object.Pair, len(elements))
	for index, element := range elements {
		tags[index] = object.Pair{Name: element.GetText("Key"), Value: element.GetText("Value")}
	}
	return tags, Validate(tags, maxCount)
}

// ParseHeader parses x-amz-tagging, which has the form of a URL query.
func ParseHeader(header string) ([]object.Pair, error) {
	tags, err := auth.ParseQuery(nil, header)
	if err != nil {
		return nil, s3error.New(s3error.InvalidArgument, "x-amz-tagging is not a percent-encoded list of key=value pairs.")
	}
	return tags, Validate(tags, MaxObjectTagCount)
}

// Validate returns InvalidTag unless tags are at most maxCount, distinct and within the limits.
func Validate(tags auth.Fields, maxCount int) error {
	if len(tags) > maxCount {
		return s3error.New(s3error.InvalidTag, "The request has %d tags; the limit is %d.", len(tags), maxCount)
	}
	for index, tag := range tags {
		switch {
		case tag.Name == "" || !isValidTagText(tag.Name, maxTagKeyLength):
			return s3error.New(s3error.InvalidTag, "A tag key must have 1 to %d characters, none of them a control character.", maxTagKeyLength)
		case !isValidTagText(tag.Value, maxTagValueLength):
			return s3error.New(s3error.InvalidTag, "The value of tag %q must have at most %d characters, none of them a control character.", tag.Name, maxTagValueLength)
		case tags[:index].Has(tag.Name):
			return s3error.New(s3error.InvalidTag, "The tag key %q occurs twice.", tag.Name)
		}
	}
	return nil
}

func isValidTagText(text string, maxLength int) bool {
	return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxLength && !strings.ContainsFunc(text, unicode.IsControl)
}

// AddElements writes a Tag element for each of tags.
func AddElements(xml *s3xml.Writer, tags []object.Pair) {
	for _, tag := range tags {
		xml.OpenElement("Tag")
		xml.AddString("Key", tag.Name)
		xml.AddString("Value", tag.Value)
		xml.CloseElement()
	}
}
