package protocol

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7/pkg/signer"
)

func checkMissingLength(c client) {
	c.putObject("key", "original")
	c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
	for _, header := range []string{"", "Expect: 100-continue\r\n", "Transfer-Encoding: identity\r\n"} {
		c.readResponse(c.sendRaw(fmt.Sprintf("PUT /%s/key HTTP/1.1\r\nHost: host\r\n%s\r\n", c.bucket, header))).expectError(411, "MissingContentLength")
	}
	c.expectObject("key", "original")
}

func checkNoConditionIsIgnored(c client) {
	etag := c.putObject("key", "original").header.Get("ETag")
	upload := c.createUpload("key")
	for _, request := range [][2]string{
		{"PUT", upload.target + "&partNumber=1"}, {"DELETE", upload.target},
		{"GET", "key?tagging"}, {"PUT", "?acl"}, {"POST", "?delete"}, {"DELETE", ""},
	} {
		c.send(request[0], request[1], "", "If-Match", `"other"`).expectError(501, "NotImplemented")
	}
	c.send("PUT", "key", "", "x-amz-copy-source-if-match", `"other"`).expectError(501, "NotImplemented")
	c.send("PUT", "key", "", "x-amz-mp-object-size", "1").expectError(501, "NotImplemented")
	c.send("PUT", "", "", "x-amz-expected-bucket-owner", "other").expectError(403, "AccessDenied")
	c.send("PUT", "key", "", "If-None-Match", "").expectError(400, "InvalidArgument")
	c.send("PUT", "copy", "", "x-amz-copy-source", c.bucket+"/key", "x-amz-copy-source-if-unmodified-since", "1999").expectError(400, "InvalidArgument")
	c.send("DELETE", "key?versionId=", "").expectError(400, "InvalidArgument")
	c.send("DELETE", "key?versionId=3", "").expectError(400, "InvalidArgument")
	for _, condition := range []string{"<ETag/>", `<ETag>""</ETag>`, "<VersionId/>", "<ETag>" + etag + "</ETag><ETag>other</ETag>"} {
		c.send("POST", "?delete", "<Delete><Object><Key>key</Key>"+condition+"</Object></Delete>").expectStatus(400)
	}
	for _, condition := range []string{"<Size>1</Size>", "<LastModifiedTime>Fri, 01 Jan 2027 00:00:00 GMT</LastModifiedTime>"} {
		c.send("POST", "?delete", "<Delete><Object><Key>key</Key>"+condition+"</Object></Delete>").expectError(501, "NotImplemented")
	}
	for _, test := range []struct {
		header, value string
		expected      int
	}{
		{"If-Match", etag, 200}, {"If-Match", `"other"`, 412}, {"If-None-Match", etag, 304},
		{"If-Unmodified-Since", "Fri, 01 Jan 1999 00:00:00 -0000", 412},
	} {
		c.send("GET", "key?attributes", "", "x-amz-object-attributes", "ETag", test.header, test.value).expectStatus(test.expected)
	}
	c.expectObject("key", "original")
}

func checkNoDigestIsIgnored(c client) {
	const header = "x-amz-checksum-crc32"
	correct, incorrect := computeChecksum("crc32", "original"), computeChecksum("crc32", "other")
	c.putObject("key", "original", header, correct)
	for _, target := range []string{"copy", "key", c.createUpload("parts").target + "&partNumber=1"} {
		sendCopy := func(name, value string) response {
			return c.send("PUT", target, "", "x-amz-copy-source", c.bucket+"/key", "x-amz-metadata-directive", "REPLACE", name, value)
		}
		sendCopy(header, incorrect).expectError(400, "BadDigest")
		sendCopy("Content-MD5", computeChecksum("md5", "other")).expectError(400, "BadDigest")
		sendCopy(header, correct).expectStatus(200)
	}
	for _, request := range [][2]string{{"PUT", "key?acl"}, {"DELETE", "key"}} {
		c.send(request[0], request[1], "", "x-amz-acl", "private", header, incorrect).expectError(400, "BadDigest")
		c.expectObject("key", "original")
		if reply := c.send(request[0], request[1], "", "x-amz-acl", "private", header, computeChecksum("crc32", "")); reply.status >= 300 {
			c.t.Errorf("%s with the checksum of its empty body: status %d, expected success", request, reply.status)
		}
	}
}

func checkFormConstraints(c client) {
	c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
	etag := c.putObject("key", "original", "x-amz-acl", "public-read").header.Get("ETag")
	for _, test := range []struct {
		name, value string
		expected    int
	}{
		{"If-None-Match", "*", 412}, {"If-Match", `"other"`, 412}, {"x-amz-expected-bucket-owner", "other", 403},
		{"x-amz-checksum-crc32", computeChecksum("crc32", "other"), 400}, {"Content-MD5", computeChecksum("md5", "other"), 400},
	} {
		c.postForm(map[string]string{"key": "key", test.name: test.value}, "replaced").expectStatus(test.expected)
		c.postForm(map[string]string{"key": "key"}, "replaced", test.name, test.value).expectStatus(test.expected)
	}
	c.expectObject("key", "original")
	c.postForm(map[string]string{"key": "key", "If-Match": etag}, "replaced", "x-amz-checksum-crc32", computeChecksum("crc32", "replaced")).expectStatus(204)
	c.expectObject("key", "replaced")
}

func checkChecksumInQuery(c client) {
	sendUpload := func(checksummedContent string) response {
		query := url.Values{"x-amz-sdk-checksum-algorithm": {"CRC32"}, "x-amz-checksum-crc32": {computeChecksum("crc32", checksummedContent)}}
		request := c.newRequest("PUT", "key?"+query.Encode(), strings.NewReader("content"))
		return c.sendRequest(signer.PreSignV4(*request, c.user.AccessKeyID, c.user.Secret, "", region, 600))
	}
	sendUpload("other").expectError(400, "BadDigest")
	sendUpload("").expectStatus(200)
	c.expectObject("key", "content")
	sendUpload("content").expectStatus(200).expectHeader("x-amz-checksum-crc32", computeChecksum("crc32", "content"))
}

func checkSignedHeaders(c client) {
	const disposition = "inline; filename=9.41\u202fAM.png"
	c.putObject("key", "content", "Cookie", "a=b;c=d", "Content-Disposition", disposition)
	c.expectObject("key", "content").expectHeader("Content-Disposition", disposition)
}

func checkResponseDetails(c client) {
	c.putObject("key", "content", "x-amz-tagging", "z=1&a=2")
	c.send("GET", "key?tagging", "").expectTexts("Key", "a", "z")
	c.send("GET", "key?1699999&download", "").expectBody("content")

	target := "parts?uploadId=" + c.send("POST", "parts?uploads", "", "x-amz-checksum-algorithm", "SHA256").getText("UploadId")
	c.send("PUT", target+"&partNumber=1", "content").expectStatus(200)
	c.send("POST", target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+computeETag("content")+"</ETag></Part></CompleteMultipartUpload>").expectStatus(200)
	c.send("GET", "parts?partNumber=1", "", "x-amz-checksum-mode", "ENABLED").expectHeader("x-amz-checksum-type", "COMPOSITE")
}
