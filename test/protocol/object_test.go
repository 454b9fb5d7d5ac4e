package protocol

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const tagDocument = "<Tagging><TagSet><Tag><Key>album</Key><Value>R&amp;D</Value></Tag></TagSet></Tagging>"

func computeETag(content string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))) }

func checkSizes(c client) {
	for _, size := range []int{0, 1, 8 << 10, 8<<10 + 1, object.ChunkSize, object.ChunkSize + 1, 3 * object.ChunkSize} {
		content := generateContent(size)
		c.putObject("sized", content).expectHeader("ETag", computeETag(content))
		c.withNode(topology.ClusterA, 1).expectObject("sized", content)
		c.send("HEAD", "sized", "").expectStatus(200).expectHeader("Content-Length", fmt.Sprint(size))
		c.send("GET", "sized", "", "Range", fmt.Sprintf("bytes=%d-", size)).expectError(416, "InvalidRange")
		if size > 1 {
			c.send("GET", "sized", "", "Range", fmt.Sprintf("bytes=%d-%d", size/3, size-2)).expectStatus(206).
				expectBody(content[size/3:size-1]).expectHeader("Content-Range", fmt.Sprintf("bytes %d-%d/%d", size/3, size-2, size))
		}
		// A reader of unknown length makes net/http use Transfer-Encoding: chunked.
		c.sendRequest(c.signRequest(c.newRequest("PUT", "chunked", io.MultiReader(strings.NewReader(content))), "UNSIGNED-PAYLOAD")).expectStatus(200)
		c.expectObject("chunked", content)
	}
}

func checkStoredHeaders(c client) {
	c.putObject("plain", "<html>")
	c.expectObject("plain", "<html>").expectHeader("Content-Type", "binary/octet-stream").
		expectHeader("x-epochstore-role", "primary").expectHeader("x-epochstore-epoch", "1")
	headers := []string{
		"Content-Type", "image/jpeg", "Content-Encoding", "gzip", "Cache-Control", "max-age=60", "Content-Language", "fr",
		"Content-Disposition", `attachment; filename="a b.jpg"`, "Expires", "Thu, 01 Jan 2099 00:00:00 GMT",
		"x-amz-meta-title", "Café", "x-amz-meta-empty", "",
	}
	c.putObject("photo", "content", headers...)
	stored := c.expectObject("photo", "content")
	for index := 0; index < len(headers); index += 2 {
		stored.expectHeader(headers[index], headers[index+1])
	}
	c.send("GET", "photo?response-content-type=text%2Fplain&response-cache-control=no-store", "").
		expectHeader("Content-Type", "text/plain").expectHeader("Cache-Control", "no-store")
	c.send("GET", "photo?response-content-type=a%0D%0ASet-Cookie%3Ab", "").expectError(400, "InvalidArgument")
}

func checkConditionalReads(c client) {
	etag := c.putObject("key", "content").header.Get("ETag")
	modifiedAt := c.expectObject("key", "content").header.Get("Last-Modified")
	past := time.Unix(0, 0).UTC().Format(http.TimeFormat)
	for _, test := range []struct {
		expected int
		headers  []string
	}{
		{200, []string{"If-Match", `"other", ` + etag}},
		{412, []string{"If-Match", `"other"`}},
		{304, []string{"If-None-Match", "W/" + etag}},
		{304, []string{"If-Modified-Since", modifiedAt}},
		{200, []string{"If-Modified-Since", past}},
		{200, []string{"If-Unmodified-Since", modifiedAt}},
		{412, []string{"If-Unmodified-Since", past}},
		{200, []string{"If-Match", etag, "If-Unmodified-Since", past}},
		{200, []string{"If-None-Match", `"other"`, "If-Modified-Since", modifiedAt}},
		{206, []string{"Range", "bytes=1-2", "If-Range", etag}},
		{200, []string{"Range", "bytes=1-2", "If-Range", `"other"`}},
	} {
		c.send("GET", "key", "", test.headers...).expectStatus(test.expected)
		c.send("HEAD", "key", "", test.headers...).expectStatus(test.expected)
	}
}

func checkConditionalWrites(c client) {
	c.send("PUT", "key", "first", "If-Match", "*").expectError(404, "NoSuchKey")
	var creationCount atomic.Int32
	var writers sync.WaitGroup
	for index := range 12 {
		writers.Go(func() {
			if c.withNode(topology.ClusterA, index%3).send("PUT", "key", "first", "If-None-Match", "*").status == 200 {
				creationCount.Add(1)
			}
		})
	}
	writers.Wait()
	if creationCount.Load() != 1 {
		c.t.Fatalf("%d concurrent writes with If-None-Match succeeded, expected 1", creationCount.Load())
	}
	c.send("PUT", "key", "second", "If-Match", `"other"`).expectError(412, "PreconditionFailed")
	c.send("PUT", "key", "second", "If-None-Match", `"other"`).expectError(501, "NotImplemented")
	c.putObject("key", "second", "If-Match", computeETag("first"))
	c.send("DELETE", "key", "", "If-Match", computeETag("first")).expectError(412, "PreconditionFailed")
	c.expectObject("key", "second")
	c.send("DELETE", "key", "", "If-Match", computeETag("second")).expectStatus(204)
	c.expectNoObject("key")
}

func checkCopy(c client) {
	destination := newClient(c.t, c.cluster)
	source := c.bucket + "/" + escapeKey("a b+?")
	for _, size := range []int{0, 100, 2*object.ChunkSize + 5} {
		content := generateContent(size)
		c.putObject("a b+?", content, "x-amz-meta-a", "1", "x-amz-tagging", "t=1", "x-amz-acl", "public-read")
		destination.send("PUT", "copy", "", "x-amz-copy-source", source).expectStatus(200).expectTexts("ETag", computeETag(content))
		destination.expectObject("copy", content).expectHeader("x-amz-meta-a", "1").expectHeader("x-amz-tagging-count", "1")
	}
	destination.withUser(user{}).send("GET", "copy", "").expectError(403, "AccessDenied")
	destination.putObject("copy", "", "x-amz-copy-source", "/"+source, "x-amz-metadata-directive", "REPLACE", "x-amz-tagging-directive", "REPLACE")
	destination.send("HEAD", "copy", "").expectHeader("x-amz-meta-a", "").expectHeader("x-amz-tagging-count", "")
	c.send("PUT", "other", "", "x-amz-copy-source", source, "x-amz-copy-source-if-match", "other").expectError(412, "PreconditionFailed")
	c.send("PUT", "other", "", "x-amz-copy-source", c.bucket+"/missing").expectError(404, "NoSuchKey")
	c.expectNoObject("other")
}

func checkSelfCopy(c client) {
	original := c.putObject("key", "content", "x-amz-tagging", "t=1", "x-amz-acl", "public-read").header.Get("x-epochstore-version")
	source := c.bucket + "/key"
	c.send("PUT", "key", "", "x-amz-copy-source", source).expectError(400, "InvalidRequest")
	edit := c.putObject("key", "", "x-amz-copy-source", source, "x-amz-metadata-directive", "REPLACE", "x-amz-meta-a", "1").
		expectTexts("ETag", computeETag("content")).header.Get("x-epochstore-version")
	c.expectObject("key", "content").expectHeader("x-amz-meta-a", "1").
		expectHeader("x-epochstore-versions", strings.Join([]string{original, edit, original, edit}, ","))
	c.withUser(user{}).send("GET", "key", "").expectError(403, "AccessDenied")
	c.send("PUT", "missing", "", "x-amz-copy-source", c.bucket+"/missing", "x-amz-metadata-directive", "REPLACE").expectError(404, "NoSuchKey")
}

func checkTagging(c client) {
	c.send("PUT", "key?tagging", tagDocument).expectError(404, "NoSuchKey")
	c.putObject("key", "content", "x-amz-tagging", "a=1+2&b=")
	c.send("GET", "key?tagging", "").expectTexts("Key", "a", "b").expectTexts("Value", "1 2", "")
	c.send("PUT", "key?tagging", tagDocument).expectStatus(200)
	c.send("PUT", "key?tagging", "<Tagging><TagSet>").expectError(400, "MalformedXML")
	c.send("PUT", "key?tagging", "").expectError(400, "MalformedXML")
	c.send("PUT", "key?encryption", "<ObjectEncryption/>").expectError(501, "NotImplemented")
	c.send("GET", "key?tagging", "").expectTexts("Value", "R&D")
	c.send("DELETE", "key?tagging", "").expectStatus(204)
	c.send("GET", "key?tagging", "").expectStatus(200).expectTexts("Tag")
	c.expectObject("key", "content")
}

func checkDeleteObjects(c client) {
	for _, key := range []string{"a\x01<", "b", "kept"} {
		c.putObject(key, "content")
	}
	c.send("POST", "?delete", `<Delete><Object><Key>b</Key></Object><Object><Key>missing</Key></Object>
		<Object><Key>kept</Key><ETag>"other"</ETag></Object></Delete>`).
		expectStatus(200).expectTexts("Key", "b", "missing", "kept").expectTexts("Code", "PreconditionFailed")
	c.send("POST", "?delete", "<Delete><Quiet>true</Quiet><Object><Key>a&#x1;&lt;</Key></Object></Delete>").expectStatus(200).expectTexts("Key")
	c.send("POST", "?delete", "<Delete>"+strings.Repeat("<Object><Key>kept</Key></Object>", 1001)+"</Delete>").expectError(400, "MalformedXML")
	c.send("GET", "", "").expectTexts("Key", "kept")
}
