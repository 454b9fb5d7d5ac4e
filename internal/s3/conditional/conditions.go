package conditional

import (
	"strings"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// ErrEmptyIfMatch refuses a write whose If-Match has no value.
var ErrEmptyIfMatch = s3error.New(s3error.InvalidArgument, "If-Match is empty.")

// Headers holds the values of the four conditional headers of a read.
type Headers struct {
	IfMatch, IfNoneMatch, IfModifiedSince, IfUnmodifiedSince string
}

// ParseHeaders reads the conditional headers whose names begin with prefix.
func ParseHeaders(headers auth.Fields, prefix string) Headers {
	var conditions Headers
	for _, header := range headers {
		if name, found := strings.CutPrefix(header.Name, prefix); found {
			switch name {
			case "match":
				conditions.IfMatch = header.Value
			case "none-match":
				conditions.IfNoneMatch = header.Value
			case "modified-since":
				conditions.IfModifiedSince = header.Value
			case "unmodified-since":
				conditions.IfUnmodifiedSince = header.Value
			}
		}
	}
	return conditions
}

// EvaluateRecord applies the conditions in the order of RFC 9110, section
// 13.2.2: a condition on the ETag overrides the one on the time, and a
// malformed time is ignored.
func (c *Headers) EvaluateRecord(record *object.Record, etag string) (isModified bool, err error) {
	modifiedAt := record.GetLastModified() / 1000
	if c.IfMatch != "" {
		if !containsETag(c.IfMatch, etag) {
			return false, gateway.ErrPreconditionFailed
		}
	} else if since, ok := ParseSeconds(c.IfUnmodifiedSince); ok && modifiedAt > since {
		return false, gateway.ErrPreconditionFailed
	}
	if c.IfNoneMatch != "" {
		return !containsETag(strings.ReplaceAll(c.IfNoneMatch, "W/", ""), etag), nil
	}
	since, ok := ParseSeconds(c.IfModifiedSince)
	return !ok || modifiedAt > since, nil
}

// CheckRecord is EvaluateRecord for a write, which fails where a read would get 304.
func (c *Headers) CheckRecord(record *object.Record) error {
	if isModified, err := c.EvaluateRecord(record, record.Content.GetETag()); err != nil || !isModified {
		return gateway.ErrPreconditionFailed
	}
	return nil
}

// NamesContent reports whether the conditions require more than that an object exists.
func (c *Headers) NamesContent() bool {
	return *c != Headers{IfMatch: c.IfMatch} || c.IfMatch != "" && UnquoteETag(c.IfMatch) != "*"
}

// ParseSeconds converts an HTTP date to Unix seconds.
func ParseSeconds(text string) (int64, bool) {
	if text == "" {
		return 0, false
	}
	parsed, err := auth.ParseDate(text)
	return parsed.Unix(), err == nil
}

func containsETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = UnquoteETag(candidate); candidate == etag || candidate == "*" {
			return true
		}
	}
	return false
}

// UnquoteETag removes the quotation marks and white space around an ETag.
func UnquoteETag(text string) string { return strings.Trim(text, "\" \t\n") }

// ParseWriteCondition reads If-Match and If-None-Match, and refuses the
// conditions that a write cannot evaluate.
func ParseWriteCondition(headers auth.Fields) (gateway.Condition, error) {
	conditions := ParseHeaders(headers, "if-")
	condition := gateway.Condition{IfMatch: UnquoteETag(conditions.IfMatch), IfAbsent: conditions.IfNoneMatch != ""}
	switch {
	case condition.IfAbsent && UnquoteETag(conditions.IfNoneMatch) != "*":
		return condition, s3error.NewNotImplemented("A write with an If-None-Match other than *")
	case strings.Contains(conditions.IfMatch, ","):
		return condition, s3error.NewNotImplemented("A write with several ETags in If-Match")
	case conditions.IfModifiedSince != "" || conditions.IfUnmodifiedSince != "":
		return condition, s3error.NewNotImplemented("A write with a condition on the modification time")
	case condition.IfMatch == "" && headers.Has("if-match"):
		return condition, ErrEmptyIfMatch
	}
	return condition, nil
}
