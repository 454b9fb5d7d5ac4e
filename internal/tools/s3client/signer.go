package s3client

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Credentials identifies the signer of requests. With an empty AccessKeyID, requests are anonymous.
type Credentials struct {
	AccessKeyID     string
	SecretAccessKey string
	Region          string // Defaults to us-east-1.
}

// signer formats and signs request headers with Signature Version 4. It shares
// no code with the server's verifier, so that each checks the other.
type signer struct {
	host        string
	credentials Credentials

	second    int64  // The Unix time for which timestamp is valid.
	timestamp string // The value of x-amz-date.
	scope     string
	keyedHash hash.Hash // HMAC under the signing key of scope.
	headers   []Header
	scratch   []byte
}

func (s *signer) setTime(now time.Time) {
	if now.Unix() == s.second {
		return
	}
	s.second = now.Unix()
	s.timestamp = now.UTC().Format("20060102T150405Z")
	date := s.timestamp[:len("20060102")]
	if strings.HasPrefix(s.scope, date) {
		return
	}
	scopeParts := []string{date, cmp.Or(s.credentials.Region, "us-east-1"), "s3", "aws4_request"}
	s.scope = strings.Join(scopeParts, "/")
	s.keyedHash = hmac.New(sha256.New, []byte("AWS4"+s.credentials.SecretAccessKey))
	for _, part := range scopeParts {
		s.keyedHash.Write([]byte(part))
		s.keyedHash = hmac.New(sha256.New, s.keyedHash.Sum(nil))
	}
}

// appendSignedHeader appends the request line and header section of request to buffer.
func (s *signer) appendSignedHeader(buffer []byte, request *Request, now time.Time) []byte {
	s.setTime(now)
	payloadHash, contentLength := "UNSIGNED-PAYLOAD", request.StreamSize
	if request.Stream == nil {
		digest := sha256.Sum256(request.Body)
		payloadHash, contentLength = hex.EncodeToString(digest[:]), int64(len(request.Body))
	}
	s.headers = append(append(s.headers[:0], request.Headers...),
		Header{"host", s.host}, Header{"x-amz-content-sha256", payloadHash}, Header{"x-amz-date", s.timestamp})
	slices.SortFunc(s.headers, func(x, y Header) int { return strings.Compare(x.Name, y.Name) })

	buffer = appendPath(appendStrings(buffer, request.Method, " "), request)
	if request.Query != "" {
		buffer = appendStrings(buffer, "?", request.Query)
	}
	buffer = append(buffer, " HTTP/1.1\r\n"...)
	for _, header := range s.headers {
		buffer = appendStrings(buffer, header.Name, ": ", header.Value, "\r\n")
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		buffer = append(strconv.AppendInt(append(buffer, "content-length: "...), contentLength, 10), "\r\n"...)
	}
	if s.credentials.AccessKeyID == "" {
		return append(buffer, "\r\n"...)
	}
	buffer = appendStrings(buffer, "authorization: AWS4-HMAC-SHA256 Credential=", s.credentials.AccessKeyID, "/", s.scope, ", SignedHeaders=")
	buffer = append(s.appendHeaderNames(buffer), ", Signature="...)
	return append(hex.AppendEncode(buffer, s.computeSignature(request, payloadHash)), "\r\n\r\n"...)
}

func (s *signer) computeSignature(request *Request, payloadHash string) []byte {
	text := appendPath(appendStrings(s.scratch[:0], request.Method, "\n"), request)
	text = appendStrings(text, "\n", request.Query, "\n")
	for _, header := range s.headers {
		text = appendStrings(text, header.Name, ":", header.Value, "\n")
	}
	text = appendStrings(s.appendHeaderNames(append(text, '\n')), "\n", payloadHash)
	digest := sha256.Sum256(text)

	s.scratch = hex.AppendEncode(appendStrings(text[:0], "AWS4-HMAC-SHA256\n", s.timestamp, "\n", s.scope, "\n"), digest[:])
	s.keyedHash.Reset()
	s.keyedHash.Write(s.scratch)
	return s.keyedHash.Sum(s.scratch[:0])
}

func (s *signer) appendHeaderNames(buffer []byte) []byte {
	for _, header := range s.headers {
		buffer = appendStrings(buffer, header.Name, ";")
	}
	return buffer[:len(buffer)-1]
}

func appendStrings(buffer []byte, parts ...string) []byte {
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func appendPath(buffer []byte, request *Request) []byte {
	buffer = appendStrings(buffer, "/", request.Bucket)
	if request.Key == "" {
		return buffer
	}
	return appendEscaped(append(buffer, '/'), request.Key)
}

// EscapePath percent-encodes every byte of path but the unreserved characters and "/".
func EscapePath(path string) string { return string(appendEscaped(nil, path)) }

// EscapeQueryValue percent-encodes value for Request.Query.
func EscapeQueryValue(value string) string { return strings.ReplaceAll(EscapePath(value), "/", "%2F") }

func appendEscaped(buffer []byte, path string) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(path) {
		switch c := path[index]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9', strings.IndexByte("/-_.~", c) >= 0:
			buffer = append(buffer, c)
		default:
			buffer = append(buffer, '%', digits[c>>4], digits[c&15])
		}
	}
	return buffer
}
