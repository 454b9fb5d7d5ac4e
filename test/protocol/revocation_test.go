package protocol

import (
	"io"
	"strings"
)

// callbackReader is empty, and runs when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func checkACLChangeDuringUpload(c client) {
	content := generateContent(32 << 20) // More than the sockets buffer, so the node has authorized the request.
	const formStart = "--b\r\nContent-Disposition: form-data; name=key\r\n\r\nkey\r\n--b\r\nContent-Disposition: form-data; name=file; filename=f\r\n\r\n"
	anonymous := c.withUser(user{})
	for _, test := range []struct {
		method, target, start, end, acl string
		expectedStatus                  int
	}{
		{"PUT", "key", "", "end", "private", 403},
		{"POST", "", formStart, "\r\n--b--\r\n", "private", 403},
		{"PUT", "key", "", "end", "public-read-write", 200},
	} {
		c.expectNoObject("key")
		c.send("PUT", "?acl", "", "x-amz-grant-write", `uri="http://acs.amazonaws.com/groups/global/AllUsers"`).expectStatus(200)
		changeACL := callbackReader(func() { c.send("PUT", "?acl", "", "x-amz-acl", test.acl).expectStatus(200) })
		body := io.MultiReader(strings.NewReader(test.start), strings.NewReader(content), changeACL, strings.NewReader(test.end))
		request := anonymous.newRequest(test.method, test.target, body, "Content-Type", "multipart/form-data; boundary=b")
		request.ContentLength = int64(len(test.start) + len(content) + len(test.end))
		anonymous.sendRequest(request).expectStatus(test.expectedStatus)
	}
}

func checkPolicyChangeDuringUpload(c client) {
	content, anonymous := generateContent(32<<20), c.withUser(user{})
	for remainingKeys, expectedStatus := range map[string]int{"/other": 403, "/k*": 200} {
		c.setPolicy(formatStatement("Allow", "*", "PutObject", "/*", ""))
		changePolicy := callbackReader(func() { c.setPolicy(formatStatement("Allow", "*", "PutObject", remainingKeys, "")) })
		request := anonymous.newRequest("PUT", "key", io.MultiReader(strings.NewReader(content), changePolicy, strings.NewReader("end")))
		request.ContentLength = int64(len(content) + len("end"))
		anonymous.sendRequest(request).expectStatus(expectedStatus)
	}
}
