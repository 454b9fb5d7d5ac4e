package protocol

import (
	"io"
	"net/http"
	"strings"
)

func checkHTTPTrailerIsNotIgnored(c client) {
	c.putObject("key", "original")
	c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
	for name, digest := range map[string]string{"x-amz-checksum-crc32": computeChecksum("crc32", "other"), "Content-MD5": computeChecksum("md5", "other")} {
		for _, declaration := range []string{"Trailer: " + name + "\r\n", ""} {
			head := "PUT /" + c.bucket + "/key HTTP/1.1\r\nHost: host\r\nTransfer-Encoding: chunked\r\n" + declaration
			c.readResponse(c.sendRaw(head+"\r\n7\r\ncorrupt\r\n0\r\n"+name+": "+digest+"\r\n\r\n")).expectError(400, "MalformedTrailerError")
		}
	}
	c.expectObject("key", "original")
	request := c.newRequest("PUT", "key", io.MultiReader(strings.NewReader("new")))
	request.Trailer = http.Header{"Server-Timing": {"read"}}
	c.sendRequest(request).expectStatus(200)
}

func checkPlusInCopySourceIsASpace(c client) {
	c.putObject("my photo", "space")
	c.putObject("my+photo", "plus")
	for source, expected := range map[string]string{"%2Fmy+photo": "space", "/my%20photo": "space", "/my%2Bphoto": "plus"} {
		c.send("PUT", "copy", "", "x-amz-copy-source", c.bucket+source).expectStatus(200)
		c.expectObject("copy", expected)
	}
}

// s3cmd sends the headers of a HEAD response back in a self-copy.
func checkSelfCopyAcceptsEchoedHeaders(c client) {
	c.send("PUT", "?lifecycle", formatExpiryRule("")).expectStatus(200)
	c.putObject("key", "content", "x-amz-tagging", "album=summer")
	stored := c.send("HEAD", "key", "").expectHeader("x-amz-tagging-count", "1").header
	c.send("PUT", "key", "", "x-amz-copy-source", c.bucket+"/key", "x-amz-metadata-directive", "REPLACE", "Cache-Control", "max-age=60",
		"x-amz-tagging-count", stored.Get("x-amz-tagging-count"), "x-amz-expiration", stored.Get("x-amz-expiration")).expectStatus(200)
	c.expectObject("key", "content").expectHeader("Cache-Control", "max-age=60").expectHeader("x-amz-tagging-count", "1")
}

func checkOnlyInitiatorRepeatsCompletion(c client) {
	initiator, other := c.withUser(issueKey(c.cluster, "create", "initiator")), c.withUser(issueKey(c.cluster, "create", "other-uploader"))
	c.setPolicy(formatStatement("Allow", "*", "PutObject", "/*", ""))
	video := initiator.createUpload("video")
	video.putPart(1, "part")
	video.completeWith(video.parts).expectStatus(200)
	completion := "<CompleteMultipartUpload>" + formatPart(1, computeETag("part")) + "</CompleteMultipartUpload>"
	other.send("POST", video.target, completion).expectDenial()
	initiator.send("POST", video.target, completion).expectStatus(200)
	c.send("POST", video.target, completion).expectStatus(200)
}
