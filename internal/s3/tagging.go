package s3

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	maxObjectTagCount = 10
	maxBucketTagCount = 50
	maxTagKeyLength   = 128
	maxTagValueLength = 256
	// maxTaggingDocumentSize admits maxBucketTagCount tags whose every character takes four bytes.
	maxTaggingDocumentSize = 2 * maxSmallDocumentSize
)

var taggingSchema = s3xml.Schema{"Tagging": {"TagSet"}, "TagSet": {"Tag"}, "Tag": {"Key", "Value"}}

func getObjectTagging(r *request) error {
	record, err := r.readRecord(r.makeAccess())
	if err != nil {
		return err
	}
	r.addRecordVersionHeaders(record)
	return r.sendTags(record.Tags.Values)
}

func (r *request) sendTags(tags auth.Fields) error {
	xml := r.startXML("Tagging")
	xml.OpenElement("TagSet")
	addTagElements(xml, tags.Sorted())
	return r.sendXML()
}

func addTagElements(xml *s3xml.Writer, tags []object.Pair) {
	for _, tag := range tags {
		xml.OpenElement("Tag")
		xml.AddString("Key", tag.Name)
		xml.AddString("Value", tag.Value)
		xml.CloseElement()
	}
}

func putObjectTagging(r *request) error {
	tags, err := r.readTags(maxObjectTagCount)
	if err != nil {
		return err
	}
	needed := r.makeAccess()
	needed.tags = tags
	return r.editTags(needed)
}

func deleteObjectTagging(r *request) error {
	if err := r.editTags(r.makeAccess()); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) readTags(maxCount int) ([]object.Pair, error) {
	document, err := r.readRequiredDocument("Tagging", taggingSchema, maxTaggingDocumentSize)
	if err != nil {
		return nil, err
	}
	return parseTagDocument(document, maxCount)
}

func parseTagDocument(document *s3xml.Element, maxCount int) ([]object.Pair, error) {
	if len(document.Children) != 1 {
		return nil, newMalformedXMLError("<Tagging> must hold one <TagSet>")
	}
	return parseTagElements(document.Children[0].Children, maxCount)
}

func parseTagElements(elements []s3xml.Element, maxCount int) ([]object.Pair, error) {
	tags := make([]object.Pair, len(elements))
	for index, element := range elements {
		tags[index] = object.Pair{Name: element.GetText("Key"), Value: element.GetText("Value")}
	}
	return tags, validateTags(tags, maxCount)
}

// parseTagHeader parses x-amz-tagging, which has the form of a URL query.
func parseTagHeader(header string) ([]object.Pair, error) {
	tags, err := auth.ParseQuery(nil, header)
	if err != nil {
		return nil, s3error.New(s3error.InvalidArgument, "x-amz-tagging is not a percent-encoded list of key=value pairs.")
	}
	return tags, validateTags(tags, maxObjectTagCount)
}

func validateTags(tags auth.Fields, maxCount int) error {
	if len(tags) > maxCount {
		return s3error.New(s3error.InvalidTag, "There are %d tags; the limit is %d.", len(tags), maxCount)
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
