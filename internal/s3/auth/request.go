// Package auth verifies S3 signatures and evaluates ACLs. It knows no HTTP
// server and does no network I/O.
package auth

import (
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// Request holds the parts of an HTTP request that a signature covers.
type Request struct {
	Method  string
	RawPath string // As sent.
	Path    string // Percent-decoded, never normalized.
	// HostBucket is the bucket that the Host header names, or "" with path addressing.
	HostBucket string
	Query      Fields // Percent-decoded.
	Headers    Fields // Names are in lower case.
}

// Fields is a list of headers, query parameters or form fields. Requests have
// so few of them that a linear search is faster than building a map.
type Fields []object.Pair

// Lookup returns the first value of name and whether name is present.
func (f Fields) Lookup(name string) (string, bool) {
	for index := range f {
		if f[index].Name == name {
			return f[index].Value, true
		}
	}
	return "", false
}

// Get returns the first value of name, or "".
func (f Fields) Get(name string) string {
	value, _ := f.Lookup(name)
	return value
}

// Has reports whether name is present.
func (f Fields) Has(name string) bool {
	_, found := f.Lookup(name)
	return found
}

// Add appends a field, or joins value to an existing field of the same name
// with a comma, which is how HTTP and both signature versions combine headers.
func (f Fields) Add(name, value string) Fields {
	for index := range f {
		if f[index].Name == name {
			f[index].Value += "," + value
			return f
		}
	}
	return append(f, object.Pair{Name: name, Value: value})
}

// Sorted returns a copy of f in the order of names and then values.
func (f Fields) Sorted() Fields { return slices.SortedFunc(slices.Values(f), comparePairs) }

// SetTarget fills in RawPath, Path and Query from the target of a request line.
func (r *Request) SetTarget(target string) error {
	rawPath, rawQuery, _ := strings.Cut(target, "?")
	path, err := url.PathUnescape(rawPath)
	if err != nil || !strings.HasPrefix(rawPath, "/") || strings.Contains(target, "#") {
		return s3error.New(s3error.InvalidURI, "The request target is not a percent-encoded absolute path.")
	}
	r.RawPath, r.Path = rawPath, path
	r.Query, err = ParseQuery(r.Query[:0], rawQuery)
	return err
}

// ParseQuery appends the parameters of rawQuery to fields, in order. A
// malformed parameter is an error: dropping it could turn PUT ?tagging into an
// overwrite.
func ParseQuery(fields Fields, rawQuery string) (Fields, error) {
	for parameter := range strings.SplitSeq(rawQuery, "&") {
		if parameter == "" {
			continue
		}
		rawName, rawValue, _ := strings.Cut(parameter, "=")
		name, nameError := url.QueryUnescape(rawName)
		value, valueError := url.QueryUnescape(rawValue)
		if nameError != nil || valueError != nil {
			return fields, s3error.New(s3error.InvalidURI, "Query parameter %q is not correctly percent-encoded.", rawName)
		}
		fields = append(fields, object.Pair{Name: name, Value: value})
	}
	return fields, nil
}

// copyQueryToHeaders makes content-md5 and x-amz-* query parameters visible as headers.
// A presigned URL carries them in the query because it cannot carry headers.
// A header with another value is an error, because the signature may cover only the parameter.
func (r *Request) copyQueryToHeaders() error {
	for _, parameter := range r.Query {
		name := strings.ToLower(parameter.Name)
		if (!strings.HasPrefix(name, "x-amz-") && name != "content-md5") || isPresignParameter(parameter.Name) {
			continue
		}
		switch value, found := r.Headers.Lookup(name); {
		case !found:
			r.Headers = append(r.Headers, object.Pair{Name: name, Value: parameter.Value})
		case name == payloadHashHeader && parameter.Value == unsignedPayload: // The header can only add a check.
		case textproto.TrimString(value) != textproto.TrimString(parameter.Value): // HTTP trims a header.
			return s3error.New(s3error.AccessDenied, "The query parameter %q differs from the header of the same name.", parameter.Name)
		}
	}
	return nil
}

func isPresignParameter(name string) bool {
	switch name {
	case "X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders", "X-Amz-Signature":
		return true
	}
	return false
}

// AppendEscaped appends text with every byte but RFC 3986's unreserved
// characters percent-encoded. A slash is kept if keepSlash is set.
func AppendEscaped(buffer []byte, text string, keepSlash bool) []byte {
	const hexDigits = "0123456789ABCDEF"
	for index := range len(text) {
		switch c := text[index]; {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9', 'A' <= c && c <= 'Z',
			c == '-', c == '_', c == '.', c == '~', c == '/' && keepSlash:
			buffer = append(buffer, c)
		default:
			buffer = append(buffer, '%', hexDigits[c>>4], hexDigits[c&15])
		}
	}
	return buffer
}
