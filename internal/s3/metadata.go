package s3

import (
	"cmp"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	userMetadataPrefix  = "x-amz-meta-"
	maxUserMetadataSize = 2 << 10
	maxStoredHeaderSize = 8 << 10
)

// getStandardHeaderName returns the usual spelling of a lower-case standard
// header that is stored with an object, or "" for any other header.
func getStandardHeaderName(name string) string {
	switch name {
	case "cache-control":
		return "Cache-Control"
	case "content-disposition":
		return "Content-Disposition"
	case "content-encoding":
		return "Content-Encoding"
	case "content-language":
		return "Content-Language"
	case "content-type":
		return "Content-Type"
	case "expires":
		return "Expires"
	}
	return ""
}

// parseMetadata returns the metadata that headers give to a new object. An
// anonymous upload belongs to the owner of the bucket.
func (r *request) parseMetadata(headers auth.Fields) (metadata gateway.Metadata, err error) {
	metadata.Owner = cmp.Or(r.identity.User, r.bucket.Owner)
	if err := r.checkNewEncryption(); err != nil {
		return metadata, err
	}
	if metadata.Headers, err = selectStoredHeaders(headers); err != nil {
		return metadata, err
	}
	if metadata.Tags, err = parseTagHeader(headers.Get("x-amz-tagging")); err != nil {
		return metadata, err
	}
	if metadata.Lock, err = r.parseLockHeaders(headers); err != nil {
		return metadata, err
	}
	metadata.Grants, _, err = r.parseACLHeaders(headers, r.bucket.Owner)
	return metadata, err
}

func selectStoredHeaders(headers auth.Fields) ([]object.Pair, error) {
	var stored []object.Pair
	userSize, totalSize := 0, 0
	for _, header := range headers {
		if header.Name == "content-encoding" {
			header.Value = removeChunkedEncoding(header.Value)
		}
		if name, isUserMetadata := strings.CutPrefix(header.Name, userMetadataPrefix); isUserMetadata {
			userSize += len(name) + len(header.Value)
		} else if header.Value == "" || getStandardHeaderName(header.Name) == "" {
			continue
		}
		if err := validateHeader(header); err != nil {
			return nil, err
		}
		totalSize += len(header.Name) + len(header.Value)
		stored = append(stored, header)
	}
	if userSize > maxUserMetadataSize || totalSize > maxStoredHeaderSize {
		return nil, s3error.New(s3error.MetadataTooLarge, "User metadata has %d bytes and all stored headers %d; the limits are %d and %d.",
			userSize, totalSize, maxUserMetadataSize, maxStoredHeaderSize).
			AddDetail("Size", userSize).AddDetail("MaxSizeAllowed", maxUserMetadataSize)
	}
	return stored, nil
}

// validateHeader checks a header that will be sent in responses. It may have
// come from a query or a form, which can hold any byte.
func validateHeader(header object.Pair) error {
	if !httpguts.ValidHeaderFieldName(header.Name) || !httpguts.ValidHeaderFieldValue(header.Value) {
		return s3error.New(s3error.InvalidArgument, "The name or value of %q is not valid in an HTTP header.", header.Name)
	}
	return nil
}

// removeChunkedEncoding drops aws-chunked, which describes only the request.
func removeChunkedEncoding(encodings string) string {
	if !strings.Contains(encodings, "aws-chunked") {
		return encodings
	}
	var kept []string
	for encoding := range strings.SplitSeq(encodings, ",") {
		if encoding = strings.TrimSpace(encoding); encoding != "aws-chunked" {
			kept = append(kept, encoding)
		}
	}
	return strings.Join(kept, ",")
}
