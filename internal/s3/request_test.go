package s3

import (
	"bufio"
	"errors"
	"net"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

var errNotHTTP = errors.New("fasthttp rejects the request")

// routeRequest parses an HTTP request head and selects its operation.
func routeRequest(head string) (*request, error) {
	r := &request{server: &Server{options: Options{Domains: []string{"example.com", "s3.example.com"}}}, http: new(fasthttp.RequestCtx)}
	if r.http.Request.Header.Read(bufio.NewReader(strings.NewReader(head))) != nil {
		return r, errNotHTTP
	}
	if err := r.parseHead(); err != nil {
		return r, err
	}
	if err := r.selectOperation(); err != nil {
		return r, err
	}
	return r, checkHeaders(r.Headers)
}

func formatHead(line, host, header string) string {
	return strings.TrimSpace(line+" HTTP/1.1\r\nHost: "+host+"\r\n"+header) + "\r\n\r\n"
}

func TestRequestsAreRouted(t *testing.T) {
	for _, test := range []struct{ line, host, header, operation, bucket, key string }{
		{"GET /", "s3.example.com", "", "ListBuckets", "", ""},
		{"GET /", "my.photos.s3.example.com:9000", "", "ListObjects", "my.photos", ""},
		{"GET /a/b?v=2", "photos.example.com", "", "GetObject", "photos", "a/b"},
		{"GET /photos/a?1699999", "host", "", "GetObject", "photos", "a"},
		{"HEAD /photos/a?download&location=paris", "host", "", "HeadObject", "photos", "a"},
		{"GET /photos?_=1699999", "host", "", "ListObjects", "photos", ""},
		{"GET /photos/?list-type=2&prefix=a", "notexample.com", "", "ListObjectsV2", "photos", ""},
		{"GET http://host/photos/a?acl", "host", "", "GetObjectAcl", "photos", "a"},
		{"PUT /photos//a/../b+c%20%23/?x-id=PutObject", "host", "", "PutObject", "photos", "/a/../b+c #/"},
		{"PUT /photos/a", "host", "X-Amz-Copy-Source: photos/b", "CopyObject", "photos", "a"},
		{"PUT /photos/a?partNumber=1&uploadId=1", "host", "x-amz-copy-source: photos/b", "UploadPartCopy", "photos", "a"},
		{"PUT /photos?versioning", "host", "", "PutBucketVersioning", "photos", ""},
		{"DELETE /photos?policy", "host", "", "DeleteBucketPolicy", "photos", ""},
		{"GET /photos?lifecycle", "host", "", "GetBucketLifecycleConfiguration", "photos", ""},
		{"DELETE /photos/a?versionId=null", "host", "", "DeleteObject", "photos", "a"},
	} {
		r, err := routeRequest(formatHead(test.line, test.host, test.header))
		if err != nil {
			t.Errorf("%s: %v", test.line, err)
		} else if r.operation.name != test.operation || r.bucketName != test.bucket || r.key != test.key {
			t.Errorf("%s is %s of %q in %q, expected %s of %q in %q", test.line, r.operation.name, r.key, r.bucketName, test.operation, test.key, test.bucket)
		}
	}
}

func TestUnsupportedRequestsNeverReachAnotherOperation(t *testing.T) {
	for _, test := range []struct {
		line, header string
		expected     s3error.Code
	}{
		{"PUT /photos/a?encryption", "", s3error.NotImplemented},
		{"PUT /photos/a?unknown=1", "", s3error.NotImplemented},
		{"PUT /photos/a?Tagging", "", s3error.NotImplemented},
		{"PUT /photos/a?partNumber=1", "", s3error.NotImplemented},
		{"PUT /photos/a?acl&tagging", "", s3error.NotImplemented},
		{"PUT /photos/a?tagging", "x-amz-copy-source: photos/b", s3error.NotImplemented},
		{"PUT /photos/a?tagging=%ZZ", "", s3error.InvalidURI},
		{"PUT /photos/a#?tagging", "", s3error.InvalidURI},
		{"PUT /photos/%FF", "", s3error.InvalidURI},
		{"PUT /photos/" + strings.Repeat("k", MaxKeyLength+1), "", s3error.KeyTooLong},
		{"PUT /photos/a", "x-amz-server-side-encryption-bucket-key-enabled: true", s3error.NotImplemented},
		{"PUT /photos/a", "x-amz-object-lock-event-hold: ON", s3error.NotImplemented},
		{"PUT /photos/a", "x-amz-storage-class: GLACIER", s3error.NotImplemented},
		{"PUT /photos/a", "x-amz-write-offset-bytes: 5", s3error.NotImplemented},
		{"DELETE /photos?website", "", s3error.NotImplemented},
		{"DELETE /photos/a?acl", "", s3error.NotImplemented},
		{"GET /photos?replication", "", s3error.NotImplemented},
		{"GET /photos/a?torrent", "", s3error.NotImplemented},
		{"POST /photos/a?restore", "", s3error.NotImplemented},
		{"PATCH /photos/a", "", s3error.MethodNotAllowed},
	} {
		if _, err := routeRequest(formatHead(test.line, "host", test.header)); s3error.GetCode(err) != test.expected {
			t.Errorf("%.60s %s: error %v, expected code %s", test.line, test.header, err, test.expected)
		}
	}
}

func FuzzRouteRequest(f *testing.F) {
	f.Add(formatHead("PUT /photos/a%20b?tagging", "host", "X-Amz-Meta-A: 1\r\n 2\r\nx-amz-meta-a: 3"))
	f.Add(formatHead("GET http://b.example.com/a?partNumber=1", "b.example.com", "Range: bytes=1-2"))
	f.Fuzz(func(t *testing.T, head string) {
		r, err := routeRequest(head)
		if err != nil {
			return
		}
		if (r.operation.resource == onObject) != (r.key != "") || len(r.key) > MaxKeyLength || !utf8.ValidString(r.key) {
			t.Fatalf("%s has the key %q", r.operation.name, r.key)
		}
		if selected, _, err := parseRange(r.Headers.Get("range"), 10); err == nil && (selected.offset < 0 || selected.length < 1 || selected.offset+selected.length > 10) {
			t.Fatalf("range %+v lies outside 10 bytes", selected)
		}
	})
}

func TestParseRange(t *testing.T) {
	whole := byteRange{0, 10}
	for header, expected := range map[string]byteRange{
		"bytes=2-4": {2, 3}, "bytes=2-": {2, 8}, "bytes=-3": {7, 3}, "bytes=-30": whole, "bytes=9-99999999999999999999": {9, 1},
		"": whole, "bytes=4-2": whole, "bytes=0-1,3-4": whole, "items=1-2": whole, "bytes=-": whole,
		"bytes=10-": {}, "bytes=-0": {},
	} {
		if actual, _, err := parseRange(header, 10); actual != expected || (err != nil) != (expected == byteRange{}) {
			t.Errorf("parseRange(%q) = %+v with error %v, expected %+v", header, actual, err, expected)
		}
	}
}

func TestFullConnectionSetEvictsOldestIdleConnection(t *testing.T) {
	var set connectionSet
	connections := make([]*clientConnection, 5)
	for index := range connections {
		local, _ := net.Pipe()
		connections[index] = &clientConnection{Conn: local, set: &set}
	}
	for _, connection := range connections[:3] {
		set.addConnection(connection, 3)
	}
	connections[0].isBusy.Store(true)
	if !set.addConnection(connections[3], 3) {
		t.Fatal("a connection was refused although two were idle")
	}
	if _, isMember := set.members[connections[1]]; isMember || set.countConnections() != 3 {
		t.Fatalf("the oldest idle connection is still among the %d members", set.countConnections())
	}
	connections[2].isBusy.Store(true)
	connections[3].isBusy.Store(true)
	if set.addConnection(connections[4], 3) {
		t.Fatal("a connection was admitted although all three were busy")
	}
}
