package protocol

import (
	"crypto/sha256"
	"fmt"
	"strings"
)

func checkErrorDetails(c client) {
	c.putObject("empty", "")
	c.send("GET", "empty", "", "Range", "bytes=0-8388607").expectError(416, "InvalidRange").
		expectTexts("ActualObjectSize", "0").expectTexts("RangeRequested", "bytes=0-8388607")
	c.send("GET", "empty?partNumber=2", "").expectError(416, "InvalidPartNumber").expectTexts("PartNumberRequested", "2").expectTexts("ActualPartCount", "1")
	c.send("GET", escapeKey("a<b>"), "").expectError(404, "NoSuchKey").expectTexts("BucketName", c.bucket).expectTexts("Key", "a<b>")
	c.send("GET", escapeKey("a\x01"), "").expectError(404, "NoSuchKey").expectTexts("Key")
	c.send("PUT", "copy", "", "x-amz-copy-source", c.bucket+"/missing").expectError(404, "NoSuchKey").expectTexts("Key")
	c.send("PUT", strings.Repeat("k", 1025), "").expectError(400, "KeyTooLongError").expectTexts("Size", "1025").expectTexts("MaxSizeAllowed", "1024")
	target := c.createUpload("video").target
	c.send("DELETE", target, "").expectStatus(204)
	c.send("GET", target, "").expectError(404, "NoSuchUpload").expectTexts("UploadId", strings.TrimPrefix(target, "video?uploadId="))
}

func checkNeutralHeaders(c client) {
	for header, values := range map[string]struct{ neutral, unsupported string }{
		"x-amz-server-side-encryption-bucket-key-enabled": {"false", "true"},
		"x-amz-object-lock-event-hold":                    {"OFF", "ON"},
		"x-amz-website-redirect-location":                 {"", "/other"},
		"x-amz-bucket-namespace":                          {"global", "account-regional"},
	} {
		c.putObject("key", "content", header, values.neutral)
		c.send("PUT", "key", "content", header, values.unsupported).expectError(501, "NotImplemented")
	}
	const header = "x-amz-transition-default-minimum-object-size"
	for _, value := range []string{"varies_by_storage_class", "all_storage_classes_128K"} {
		c.send("PUT", "?lifecycle", formatExpiryRule(""), header, value).expectStatus(200).expectHeader(header, value)
		c.send("GET", "?lifecycle", "").expectHeader(header, value)
	}
}

func checkOtherAPIs(c client) {
	c.send("GET", "?events=s3%3AObjectRemoved%3A%2A&events=s3%3AObjectCreated%3A%2A&ping=10", "").expectError(501, "NotImplemented")
	c.readResponse(c.sendRaw("GET /minio/admin/v3/info HTTP/1.1\r\nHost: host\r\n\r\n")).expectError(501, "NotImplemented")
	const authorization = "Authorization: AWS4-HMAC-SHA256 Credential=KEY/20270101/us-east-1/iam/aws4_request, SignedHeaders=host, Signature=0"
	c.readResponse(c.sendRaw("POST / HTTP/1.1\r\nHost: host\r\nContent-Length: 0\r\n"+authorization+"\r\n\r\n")).expectError(501, "NotImplemented")
}

func formatTags(count int) (elements string) {
	for index := range count {
		elements += fmt.Sprintf("<Tag><Key>key%d</Key><Value>%s</Value></Tag>", index, strings.Repeat("🌍", 256))
	}
	return elements
}

func checkBucketTags(c client) {
	putTags := func(elements string) response {
		return c.send("PUT", "?tagging", "<Tagging><TagSet>"+elements+"</TagSet></Tagging>")
	}
	c.send("GET", "?tagging", "").expectError(404, "NoSuchTagSet")
	putTags(formatTags(50)).expectStatus(204)
	putTags(formatTags(2)).expectStatus(204)
	putTags(formatTags(51)).expectError(400, "InvalidTag")
	putTags(formatTags(1)+formatTags(1)).expectError(400, "InvalidTag")
	c.send("GET", "?tagging", "").expectTexts("Key", "key0", "key1")
	c.send("DELETE", "?tagging", "").expectStatus(204)
	c.send("GET", "?tagging", "").expectError(404, "NoSuchTagSet")

	c.bucket += "-tagged"
	createBucket := func(count int) response {
		return c.send("PUT", "", "<CreateBucketConfiguration><Tags>"+formatTags(count)+"</Tags></CreateBucketConfiguration>")
	}
	createBucket(51).expectError(400, "InvalidTag")
	createBucket(1).expectStatus(200)
	createBucket(1).expectStatus(200)
	createBucket(2).expectError(409, "BucketAlreadyOwnedByYou")
	c.send("GET", "?tagging", "").expectTexts("Key", "key0")
}

func checkChecksumAtCreation(c client) {
	computeComposite := func(content string) string {
		digest := sha256.Sum256([]byte(content))
		return computeChecksum("sha256", string(digest[:])) + "-1"
	}
	for header, computeValue := range map[string]func(content string) string{
		"x-amz-checksum-crc32":  func(content string) string { return computeChecksum("crc32", content) },
		"x-amz-checksum-sha256": computeComposite,
	} {
		video := c.createUpload(header, header, computeValue("content"))
		video.putPart(1, "damaged")
		video.completeWith(video.parts).expectError(400, "BadDigest")
		c.expectNoObject(header)
		video.parts = ""
		video.putPart(1, "content")
		video.completeWith(video.parts).expectStatus(200)
		c.send("HEAD", header, "", "x-amz-checksum-mode", "ENABLED").expectHeader(header, computeValue("content"))
	}
	c.send("POST", "key?uploads", "", "Content-MD5", computeChecksum("md5", "other")).expectError(400, "BadDigest")
	video := c.createUpload("key", "x-amz-checksum-crc32", computeChecksum("crc32", ""))
	video.putPart(1, "content")
	video.completeWith(video.parts).expectStatus(200)
}

func checkOrderOfGrants(c client) {
	c.putObject("key", "content", "x-amz-acl", "public-read-write")
	c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
	for _, target := range []string{"key?acl", "?acl"} {
		c.send("GET", target, "").expectTexts("Permission", "FULL_CONTROL", "READ", "WRITE")
	}
}
