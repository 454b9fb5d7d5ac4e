package protocol

import (
	"bytes"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func checkPresignedURLs(c client) {
	for _, presign := range []func(*http.Request, int64) *http.Request{
		func(request *http.Request, seconds int64) *http.Request {
			return signer.PreSignV4(*request, c.user.AccessKeyID, c.user.Secret, "", region, seconds)
		},
		func(request *http.Request, seconds int64) *http.Request {
			return signer.PreSignV2(*request, c.user.AccessKeyID, c.user.Secret, seconds, false)
		},
	} {
		c.sendRequest(presign(c.newRequest("PUT", "a%20b", strings.NewReader("content")), 600)).expectStatus(200)
		c.sendRequest(presign(c.newRequest("GET", "a%20b", nil), 600)).expectStatus(200).expectBody("content")

		widened := presign(c.newRequest("PUT", "a%20b", nil), 600)
		widened.Header.Set("x-amz-acl", "public-read")
		c.sendRequest(widened).expectStatus(403)
		c.send("DELETE", "a%20b", "").expectStatus(204)
	}
	c.sendRequest(signer.PreSignV4(*c.newRequest("GET", "key", nil), c.user.AccessKeyID, c.user.Secret, "", region, 7*24*3600+1)).
		expectError(400, "AuthorizationQueryParametersError")
}

func (c client) postForm(fields map[string]string, content string, headers ...string) response {
	c.t.Helper()
	var body bytes.Buffer // Writes to it never fail.
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		_ = form.WriteField(name, value)
	}
	file, _ := form.CreateFormFile("file", "photo.jpg")
	_, _ = io.WriteString(file, content)
	_ = form.Close()
	return c.withUser(user{}).send("POST", "", body.String(), append(headers, "Content-Type", form.FormDataContentType())...)
}

func checkFormUploads(c client) {
	content := generateContent(object.ChunkSize + 1)
	policy := minio.NewPostPolicy()
	err := errors.Join(policy.SetBucket(c.bucket), policy.SetKeyStartsWith("user/"), policy.SetExpires(time.Now().Add(time.Hour)),
		policy.SetContentType("image/jpeg"), policy.SetUserMetadata("album", "x"), policy.SetSuccessStatusAction("201"),
		policy.SetContentLengthRange(2, int64(len(content))))
	_, fields, signError := c.cluster.NewClient(c.endpoint).PresignedPostPolicy(c.t.Context(), policy)
	if err := errors.Join(err, signError); err != nil {
		c.t.Fatal(err)
	}
	fields["key"] = "user/${filename}"
	c.postForm(fields, "1").expectError(400, "EntityTooSmall")
	c.postForm(fields, content+"1").expectError(400, "EntityTooLarge")
	c.expectNoObject("user/photo.jpg")
	c.postForm(fields, content).expectStatus(201).expectTexts("Key", "user/photo.jpg")
	c.expectObject("user/photo.jpg", content).expectHeader("Content-Type", "image/jpeg").expectHeader("x-amz-meta-album", "x")
	fields["key"] = "admin/photo.jpg"
	c.postForm(fields, content).expectError(403, "AccessDenied")

	unsigned := map[string]string{"key": "anonymous", "success_action_redirect": "https://app.test/done?a=1"}
	c.postForm(unsigned, "content").expectError(403, "AccessDenied")
	c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
	c.postForm(unsigned, "content").expectStatus(303).
		expectHeader("Location", "https://app.test/done?a=1&bucket="+c.bucket+"&etag="+url.QueryEscape(computeETag("content"))+"&key=anonymous")
}

func checkCORS(c client) {
	const origin = "https://app.example.test"
	preflight := func(origin, method, headers string) response {
		return c.withUser(user{}).withNode(topology.ClusterB, 1).send("OPTIONS", "key?uploads", "",
			"Origin", origin, "Access-Control-Request-Method", method, "Access-Control-Request-Headers", headers)
	}
	c.send("GET", "?cors", "").expectError(404, "NoSuchCORSConfiguration")
	preflight(origin, "PUT", "").expectError(403, "AccessForbidden")
	c.send("PUT", "?cors", `<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.test</AllowedOrigin>
		<AllowedMethod>GET</AllowedMethod><AllowedMethod>PUT</AllowedMethod><AllowedHeader>x-amz-*</AllowedHeader>
		<ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>`).expectStatus(200)
	c.send("GET", "?cors", "").expectTexts("AllowedMethod", "GET", "PUT")
	preflight(origin, "PUT", "X-Amz-Date, x-amz-acl").expectStatus(200).
		expectHeader("Access-Control-Allow-Origin", origin).expectHeader("Access-Control-Max-Age", "60")
	preflight(origin, "DELETE", "").expectStatus(403)
	preflight(origin, "PUT", "cookie").expectStatus(403)
	preflight("https://example.test.other.test", "PUT", "").expectStatus(403)
	c.putObject("key", "", "Origin", origin).expectHeader("Access-Control-Expose-Headers", "ETag")
	c.send("GET", "missing", "", "Origin", origin).expectStatus(404).expectHeader("Access-Control-Allow-Origin", origin)
	c.send("GET", "key", "", "Origin", "https://other.test").expectStatus(200).expectHeader("Access-Control-Allow-Origin", "")
	c.send("DELETE", "?cors", "").expectStatus(204)
	c.withNode(topology.ClusterB, 0).send("GET", "?cors", "").expectStatus(404)
}

func checkVirtualHost(c client) {
	request := c.newRequest("PUT", "", strings.NewReader("content"))
	request.URL.Path, request.Host = "/a/b", c.bucket+".localhost:"+request.URL.Port()
	c.sendRequest(c.signRequest(request, "UNSIGNED-PAYLOAD")).expectStatus(200)
	c.expectObject("a/b", "content")
}
