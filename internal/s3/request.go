package s3

import (
	"bytes"
	"net/textproto"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	// MaxKeyLength is the limit on the bytes of a key.
	MaxKeyLength = 1024
	// maxHeaderCount bounds the quadratic work of merging and verifying headers.
	maxHeaderCount = 512
)

// request is the state of one request and its response. It is pooled with its
// buffers, but its strings are ordinary immutable strings.
type request struct {
	auth.Request
	server    *Server
	http      *fasthttp.RequestCtx
	id        uint64
	startedAt time.Time // fasthttp sets its own only after the Expect handler has run.
	operation *operation
	identity  auth.Identity

	bucketName   string
	key          string
	versionID    object.VersionID
	bucket       gateway.Bucket        // Set once resolved.
	role         controlrpc.RoleStatus // Set by a read or a committed write; otherwise sampled for the response.
	readRole     controlrpc.RoleStatus // Set by beginDependentRead.
	errorCode    s3error.Code          // Set by sendError.
	pulls        gateway.PullRecorder
	granted      []access // What authorizeAccess has allowed in this attempt.
	deletedNames []string // Set by deleteObjects.
	// loggedDeletions is set by recordDeletions.
	loggedDeletions []loggedObject
	// sawUndrained is set if an epoch was undrained at any step. The response reports the oldest state that the request read.
	sawUndrained bool
	presence     clientPresence
	hidesPulls   bool // Set by denyRead.
	// hasSentContinue is set once the node has sent "100 Continue" for this request.
	hasSentContinue bool
	// changeOrigin is the configuration against which the request's bucket change was last submitted.
	changeOrigin *control.Configuration

	body       bodyReader
	encryption encryptionRequest
	document   *s3xml.Element // The parsed body, kept for a repeated attempt.
	xml        s3xml.Writer
	scratch    []byte
}

func (s *Server) acquireRequest(http *fasthttp.RequestCtx) *request {
	r := s.requests.Get().(*request)
	r.http, r.id, r.startedAt, r.operation = http, s.lastRequestID.Add(1), time.Now(), &unknownOperation
	r.presence.epoch = getConnection(http).epoch
	http.Response.Header.DisableNormalizing() // Clients expose the case of x-amz-meta-* names.
	return r
}

func (s *Server) releaseRequest(r *request) {
	if r.presence.connectedEpoch > r.presence.epoch && !r.presence.hasDisconnected {
		getConnection(r.http).epoch = r.presence.connectedEpoch
	}
	r.body.reset()
	r.resetGranted()
	*r = request{
		Request: auth.Request{Query: r.Query[:0], Headers: r.Headers[:0]},
		server:  s, body: r.body, xml: r.xml, scratch: r.scratch[:0], granted: r.granted,
	}
	s.requests.Put(r)
}

// parseHead copies the request line and the headers into one string, so that
// all names and values cost a single allocation. It reads the raw target,
// because fasthttp's URI collapses "//" and "..", which are legal in keys.
func (r *request) parseHead() error {
	header := &r.http.Request.Header
	buffer := append(append(r.scratch[:0], header.Method()...), '\n')
	buffer = appendHeaders(append(buffer, header.RequestURI()...), header.RawHeaders())
	r.scratch = buffer

	var target, lines, line string
	r.Method, lines, _ = strings.Cut(string(buffer), "\n")
	target, lines, _ = strings.Cut(lines, "\n")
	for lines != "" && len(r.Headers) <= maxHeaderCount {
		line, lines, _ = strings.Cut(lines, "\n")
		name, value, _ := strings.Cut(line, ":")
		r.Headers = r.Headers.Add(name, value)
	}
	if err := r.SetTarget(removeOrigin(target)); err != nil {
		return err
	}
	if len(r.Headers)+len(r.Query) > maxHeaderCount {
		return s3error.New(s3error.RequestHeaderSectionTooLarge, "The request has more than %d headers and query parameters.", maxHeaderCount)
	}
	if r.HostBucket = findHostBucket(r.Headers.Get("host"), r.server.options.Domains); r.HostBucket != "" {
		r.bucketName, r.key = r.HostBucket, r.Path[1:]
	} else {
		r.bucketName, r.key, _ = strings.Cut(r.Path[1:], "/")
	}
	if r.key == "" {
		return nil
	}
	if r.bucketName == "" {
		return s3error.New(s3error.InvalidBucketName, "The path has a key but no bucket name.")
	}
	return ValidateKey(r.key)
}

// appendHeaders appends "\nname:value" for each header in block, which fasthttp
// has validated. Its parsed headers are not what the client signed: it rewrites
// Cookie, Connection and Trailer, and adds a missing Content-Length.
func appendHeaders(buffer, block []byte) []byte {
	for line := range bytes.Lines(block) {
		if line[0] == ' ' || line[0] == '\t' { // It continues the previous value.
			buffer = append(append(buffer, ' '), textproto.TrimBytes(line)...)
		} else if name, value, found := bytes.Cut(line, []byte(":")); found {
			buffer = appendLowerCase(append(buffer, '\n'), name)
			buffer = append(append(buffer, ':'), textproto.TrimBytes(value)...)
		}
	}
	return buffer
}

func appendLowerCase(buffer, text []byte) []byte {
	buffer = append(buffer, text...)
	added := buffer[len(buffer)-len(text):]
	for index, c := range added {
		if 'A' <= c && c <= 'Z' {
			added[index] = c + 'a' - 'A'
		}
	}
	return buffer
}

// removeOrigin converts the absolute form of a target, which clients send to
// proxies, to a path and query.
func removeOrigin(target string) string {
	if strings.HasPrefix(target, "/") {
		return target
	}
	_, rest, _ := strings.Cut(target, "://")
	_, path, _ := strings.Cut(rest, "/")
	return "/" + path
}

// findHostBucket returns the part of host before the longest matching domain, or "".
func findHostBucket(host string, domains []string) string {
	host, _, _ = strings.Cut(strings.ToLower(host), ":")
	bucket := ""
	for _, domain := range domains {
		switch prefix, found := strings.CutSuffix(host, domain); {
		case found && prefix == "":
			return ""
		case found && strings.HasSuffix(prefix, ".") && (bucket == "" || len(prefix) <= len(bucket)):
			bucket = prefix[:len(prefix)-1]
		}
	}
	return bucket
}

// ValidateKey returns an error unless key can name an object.
func ValidateKey(key string) error {
	switch {
	case key == "":
		return s3error.New(s3error.InvalidArgument, "The key is empty.")
	case len(key) > MaxKeyLength:
		return s3error.New(s3error.KeyTooLong, "The key has %d bytes; the limit is %d.", len(key), MaxKeyLength).
			AddDetail("Size", len(key)).AddDetail("MaxSizeAllowed", MaxKeyLength)
	case !utf8.ValidString(key):
		return s3error.New(s3error.InvalidURI, "The key is not valid UTF-8.")
	}
	return nil
}

// parseCount parses the named non-negative integer and caps it at limit. If it
// is absent, the result is defaultValue.
func parseCount(fields auth.Fields, name string, defaultValue, limit int) (int, error) {
	text := fields.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(text, 10, 31)
	if err != nil {
		return 0, s3error.New(s3error.InvalidArgument, "%s %q is not an integer from 0 to 2147483647.", name, text)
	}
	return min(int(value), limit), nil
}
