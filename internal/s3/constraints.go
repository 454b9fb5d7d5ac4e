package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/checksum"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const expectedOwnerHeader = "x-amz-expected-bucket-owner"

// checkConstraints refuses a condition or a digest that the handler of the
// operation would not evaluate, so that none is ever ignored.
func (r *request) checkConstraints() error {
	for _, header := range r.Headers {
		if err := r.checkCondition(header); err != nil {
			return err
		}
	}
	if err := r.checkHTTPTrailers(); err != nil {
		return err
	}
	if r.operation.verifiesDigests() {
		return nil
	}
	return verifyEmptyBody(r.Headers)
}

func (r *request) checkCondition(header object.Pair) error {
	var isEvaluated bool
	switch name := header.Name; {
	case isPreconditionHeader(name):
		isEvaluated = r.operation.evaluatesPreconditions()
	case strings.HasPrefix(name, copySourceHeader+"-"), name == "x-amz-source-expected-bucket-owner":
		isEvaluated = r.operation.isCopy()
	case name == "x-amz-mp-object-size":
		isEvaluated = r.operation.name == "CompleteMultipartUpload"
	case name == expectedOwnerHeader && r.operation.access == needsUser && object.UserID(header.Value) != r.identity.User:
		return errAccessDenied
	default:
		return nil
	}
	if !isEvaluated {
		return newNotImplementedError("%s with the header %s", r.operation.name, header.Name)
	}
	if !r.operation.isWrite() { // RFC 9110 requires a read to ignore a malformed date.
		return nil
	}
	if _, isDate := parseSeconds(header.Value); header.Value == "" || (strings.HasSuffix(header.Name, "-since") && !isDate) {
		return s3error.New(s3error.InvalidArgument, "The condition %s has the invalid value %q.", header.Name, header.Value)
	}
	return nil
}

// checkHTTPTrailers refuses a digest among the fields that the Trailer header declares and, at the end of a chunked body,
// among those that have arrived. It admits the one that x-amz-trailer names, which the aws-chunked trailer must hold too.
func (r *request) checkHTTPTrailers() error {
	for _, field := range r.http.Request.Header.PeekTrailerKeys() {
		if name := strings.ToLower(string(field)); isDigestHeader(object.Pair{Name: name}) && !strings.EqualFold(name, r.Headers.Get("x-amz-trailer")) {
			return s3error.New(s3error.MalformedTrailer, "%s is not supported in an HTTP trailer. Use a header, or the trailer of an aws-chunked body.", name)
		}
	}
	return nil
}

func isPreconditionHeader(name string) bool {
	return name == "if-match" || name == "if-none-match" || name == "if-modified-since" || name == "if-unmodified-since"
}

func isDigestHeader(header object.Pair) bool {
	algorithm, isChecksum := strings.CutPrefix(header.Name, checksum.HeaderPrefix)
	return (isChecksum && checksum.FindAlgorithm(algorithm) != nil) || header.Name == "content-md5" || header.Name == "x-amz-trailer"
}

// evaluatesPreconditions reports whether the handler enforces or refuses each If-* header.
func (o *operation) evaluatesPreconditions() bool {
	switch o.name {
	case "GetObject", "HeadObject", "GetObjectAttributes", "PutObject", "PostObject", "CopyObject", "CreateMultipartUpload",
		"CompleteMultipartUpload", "DeleteObject", "PutObjectAcl", "PutObjectTagging", "DeleteObjectTagging":
		return true
	}
	return false
}

// verifiesDigests reports whether the handler enforces or refuses each digest header.
func (o *operation) verifiesDigests() bool {
	return o.method == "PUT" || o.method == "POST"
}

// verifyEmptyBody requires every digest in headers to be that of zero bytes.
func verifyEmptyBody(headers auth.Fields) error {
	if !slices.ContainsFunc(headers, isDigestHeader) {
		return nil
	}
	empty := bodyReader{source: http.NoBody}
	if err := empty.expectDigests(headers); err != nil {
		return err
	}
	_, err := empty.Finish()
	return err
}

// selectContentMD5 returns the only header that describes the request body of a
// copy or a completion. Their x-amz-checksum-* headers describe the object.
func selectContentMD5(headers auth.Fields) auth.Fields {
	return slices.DeleteFunc(slices.Clone(headers), func(header object.Pair) bool { return header.Name != "content-md5" })
}

// removePlaceholderChecksum drops the checksum that the AWS SDK for JavaScript
// adds to every presigned upload. It is that of an empty body, because the SDK
// has no body when it signs. Any other checksum in a query is enforced.
func (r *request) removePlaceholderChecksum() {
	const algorithmParameter = "x-amz-sdk-checksum-algorithm"
	name, found := r.Query.Lookup(algorithmParameter)
	if !found {
		return
	}
	algorithm := checksum.FindAlgorithm(name)
	if algorithm == nil || !r.Query.Has(algorithm.Header) || r.Headers.Get(algorithm.Header) != encodeDigest(algorithm.NewHash().Sum(nil)) {
		return
	}
	r.Headers = slices.DeleteFunc(r.Headers, func(header object.Pair) bool {
		return header.Name == algorithmParameter || header.Name == algorithm.Header
	})
}
