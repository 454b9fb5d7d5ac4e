package protocol

import (
	"fmt"
	"strings"

	"github.com/minio/minio-go/v7/pkg/signer"
)

func checkFormExpansionIsBounded(c client) {
	const formField = "--B\r\nContent-Disposition: form-data; name="
	sendForm := func(date, fileName string) response {
		var body strings.Builder
		for name, value := range map[string]string{"key": "key", "policy": "p", "x-amz-signature": "s", "x-amz-algorithm": "AWS4-HMAC-SHA256", "x-amz-date": date, "x-amz-credential": "id/scope"} {
			body.WriteString(formField + name + "\r\n\r\n" + value + "\r\n")
		}
		body.WriteString(formField + "file; filename=" + fileName + "\r\n\r\ncontent\r\n--B--")
		reply := c.withUser(user{}).send("POST", "", body.String(), "Content-Type", "multipart/form-data; boundary=B")
		if len(reply.body) > 8<<10 {
			c.t.Fatalf("the response to a form of %d bytes has %d bytes", body.Len(), len(reply.body))
		}
		return reply
	}
	sendForm(strings.Repeat("${filename}", 100), strings.Repeat("f", 30_000)).expectError(400, "MalformedPOSTRequest")
	sendForm(strings.Repeat("d", 50_000), "photo.jpg").expectError(400, "InvalidArgument")
}

func checkRepeatedAttributesAreWrittenOnce(c client) {
	multipart := c.createUpload("key")
	multipart.putPart(1, "part")
	multipart.completeWith(multipart.parts).expectStatus(200)
	c.send("GET", "key?attributes", "", "x-amz-object-attributes", "ObjectParts,ObjectSize, ObjectParts").expectTexts("PartsCount", "1")
}

func checkPresignedLength(c client) {
	request := signer.PreSignV4(*c.newRequest("PUT", "key", nil, "Content-Length", "7"), c.user.AccessKeyID, c.user.Secret, "", region, 600)
	sendBody := func(headers, body string) response {
		return c.readResponse(c.sendRaw(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\nContent-Length: 7\r\n%s\r\n%s", request.URL.RequestURI(), request.URL.Host, headers, body)))
	}
	sendBody("", "content").expectStatus(200)
	sendBody("Transfer-Encoding: chunked\r\n", formatChunks("longer content")).expectError(400, "InvalidRequest")
	sendBody("x-amz-content-sha256: STREAMING-UNSIGNED-PAYLOAD-TRAILER\r\n", "000\r\n\r\n").expectDenial()
	c.expectObject("key", "content")

	// With aws-chunked, a Content-Length that equals the decoded length is enforced.
	for content, expectedStatus := range map[string]int{"another": 200, "longer content": 400} {
		connection := c.sendHead("PUT", "key", 7, "x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
			"x-amz-decoded-content-length", "7", "Transfer-Encoding", "chunked")
		c.writeRaw(connection, formatChunks(formatChunks(content)))
		c.readResponse(connection).expectStatus(expectedStatus)
	}
	c.expectObject("key", "another")
}

// formatChunks returns content in the chunked encoding.
func formatChunks(content string) string {
	return fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(content), content)
}
