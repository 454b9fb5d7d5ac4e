package protocol

import (
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/topology"
)

// upload is a multipart upload, and the <Part> elements that will complete it.
type upload struct {
	client
	target string
	parts  string
}

func (c client) createUpload(key string, headers ...string) *upload {
	c.t.Helper()
	id := c.send("POST", key+"?uploads", "", headers...).expectStatus(200).getText("UploadId")
	return &upload{client: c, target: key + "?uploadId=" + id}
}

func (u *upload) putPart(number int, content string, headers ...string) {
	u.t.Helper()
	reply := u.send("PUT", fmt.Sprintf("%s&partNumber=%d", u.target, number), content, headers...).expectStatus(200)
	u.parts += formatPart(number, reply.header.Get("ETag")+reply.getText("ETag"))
}

func formatPart(number int, etag string) string {
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, etag)
}

func (u *upload) completeWith(parts string, headers ...string) response {
	u.t.Helper()
	return u.send("POST", u.target, "<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>", headers...)
}

func checkMultipart(c client) {
	first, source := generateContent(gateway.MinPartSize+1), "0123456789"
	c.putObject("source", source)
	video := c.createUpload("video", "Content-Type", "video/mp4", "x-amz-tagging", "t=1")
	video.putPart(2, first)
	video.putPart(7, "", "x-amz-copy-source", c.bucket+"/source", "x-amz-copy-source-range", "bytes=2-5")
	parts := video.parts
	video.putPart(9, "unused")
	c.expectNoObject("video")

	c.send("GET", video.target+"&max-parts=1&part-number-marker=2", "").expectTexts("PartNumber", "7").expectTexts("IsTruncated", "true")
	aborted := c.createUpload("aborted")
	c.send("GET", "?uploads", "").expectTexts("Key", "aborted", "video")
	c.send("DELETE", aborted.target, "").expectStatus(204)
	c.send("PUT", aborted.target+"&partNumber=1", "content").expectError(404, "NoSuchUpload")
	c.send("PUT", video.target+"&partNumber=10001", "content").expectError(400, "InvalidArgument")

	video.completeWith("").expectError(400, "MalformedXML")
	video.completeWith(video.parts).expectError(400, "EntityTooSmall")
	video.completeWith(formatPart(2, computeETag("other"))).expectError(400, "InvalidPart")
	video.completeWith(parts+parts).expectError(400, "InvalidPartOrder")
	firstDigest, secondDigest := md5.Sum([]byte(first)), md5.Sum([]byte("2345"))
	etag := fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstDigest[:], secondDigest[:]...)))
	for range 2 { // A client repeats a completion whose response was lost.
		video.completeWith(parts).expectStatus(200).expectTexts("ETag", etag)
	}
	c.send("GET", "?uploads", "").expectTexts("Key")
	c.send("PUT", "copy", "", "x-amz-copy-source", c.bucket+"/video").expectTexts("ETag", computeETag(first+"2345"))

	c.cluster.WaitUntilDrained()
	for _, cluster := range topology.Clusters {
		reader := c.withNode(cluster, 1)
		reader.expectObject("video", first+"2345").expectHeader("ETag", etag).expectHeader("Content-Type", "video/mp4").expectHeader("x-amz-tagging-count", "1")
		reader.send("GET", "video?partNumber=2", "").expectStatus(206).expectBody("2345").expectHeader("x-amz-mp-parts-count", "2")
		reader.send("GET", "video?partNumber=3", "").expectError(416, "InvalidPartNumber")
		reader.send("GET", "video", "", "Range", "bytes=-6").expectBody(first[len(first)-2:] + "2345")
		reader.send("GET", "video?attributes", "", "x-amz-object-attributes", "ETag,ObjectParts").
			expectTexts("ETag", strings.Trim(etag, `"`)).expectTexts("Size", fmt.Sprint(len(first)), "4")
	}
}

func checkMultipartChecksums(c client) {
	first, second := generateContent(gateway.MinPartSize), "second"
	firstDigest, secondDigest := sha256.Sum256([]byte(first)), sha256.Sum256([]byte(second))
	for _, test := range []struct{ algorithm, kind, expected string }{
		{"sha256", "COMPOSITE", computeChecksum("sha256", string(firstDigest[:])+string(secondDigest[:])) + "-2"},
		{"crc32", "FULL_OBJECT", computeChecksum("crc32", first+second)},
		{"crc64nvme", "FULL_OBJECT", computeChecksum("crc64nvme", first+second)},
	} {
		header := "x-amz-checksum-" + test.algorithm
		video := c.createUpload(test.algorithm, "x-amz-checksum-algorithm", test.algorithm, "x-amz-checksum-type", test.kind)
		video.putPart(1, first, header, computeChecksum(test.algorithm, first))
		video.putPart(2, second)
		video.completeWith(video.parts, header, computeChecksum(test.algorithm, "other")).expectError(400, "BadDigest")
		c.expectNoObject(test.algorithm)
		video.completeWith(video.parts, header, test.expected).expectStatus(200)
		c.send("HEAD", test.algorithm, "", "x-amz-checksum-mode", "ENABLED").expectHeader(header, test.expected).expectHeader("x-amz-checksum-type", test.kind)
		c.send("HEAD", test.algorithm+"?partNumber=2", "", "x-amz-checksum-mode", "ENABLED").expectHeader(header, computeChecksum(test.algorithm, second))
	}
}

func checkConditionalUploads(c client) {
	startUpload := func(headers ...string) *upload {
		started := c.createUpload("key", headers...)
		started.putPart(1, started.target)
		return started
	}
	c.send("POST", "key?uploads", "", "If-Match", "*").expectError(404, "NoSuchKey")
	winner, loser := startUpload("If-None-Match", "*"), startUpload("If-None-Match", "*")
	winner.completeWith(winner.parts).expectStatus(200)
	loser.completeWith(loser.parts).expectError(412, "PreconditionFailed")
	etag := winner.completeWith(winner.parts).expectStatus(200).getText("ETag")
	c.send("POST", "key?uploads", "", "If-None-Match", "*").expectError(412, "PreconditionFailed")
	c.send("POST", "key?uploads", "", "If-Match", `"other"`).expectError(412, "PreconditionFailed")
	c.send("POST", "key?uploads", "", "If-None-Match", etag).expectError(501, "NotImplemented")

	winner, loser = startUpload("If-Match", etag), startUpload("If-Match", etag)
	winner.completeWith(winner.parts, "If-Match", `"other"`).expectError(412, "PreconditionFailed")
	etag = winner.completeWith(winner.parts).expectStatus(200).getText("ETag")
	for _, headers := range [][]string{nil, {"If-Match", "*"}, {"If-Match", etag}} {
		loser.completeWith(loser.parts, headers...).expectError(412, "PreconditionFailed")
	}
	c.expectObject("key", winner.target).expectHeader("If-Match", "")

	// minio-go sends its condition only with CreateMultipartUpload.
	options, content := minio.PutObjectOptions{PartSize: gateway.MinPartSize}, generateContent(gateway.MinPartSize+1)
	options.SetMatchETag(strings.Trim(etag, `"`))
	for _, expectedCode := range []string{"", "PreconditionFailed"} {
		_, err := c.cluster.NewClient(c.endpoint).PutObject(c.t.Context(), c.bucket, "key", strings.NewReader(content), int64(len(content)), options)
		if minio.ToErrorResponse(err).Code != expectedCode || (err != nil && expectedCode == "") {
			c.t.Errorf("PutObject returned %v, expected the error code %q", err, expectedCode)
		}
	}
}
