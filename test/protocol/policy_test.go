package protocol

import (
	"fmt"
	"net"
	"net/http"
	"runtime"
	"strings"

	"github.com/epochstore/epochstore/internal/topology"
)

// formatStatement takes lists separated by spaces. A resource is "/KEY", or "." for the bucket.
func formatStatement(effect, principal, actions, resources, conditions string) string {
	var resourceNames []string
	for resource := range strings.FieldsSeq(resources) {
		resourceNames = append(resourceNames, `"arn:aws:s3:::BUCKET`+strings.TrimPrefix(resource, ".")+`"`)
	}
	return fmt.Sprintf(`{"Effect": %q, "Principal": {"AWS": %q}, "Action": ["s3:%s"], "Resource": [%s], "Condition": {%s}}`,
		effect, principal, strings.ReplaceAll(actions, " ", `", "s3:`), strings.Join(resourceNames, ","), conditions)
}

func (c client) formatPolicy(statements ...string) string {
	return `{"Version": "2012-10-17", "Statement": [` + strings.ReplaceAll(strings.Join(statements, ","), "BUCKET", c.bucket) + "]}"
}

func (c client) setPolicy(statements ...string) {
	c.t.Helper()
	c.send("PUT", "?policy", c.formatPolicy(statements...)).expectStatus(204)
}

func (r response) expectDenial() {
	r.t.Helper()
	r.expectError(403, "AccessDenied")
}

func checkPolicyDocuments(c client) {
	reader := c.withUser(issueKey(c.cluster, "create", "thumbnails"))
	c.putObject("key", "content")
	c.cluster.WaitUntilDrained()
	c.send("GET", "?policy", "").expectError(404, "NoSuchBucketPolicy")
	statement := formatStatement("Allow", "arn:aws:iam:::user/thumbnails", "GetObject", "/*", "")
	c.setPolicy(statement)
	reader.withNode(topology.ClusterB, 2).expectObject("key", "content")

	c.withNode(topology.ClusterB, 0).send("PUT", "?policy", c.formatPolicy(statement)).expectStatus(503)
	c.send("PUT", "?policy", "").expectError(400, "MalformedPolicy")
	c.send("PUT", "?policy", c.formatPolicy(formatStatement("Deny", "*", "GetObject RestoreObject", "/*", ""))).expectError(400, "MalformedPolicy")
	c.send("GET", "?policy", "").expectBody(c.formatPolicy(statement))
	c.send("GET", "?policyStatus", "").expectTexts("IsPublic", "false")

	c.cluster.RunCommand("user", "delete", "thumbnails")
	c.withUser(issueKey(c.cluster, "create", "thumbnails")).send("GET", "key", "").expectDenial()

	c.setPolicy(formatStatement("Deny", "*", "*", ". /*", `"Bool": {"aws:SecureTransport": false}`))
	c.send("GET", "key", "").expectDenial()
	c.send("DELETE", "?policy", "").expectStatus(204)
	c.expectObject("key", "content")
}

func checkPolicyDenialOfKeys(c client) {
	const original = "alice/originals/1"
	for _, key := range []string{original, "alice/previews/1", "alice/previews/2"} {
		c.putObject(key, "content")
	}
	c.setPolicy(formatStatement("Allow", "*", "PutObject", "/*", ""), formatStatement("Deny", "*", "PutObject DeleteObject", "/*/originals/*", ""))
	c.send("DELETE", original+"?versionId=null", "").expectDenial()
	c.postForm(map[string]string{"key": original}, "new").expectDenial()
	c.postForm(map[string]string{"key": "alice/previews/3"}, "new").expectStatus(204)
	c.send("POST", "?delete", "<Delete><Quiet>true</Quiet><Object><Key>"+original+"</Key></Object><Object><Key>alice/previews/1</Key></Object></Delete>").
		expectStatus(200).expectTexts("Key", original).expectTexts("Code", "AccessDenied")
	c.expectNoObject("alice/previews/1")

	c.setPolicy(formatStatement("Deny", "*", "GetObject DeleteObject", "/alice/originals/*", ""))
	c.send("DELETE", "alice/?purge", "").expectDenial()
	c.send("DELETE", "alice/previews/?purge", "").expectStatus(200)
	c.send("GET", "", "").expectTexts("Key", original)

	source, destination := []string{"x-amz-copy-source", c.bucket + "/" + original}, newClient(c.t, c.cluster)
	destination.send("PUT", "copy", "", source...).expectDenial()
	destination.send("PUT", destination.createUpload("copy").target+"&partNumber=1", "", source...).expectDenial()
	c.send("PUT", original, "", append(source, "x-amz-metadata-directive", "REPLACE")...).expectDenial()
}

func checkPolicyOnTags(c client) {
	anonymous := c.withUser(user{})
	c.putObject("shared", "content", "x-amz-tagging", "state=shared")
	c.putObject("locked", "content", "x-amz-tagging", "state=locked")
	c.setPolicy(
		formatStatement("Allow", "*", "GetObject", "/*", `"StringEquals": {"s3:ExistingObjectTag/state": "shared"}`),
		formatStatement("Deny", "*", "PutObjectTagging DeleteObjectTagging PutObjectAcl", "/*", `"StringEquals": {"s3:ExistingObjectTag/state": "locked"}`),
	)
	anonymous.expectObject("shared", "content")
	anonymous.send("GET", "locked", "").expectDenial()
	anonymous.send("GET", "missing", "").expectDenial()
	c.send("PUT", "locked?tagging", tagDocument).expectDenial()
	c.send("DELETE", "locked?tagging", "").expectDenial()
	c.send("PUT", "locked?acl", "", "x-amz-acl", "public-read").expectDenial()
	c.putObject("new", "content", "x-amz-tagging", "state=locked")
	c.send("PUT", "shared?tagging", tagDocument).expectStatus(200)
	anonymous.send("GET", "shared", "").expectDenial()
}

func checkPolicyOnUploads(c client) {
	c.putObject("labeled", "content", "x-amz-tagging", "label=x")
	c.setPolicy(
		formatStatement("Allow", "*", "PutObject", "/*", ""),
		formatStatement("Deny", "*", "PutObject", "/*", `"StringNotEquals": {"s3:x-amz-acl": "private"}`),
		formatStatement("Deny", "*", "PutObject PutObjectTagging", "/*", `"ForAnyValue:StringNotEquals": {"s3:RequestObjectTagKeys": ["year", "month"]}`),
	)
	c.send("PUT", "key", "content").expectDenial()
	c.send("POST", "key?uploads", "").expectDenial()
	c.postForm(map[string]string{"key": "key"}, "content", "x-amz-acl", "private").expectDenial()
	c.postForm(map[string]string{"key": "key", "acl": "private"}, "content").expectStatus(204)
	c.send("PUT", "key", "content", "x-amz-acl", "private", "x-amz-tagging", "year=1&label=x").expectDenial()
	c.send("PUT", "key", "", "x-amz-acl", "private", "x-amz-copy-source", c.bucket+"/labeled").expectDenial()
	c.send("PUT", "key?tagging", tagDocument).expectDenial()
	video := c.createUpload("video", "x-amz-acl", "private", "x-amz-tagging", "year=1&month=2")
	video.putPart(1, "part")
	video.completeWith(video.parts).expectStatus(200)
}

func checkPolicyVariables(c client) {
	carol := c.withUser(issueKey(c.cluster, "create", "carol"))
	c.setPolicy(
		formatStatement("Allow", "*", "GetObject PutObject DeleteObject", "/${aws:username}/*", ""),
		formatStatement("Allow", "*", "ListBucket", ".", `"StringLike": {"s3:prefix": "${aws:username}/*"}`),
	)
	c.putObject("carol2/1", "content")
	carol.putObject("carol/1", "content")
	carol.send("GET", "?prefix=carol/", "").expectTexts("Key", "carol/1")
	carol.expectNoObject("carol/missing")
	for _, target := range []string{"", "?prefix=carol", "carol2/1", "carol2/missing?prefix=carol/"} {
		carol.send("GET", target, "").expectDenial()
	}
	carol.send("DELETE", "carol?purge", "").expectDenial()
	carol.send("DELETE", "carol/?purge", "").expectStatus(200)
	c.send("GET", "", "").expectTexts("Key", "carol2/1")
}

func checkSourceAddress(c client) {
	if runtime.GOOS != "linux" {
		c.t.Skip("only Linux has more than one loopback address by default")
	}
	c.putObject("key", "content")
	c.setPolicy(formatStatement("Allow", "*", "GetObject", "/*", `"IpAddress": {"aws:SourceIp": "127.0.0.2"}`))
	c = c.withUser(user{})
	for _, c.endpoint = range []string{c.endpoint, c.cluster.GetEndpoint()} {
		for address, expectedStatus := range map[string]int{"127.0.0.2": 200, "127.0.0.3": 403} {
			transport := c.cluster.NewTransport()
			transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(address)}}).DialContext
			c.http = &http.Client{Transport: transport}
			if c.send("GET", "key", "").expectStatus(expectedStatus); expectedStatus == 403 {
				c.send("GET", "key", "", "X-Forwarded-For", "127.0.0.2").expectDenial()
			}
		}
	}
}
