package s3

import (
	"errors"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

var errEmptyIfMatch = s3error.New(s3error.InvalidArgument, "If-Match is empty.")

// readConditions holds the values of the four conditional headers of a read.
type readConditions struct {
	ifMatch, ifNoneMatch, ifModifiedSince, ifUnmodifiedSince string
}

// parseReadConditions reads the conditional headers whose names begin with prefix.
func parseReadConditions(headers auth.Fields, prefix string) readConditions {
	var conditions readConditions
	for _, header := range headers {
		if name, found := strings.CutPrefix(header.Name, prefix); found {
			switch name {
			case "match":
				conditions.ifMatch = header.Value
			case "none-match":
				conditions.ifNoneMatch = header.Value
			case "modified-since":
				conditions.ifModifiedSince = header.Value
			case "unmodified-since":
				conditions.ifUnmodifiedSince = header.Value
			}
		}
	}
	return conditions
}

// evaluateRecord applies the conditions in the order of RFC 9110, section
// 13.2.2: a condition on the ETag overrides the one on the time, and a
// malformed time is ignored.
func (c *readConditions) evaluateRecord(record *object.Record, etag string) (isModified bool, err error) {
	modifiedAt := record.GetLastModified() / 1000
	if c.ifMatch != "" {
		if !containsETag(c.ifMatch, etag) {
			return false, gateway.ErrPreconditionFailed
		}
	} else if since, ok := parseSeconds(c.ifUnmodifiedSince); ok && modifiedAt > since {
		return false, gateway.ErrPreconditionFailed
	}
	if c.ifNoneMatch != "" {
		return !containsETag(strings.ReplaceAll(c.ifNoneMatch, "W/", ""), etag), nil
	}
	since, ok := parseSeconds(c.ifModifiedSince)
	return !ok || modifiedAt > since, nil
}

// checkRecord is evaluateRecord for a write, which fails where a read would get 304.
func (c *readConditions) checkRecord(record *object.Record) error {
	if isModified, err := c.evaluateRecord(record, record.Content.GetETag()); err != nil || !isModified {
		return gateway.ErrPreconditionFailed
	}
	return nil
}

// namesContent reports whether the conditions require more than that an object exists.
func (c *readConditions) namesContent() bool {
	return *c != readConditions{ifMatch: c.ifMatch} || (c.ifMatch != "" && unquoteETag(c.ifMatch) != "*")
}

// dependsOnDate reports whether evaluateRecord can differ for two records with the same ETag.
func (c *readConditions) dependsOnDate() bool {
	return (c.ifMatch == "" && c.ifUnmodifiedSince != "") || (c.ifNoneMatch == "" && c.ifModifiedSince != "")
}

// parseSeconds converts an HTTP date to Unix seconds.
func parseSeconds(text string) (int64, bool) {
	if text == "" {
		return 0, false
	}
	parsed, err := auth.ParseDate(text)
	return parsed.Unix(), err == nil
}

func containsETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = unquoteETag(candidate); candidate == etag || candidate == "*" {
			return true
		}
	}
	return false
}

func unquoteETag(text string) string { return strings.Trim(text, "\" \t\n") }

// parseWriteCondition reads If-Match and If-None-Match, and refuses the
// conditions that a write cannot evaluate.
func parseWriteCondition(headers auth.Fields) (gateway.Condition, error) {
	conditions := parseReadConditions(headers, "if-")
	condition := gateway.Condition{IfMatch: unquoteETag(conditions.ifMatch), IfAbsent: conditions.ifNoneMatch != ""}
	switch {
	case condition.IfAbsent && unquoteETag(conditions.ifNoneMatch) != "*":
		return condition, newNotImplementedError("A write with an If-None-Match other than *")
	case strings.Contains(conditions.ifMatch, ","):
		return condition, newNotImplementedError("A write with several ETags in If-Match")
	case conditions.ifModifiedSince != "" || conditions.ifUnmodifiedSince != "":
		return condition, newNotImplementedError("A write with a condition on the modification time")
	case condition.IfMatch == "" && headers.Has("if-match"):
		return condition, errEmptyIfMatch
	}
	return condition, nil
}

// byteRange is a part of a body.
type byteRange struct{ offset, length int64 }

func (b byteRange) formatContentRange(size int64) string {
	return "bytes " + strconv.FormatInt(b.offset, 10) + "-" + strconv.FormatInt(b.offset+b.length-1, 10) + "/" + strconv.FormatInt(size, 10)
}

// parseRange resolves a Range header against a body of size bytes. Like S3, it
// selects the whole body if the header is malformed or lists several ranges.
func parseRange(header string, size int64) (selected byteRange, isPartial bool, err error) {
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	if !hasUnit || !hasDash {
		return byteRange{0, size}, false, nil
	}
	first, hasFirst := parseOffset(firstText)
	last, hasLast := parseOffset(lastText)
	switch {
	case firstText == "" && hasLast:
		first, last = max(size-last, 0), size
	case hasFirst && lastText == "":
		last = size
	case !hasFirst || !hasLast || last < first:
		return byteRange{0, size}, false, nil
	}
	if first >= size {
		return byteRange{}, false, s3error.New(s3error.InvalidRange, "The range %q selects none of the object's %d bytes.", header, size).
			AddDetail("RangeRequested", header).AddDetail("ActualObjectSize", size)
	}
	return byteRange{first, min(last, size-1) - first + 1}, true, nil
}

// parseOffset parses a decimal number, and saturates one that overflows.
func parseOffset(text string) (int64, bool) {
	value, err := strconv.ParseUint(text, 10, 63)
	return int64(value), err == nil || errors.Is(err, strconv.ErrRange)
}
