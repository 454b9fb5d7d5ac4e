package conditional

import (
	"errors"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// Range is a part of a body.
type Range struct{ Offset, Length int64 }

// FormatContentRange returns the Content-Range of b in a body of size bytes.
func (b Range) FormatContentRange(size int64) string {
	return "bytes " + strconv.FormatInt(b.Offset, 10) + "-" + strconv.FormatInt(b.Offset+b.Length-1, 10) + "/" + strconv.FormatInt(size, 10)
}

// ParseRange resolves a Range header against a body of size bytes. Like S3, it
// selects the whole body if the header is malformed or lists several ranges.
func ParseRange(header string, size int64) (selected Range, isPartial bool, err error) {
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	if !hasUnit || !hasDash {
		return Range{0, size}, false, nil
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast:
		first, last = max(size-last, 0), size
	case hasFirst && lastText == "":
		last = size
	case !hasFirst || !hasLast || last < first:
		return Range{0, size}, false, nil
	}
	if first >= size {
		return Range{}, false, s3error.New(s3error.InvalidRange, "The range %q selects none of the object's %d bytes.", header, size)
	}
	return Range{first, min(last, size-1) - first + 1}, true, nil
}

// parseOffset parses a decimal number, and saturates one that overflows.
func parseOffset(text string) (int64, bool) {
	value, err := strconv.ParseUint(text, 10, 63)
	return int64(value), err == nil || errors.Is(err, strconv.ErrRange)
}

// ParseCopyRange is stricter than ParseRange: both ends must be given and lie within the source.
func ParseCopyRange(headers auth.Fields, size int64) (Range, error) {
	header, found := headers.Lookup("x-amz-copy-source-range")
	if !found {
		return Range{0, size}, nil
	}
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	if !hasUnit || !hasFirst || !hasLast || first > last || last >= size {
		return Range{}, s3error.New(s3error.InvalidArgument, "x-amz-copy-source-range %q is not bytes=first-last within the source's %d bytes.", header, size)
	}
	return Range{first, last - first + 1}, nil
}
