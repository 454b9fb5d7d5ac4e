package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// Signature Version 2 is obsolete, but boto3 and s3cmd presign with it by
// default, and s3cmd repeats a request with it after any InvalidArgument.

func (v *Verifier) verifyHeaderV2(request *Request, parameters string) (Identity, error) {
	accessKeyID, signature, found := strings.Cut(parameters, ":")
	if !found {
		return Identity{}, s3error.New(s3error.InvalidArgument, "The Authorization header does not have the form AWS AccessKeyId:Signature.")
	}
	date, amzDate := request.Headers.Get("date"), request.Headers.Get("x-amz-date")
	requestTime, err := ParseDate(cmp.Or(amzDate, date))
	if err != nil {
		return Identity{}, s3error.New(s3error.AccessDenied, "Authentication requires a valid Date or x-amz-date header.")
	}
	if err := v.checkClockSkew(requestTime); err != nil {
		return Identity{}, err
	}
	if amzDate != "" {
		date = "" // The x-amz-date header is signed instead.
	}
	return v.verifyV2(request, accessKeyID, date, signature)
}

func (v *Verifier) verifyQueryV2(request *Request) (Identity, error) {
	expires := request.Query.Get("Expires")
	seconds, err := strconv.ParseUint(expires, 10, 40)
	if err != nil {
		return Identity{}, s3error.New(s3error.AccessDenied, "Expires %q is not a Unix time in seconds.", expires)
	}
	if err := v.checkExpiry(time.Unix(int64(seconds), 0)); err != nil {
		return Identity{}, err
	}
	return v.verifyV2(request, request.Query.Get("AWSAccessKeyId"), expires, request.Query.Get("Signature"))
}

func (v *Verifier) verifyV2(request *Request, accessKeyID, date, signature string) (Identity, error) {
	// This version signs few query parameters, so x-amz-* parameters are
	// signed as the headers that they stand for.
	if err := cmp.Or(request.copyQueryToHeaders(), checkSeparatorsV2(request)); err != nil {
		return Identity{}, err
	}
	message := appendLines(nil, request.Method, request.Headers.Get("content-md5"), request.Headers.Get("content-type"), date)
	for _, header := range request.Headers.Sorted() {
		if strings.HasPrefix(header.Name, "x-amz-") {
			message = appendLines(message, header.Name+":"+header.Value)
		}
	}
	path := request.RawPath
	if request.HostBucket != "" {
		path = "/" + request.HostBucket + path
	}
	subresources := formatSubresourcesV2(request.Query)
	token := request.Headers.Get(securityTokenHeader)
	identity, err := v.verifyMessageV2(accessKeyID, token, string(message)+path+subresources, signature)
	if s3error.GetCode(err) == s3error.SignatureDoesNotMatch && strings.Count(path, "/") == 1 {
		// botocore signs "/bucket/" but sends "/bucket". Both name the bucket.
		return v.verifyMessageV2(accessKeyID, token, string(message)+path+"/"+subresources, signature)
	}
	return identity, err
}

func (v *Verifier) verifyMessageV2(accessKeyID, token, message, signature string) (Identity, error) {
	credential, session, err := v.resolveCredential(accessKeyID, token)
	if err != nil {
		return Identity{}, err
	}
	mac := hmac.New(sha1.New, []byte(credential.Secret))
	mac.Write([]byte(message))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
		return Identity{}, newSignatureError()
	}
	return Identity{User: credential.User, AccessKeyID: credential.AccessKeyID, Session: session, coverage: signatureCoverage{isV2: true}}, nil
}

// checkSeparatorsV2 refuses a field that contains the separator of the next one. The string to sign does not
// escape them, so the holder of a signature could otherwise remove a signed field by joining it to the previous one.
func checkSeparatorsV2(request *Request) error {
	for _, header := range request.Headers { // Those from the query can hold any byte.
		if strings.ContainsAny(header.Name, ":\n") || strings.Contains(header.Value, "\n") {
			return newSeparatorError(header.Name)
		}
	}
	for _, parameter := range request.Query {
		if isSubresourceV2(parameter.Name) && (strings.ContainsAny(parameter.Name, "&=") || containsSubresourceV2(parameter.Value)) {
			return newSeparatorError(parameter.Name)
		}
	}
	return nil
}

// containsSubresourceV2 reports whether value has "&" followed by the name of a subresource.
func containsSubresourceV2(value string) bool {
	return slices.ContainsFunc(strings.Split(value, "&")[1:], func(element string) bool {
		name, _, _ := strings.Cut(element, "=")
		return isSubresourceV2(name)
	})
}

func newSeparatorError(name string) error {
	return s3error.New(s3error.SignatureDoesNotMatch, "The parameter %q is ambiguous in Signature Version 2. Use %s.", name, algorithmV4)
}

func formatSubresourcesV2(query Fields) string {
	var text strings.Builder
	separator := "?"
	for _, parameter := range query.Sorted() {
		if !isSubresourceV2(parameter.Name) {
			continue
		}
		text.WriteString(separator + parameter.Name)
		if parameter.Value != "" {
			text.WriteString("=" + parameter.Value)
		}
		separator = "&"
	}
	return text.String()
}

func isSubresourceV2(name string) bool {
	switch name {
	case "accelerate", "acl", "analytics", "cors", "delete", "inventory", "lifecycle", "location", "logging",
		"metrics", "notification", "object-lock", "partNumber", "policy", "purge", "replication", "requestPayment", "restore",
		"select", "select-type", "tagging", "torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website":
		return true
	}
	return strings.HasPrefix(name, "response-")
}
