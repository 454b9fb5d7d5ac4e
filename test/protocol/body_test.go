package protocol

import (
	"bufio"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

var hashConstructors = map[string]func() hash.Hash{
	"crc32":     func() hash.Hash { return crc32.NewIEEE() },
	"crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"crc64nvme": func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) },
	"md5":       md5.New,
	"sha1":      sha1.New,
	"sha256":    sha256.New,
	"sha512":    sha512.New,
}

func computeChecksum(algorithm, content string) string {
	digest := hashConstructors[algorithm]()
	digest.Write([]byte(content))
	return base64.StdEncoding.EncodeToString(digest.Sum(nil))
}

// putChunked sends content as one unsigned aws-chunked chunk, followed by trailer.
func (c client) putChunked(key, content string, declaredSize int, trailer string) response {
	c.t.Helper()
	return c.send("PUT", key, fmt.Sprintf("%x\r\n%s\r\n0\r\n%s\r\n\r\n", len(content), content, trailer),
		"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding", "gzip, aws-chunked",
		"x-amz-decoded-content-length", fmt.Sprint(declaredSize), "x-amz-trailer", "x-amz-checksum-crc32")
}

// sendHead sends only the head of a signed request that declares a body of size bytes.
func (c client) sendHead(method, target string, size int64, headers ...string) *net.TCPConn {
	c.t.Helper()
	request := c.signRequest(c.newRequest(method, target, nil, headers...), "UNSIGNED-PAYLOAD")
	var head strings.Builder
	fmt.Fprintf(&head, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", method, request.URL.RequestURI(), request.URL.Host, size)
	_ = request.Header.Write(&head) // A Builder never fails.
	return c.sendRaw(head.String() + "\r\n")
}

func (c client) sendRaw(text string) *net.TCPConn {
	c.t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(c.endpoint, "http://"))
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout)) // If it fails, so does the write.
	c.writeRaw(connection, text)
	return connection.(*net.TCPConn)
}

func (c client) writeRaw(connection net.Conn, text string) {
	c.t.Helper()
	if _, err := io.WriteString(connection, text); err != nil {
		c.t.Fatal(err)
	}
}

func (c client) readResponse(connection net.Conn) response {
	c.t.Helper()
	reply, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		c.t.Fatal(err)
	}
	return c.convertResponse("raw request", reply)
}

func checkChecksums(c client) {
	for algorithm := range hashConstructors {
		header, expected := "x-amz-checksum-"+algorithm, computeChecksum(algorithm, "content")
		c.putObject("key", "content", header, expected).expectHeader(header, expected)
		c.send("PUT", "key", "altered", header, expected).expectError(400, "BadDigest")
		c.send("GET", "key", "", "x-amz-checksum-mode", "ENABLED").expectBody("content").expectHeader(header, expected)
		c.send("GET", "key", "", "x-amz-checksum-mode", "ENABLED", "Range", "bytes=1-").expectHeader(header, "")
	}
	c.putChunked("key", "chunked", 7, "x-amz-checksum-crc32:"+computeChecksum("crc32", "chunked")).expectStatus(200)
	c.expectObject("key", "chunked").expectHeader("Content-Encoding", "gzip")
}

func checkBadBodies(c client) {
	c.putObject("key", "original")
	for _, size := range []int{100, 2 * object.ChunkSize} {
		content := generateContent(size)
		trailer := "x-amz-checksum-crc32:" + computeChecksum("crc32", content)
		c.send("PUT", "key", content, "Content-MD5", computeChecksum("md5", "other")).expectError(400, "BadDigest")
		c.send("PUT", "key", content, "Content-MD5", "malformed").expectError(400, "InvalidDigest")
		c.send("PUT", "key", content, "x-amz-content-sha256", strings.Repeat("0", 64)).expectError(400, "XAmzContentSHA256Mismatch")
		c.putChunked("key", content, size, "x-amz-checksum-crc32:AAAAAA==").expectError(400, "BadDigest")
		c.putChunked("key", content, size, "").expectError(400, "MalformedTrailerError")
		c.putChunked("key", content, size+1, trailer).expectError(400, "IncompleteBody")
		c.putChunked("key", content, size-1, trailer).expectError(400, "IncompleteBody")

		truncated := c.sendHead("PUT", "key", int64(size)+1)
		c.writeRaw(truncated, content)
		_ = truncated.CloseWrite() // If it fails, so does the read.
		c.readResponse(truncated).expectError(400, "IncompleteBody")
	}
	c.send("PUT", "key?tagging", tagDocument, "Content-MD5", computeChecksum("md5", "other")).expectError(400, "BadDigest")
	c.expectObject("key", "original").expectHeader("x-amz-tagging-count", "")
}

func checkLimits(c client) {
	c.putObject("key", "original", "x-amz-meta-a", strings.Repeat("v", 2047), "x-amz-tagging", strings.Repeat("k", 128)+"="+strings.Repeat("v", 256))
	c.send("PUT", strings.Repeat("k", 1025), "").expectError(400, "KeyTooLongError")
	c.send("PUT", "key", "", "x-amz-meta-a", strings.Repeat("v", 2048)).expectError(400, "MetadataTooLarge")
	for _, tags := range []string{"a&b&c&d&e&f&g&h&i&j&k", "a=1&a=2", "=1", strings.Repeat("k", 129), "a=" + strings.Repeat("v", 257)} {
		c.send("PUT", "key", "", "x-amz-tagging", tags).expectError(400, "InvalidTag")
	}
	c.send("PUT", "key?tagging", tagDocument+strings.Repeat(" ", 1<<20)).expectError(400, "MaxMessageLengthExceeded")
	c.send("PUT", "key", "", "Padding", strings.Repeat("v", 20_000)).expectError(400, "RequestHeaderSectionTooLarge")
	c.readResponse(c.sendHead("PUT", "key", gateway.MaxBodySize+1, "Expect", "100-continue")).expectError(400, "EntityTooLarge")
	c.expectObject("key", "original")
}

func checkExpectContinue(c client) {
	accepted := c.sendHead("PUT", "key", 7, "Expect", "100-continue")
	c.readResponse(accepted).expectStatus(100)
	c.writeRaw(accepted, "content")
	c.readResponse(accepted).expectStatus(200)

	c.readResponse(c.withUser(user{}).sendHead("PUT", "key", 7, "Expect", "100-continue")).expectError(403, "AccessDenied")
	standby := c.withNode(topology.ClusterB, 0)
	c.readResponse(standby.sendHead("PUT", "key", 7, "Expect", "100-continue")).expectError(503, "ServiceUnavailable").expectHeader("x-epochstore-primary", "a")

	// Without Expect, the refusal must still reach a client that reads only after it has sent everything.
	refused := standby.withUser(user{}).sendHead("PUT", "key", 8*object.ChunkSize)
	c.writeRaw(refused, generateContent(8*object.ChunkSize))
	c.readResponse(refused).expectError(403, "AccessDenied")
	c.expectObject("key", "content")
}

func checkHalfClosedWrite(c client) {
	for _, size := range []int{100, 2 * object.ChunkSize} {
		content := generateContent(size)
		connection := c.sendHead("PUT", "key", int64(size))
		c.writeRaw(connection, content)
		_ = connection.CloseWrite() // If it fails, so does the read.
		c.readResponse(connection).expectStatus(200)
		c.expectObject("key", content)
	}
}
