package s3

import (
	"bytes"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

// Limits on XML bodies. The larger admits 1,000 keys or 10,000 parts.
const (
	maxSmallDocumentSize = 64 << 10
	maxLargeDocumentSize = 4 << 20
)

// readDocument reads, verifies and parses an XML body. It returns nil for an
// empty body. digestHeaders holds the headers that describe the body.
func (r *request) readDocument(root string, schema s3xml.Schema, maxSize int64, digestHeaders auth.Fields) (*s3xml.Element, error) {
	if r.document != nil {
		return r.document, nil
	}
	if err := r.openBody(); err != nil {
		return nil, err
	}
	if r.body.expectedSize == 0 {
		return nil, verifyEmptyBody(digestHeaders) // The document is optional.
	}
	if err := r.body.expectDigests(digestHeaders); err != nil {
		return nil, err
	}
	text, err := r.readText(maxSize)
	if err != nil || text == "" {
		return nil, err
	}
	document, err := s3xml.Parse(text, root, schema)
	if err != nil {
		return nil, newMalformedXMLError("%v", err)
	}
	r.document = &document
	return r.document, nil
}

// readText reads and verifies the whole of r.body.
func (r *request) readText(maxSize int64) (string, error) {
	text, size := bytes.NewBuffer(r.scratch[:0]), r.body.expectedSize
	if size == gateway.UnknownSize {
		size = maxSize
	}
	if size > maxSize {
		return "", newDocumentSizeError(maxSize)
	}
	if size > object.MaxSmallBodySize {
		connections := &r.server.connections
		if err := connections.checkMemory(size); err != nil {
			return "", err
		}
		connections.bufferedBytes.Add(size)
		defer connections.bufferedBytes.Add(-size)
	}
	if _, err := text.ReadFrom(io.LimitReader(&r.body, maxSize+1)); err != nil {
		return "", err
	}
	if r.body.size > maxSize {
		return "", newDocumentSizeError(maxSize)
	}
	_, err := r.body.Finish()
	return text.String(), err
}

func newDocumentSizeError(maxSize int64) error {
	return s3error.New(s3error.MaxMessageLengthExceeded, "The document exceeds %d bytes.", maxSize)
}

// readRequiredDocument is readDocument for a body that must not be empty.
func (r *request) readRequiredDocument(root string, schema s3xml.Schema, maxSize int64) (*s3xml.Element, error) {
	document, err := r.readDocument(root, schema, maxSize, r.Headers)
	if err == nil && document == nil {
		err = newMalformedXMLError("the body is empty; expected <%s>", root)
	}
	return document, err
}

// checkRepetitions refuses a repeated descendant of element, other than those in repeatableNames.
func checkRepetitions(element *s3xml.Element, repeatableNames ...string) error {
	for index := range element.Children {
		child := &element.Children[index]
		if !slices.Contains(repeatableNames, child.Name) && child != element.FindChild(child.Name) {
			return newMalformedXMLError("<%s> has more than one <%s>", element.Name, child.Name)
		}
		if err := checkRepetitions(child, repeatableNames...); err != nil {
			return err
		}
	}
	return nil
}

// parseBooleanElement returns false if parent lacks the named child.
func parseBooleanElement(parent *s3xml.Element, name string) (bool, error) {
	text := strings.ToLower(strings.TrimSpace(parent.GetText(name)))
	if text != "true" && text != "false" && parent.FindChild(name) != nil {
		return false, newMalformedXMLError("<%s> is %q; expected true or false", name, text)
	}
	return text == "true", nil
}

// parseIntegerElement parses a child that parent must have.
func parseIntegerElement[T int | int64](parent *s3xml.Element, name string, minimum, maximum T) (T, error) {
	text := strings.TrimSpace(parent.GetText(name))
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil || value < int64(minimum) || value > int64(maximum) {
		return 0, s3error.New(s3error.InvalidArgument, "<%s> in <%s> is %q; expected an integer from %d to %d.", name, parent.Name, text, minimum, maximum)
	}
	return T(value), nil
}
