package protocol

import (
	"fmt"
	"strings"
)

// A proxy treats a 2xx answer to CONNECT as the start of a tunnel, in which it adds no X-Forwarded-For.
func checkHealthCheckMethods(c client) {
	c = c.withUser(user{})
	c.bucket = "_epochstore"
	for method, expectedStatus := range map[string]int{"GET": 200, "HEAD": 200, "OPTIONS": 200, "CONNECT": 405, "PUT": 405} {
		c.send(method, "health/live", "").expectStatus(expectedStatus)
	}
}

func checkOnlyOwnerManagesPolicy(c client) {
	c.putObject("private/1", "content")
	c.setPolicy(formatStatement("Allow", "*", "*", ". /*", ""), formatStatement("Deny", "*", "GetObject", "/private/*", ""))
	for _, other := range []client{c.withUser(user{}), c.withUser(issueKey(c.cluster, "create", "policy-editor"))} {
		other.send("PUT", "?policy", c.formatPolicy(formatStatement("Allow", "*", "*", ". /*", ""))).expectDenial()
		other.send("GET", "?policy", "").expectDenial()
		other.send("DELETE", "?policy", "").expectDenial()
		other.send("GET", "private/1", "").expectDenial()
	}
}

func formatLifecycleRule(prefix, action string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>" + prefix + "</Prefix></Filter>" + action + "</Rule></LifecycleConfiguration>"
}

func formatExpiryRule(prefix string) string {
	return formatLifecycleRule(prefix, "<Expiration><Days>1</Days></Expiration>")
}

func checkLifecycleCannotBypassDeny(c client) {
	other := c.withUser(user{})
	c.setPolicy(formatStatement("Allow", "*", "*", ". /*", ""), formatStatement("Deny", "*", "DeleteObject", "/originals/*", ""))
	other.send("PUT", "?lifecycle", formatExpiryRule("")).expectDenial()
	other.send("PUT", "?lifecycle", formatExpiryRule("originals/2020/")).expectDenial()
	other.send("PUT", "?lifecycle", formatExpiryRule("previews/")).expectStatus(200)
	c.send("PUT", "?lifecycle", formatExpiryRule("")).expectStatus(200)
}

func checkLifecycleCannotBypassDenyOfAbortsOrVersions(c client) {
	other := c.withUser(user{})
	for ruleAction, deniedAction := range map[string]string{
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>": "AbortMultipartUpload",
		"<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>":                 "DeleteObjectVersion",
		"<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>":                          "DeleteObjectVersion",
	} {
		c.setPolicy(formatStatement("Allow", "*", "*", ". /*", ""), formatStatement("Deny", "*", deniedAction, "/originals/*", ""))
		other.send("PUT", "?lifecycle", formatLifecycleRule("", ruleAction)).expectDenial()
		other.send("PUT", "?lifecycle", formatLifecycleRule("previews/", ruleAction)).expectStatus(200)
		other.send("PUT", "?lifecycle", formatExpiryRule("")).expectStatus(200)
	}
}

func checkUploadGrantsNothing(c client) {
	uploader := c.withUser(issueKey(c.cluster, "create", "upload-only"))
	c.setPolicy(formatStatement("Allow", uploader.user.ID, "PutObject", "/*", ""))
	uploader.putObject("key", "content")
	uploader.send("PUT", "key", "content", "x-amz-grant-full-control", "id="+uploader.user.ID).expectDenial()
	uploader.send("PUT", "key?tagging", tagDocument).expectDenial()
	uploader.send("PUT", "key?acl", "", "x-amz-acl", "public-read").expectDenial()
	c.send("DELETE", "?policy", "").expectStatus(204)
	uploader.send("GET", "key", "").expectDenial()
	c.send("GET", "", "").expectTexts("DisplayName", "root")
}

func checkTagConditionsIgnoreCase(c client) {
	anonymous := c.withUser(user{})
	c.putObject("public", "content", "x-amz-tagging", "Classification=public&CLASSIFICATION=public")
	c.putObject("secret", "content", "x-amz-tagging", "classification=secret")
	c.putObject("both", "content", "x-amz-tagging", "Classification=public&classification=secret")
	allowAll := formatStatement("Allow", "*", "GetObject", "/*", "")
	for _, statements := range [][]string{
		{allowAll, formatStatement("Deny", "*", "GetObject", "/*", `"StringEquals": {"s3:ExistingObjectTag/Classification": "secret"}`)},
		{allowAll, formatStatement("Deny", "*", "GetObject", "/*", `"StringNotEquals": {"s3:ExistingObjectTag/Classification": "public"}`)},
		{formatStatement("Allow", "*", "GetObject", "/*", `"StringEquals": {"s3:ExistingObjectTag/Classification": "public"}`)},
	} {
		c.setPolicy(statements...)
		anonymous.send("GET", "secret", "").expectDenial()
		anonymous.send("GET", "both", "").expectDenial()
		anonymous.expectObject("public", "content")
	}
	c.setPolicy(formatStatement("Deny", "*", "PutObject", "/*", `"StringEquals": {"s3:RequestObjectTag/Classification": "public"}`))
	c.send("PUT", "new", "content", "x-amz-tagging", "Classification=secret&classification=public").expectDenial()
}

func checkTagInAnotherCaseGrantsNothing(c client) {
	anonymous := c.withUser(user{})
	c.putObject("scanned", "content", "x-amz-tagging", "scan=clean")
	allowUploads := formatStatement("Allow", "*", "PutObject PutObjectTagging", "/*", "")
	reserveTag := formatStatement("Deny", "*", "PutObject PutObjectTagging", "/*", `"ForAnyValue:StringEquals": {"s3:RequestObjectTagKeys": "scan"}`)
	allowReads := formatStatement("Allow", "*", "GetObject", "/*", "")
	for _, statements := range [][]string{
		{formatStatement("Allow", "*", "GetObject", "/*", `"StringEquals": {"s3:ExistingObjectTag/scan": "clean"}`)},
		{formatStatement("Allow", "*", "GetObject", "/*", `"Null": {"s3:ExistingObjectTag/scan": "false"}`)},
		{allowReads, formatStatement("Deny", "*", "GetObject", "/*", `"StringNotEquals": {"s3:ExistingObjectTag/scan": "clean"}`)},
		{allowReads, formatStatement("Deny", "*", "GetObject", "/*", `"Null": {"s3:ExistingObjectTag/scan": "true"}`)},
	} {
		c.setPolicy(append(statements, allowUploads, reserveTag)...)
		anonymous.send("PUT", "unscanned", "content", "x-amz-tagging", "scan=clean").expectDenial()
		anonymous.putObject("unscanned", "content", "x-amz-tagging", "SCAN=clean")
		anonymous.send("GET", "unscanned", "").expectDenial()
		anonymous.expectObject("scanned", "content")
	}
}

// listConditionalStatuses sends every kind of write to key with If-Match, and returns the statuses.
func (c client) listConditionalStatuses(key, etag string) map[string]int {
	multipart := c.createUpload(key)
	multipart.putPart(1, "part")
	statuses := map[string]int{
		"PutObject":               c.send("PUT", key, "new", "If-Match", etag).status,
		"PostObject":              c.postForm(map[string]string{"key": key}, "new", "If-Match", etag).status,
		"CopyObject":              c.send("PUT", key, "", "If-Match", etag, "x-amz-copy-source", c.bucket+"/source").status,
		"CreateMultipartUpload":   c.send("POST", key+"?uploads", "", "If-Match", etag).status,
		"CompleteMultipartUpload": multipart.completeWith(multipart.parts, "If-Match", etag).status,
		"PutObjectAcl":            c.send("PUT", key+"?acl", "", "If-Match", etag, "x-amz-acl", "private").status,
		"PutObjectTagging":        c.send("PUT", key+"?tagging", tagDocument, "If-Match", etag).status,
		"DeleteObjectTagging":     c.send("DELETE", key+"?tagging", "", "If-Match", etag+`, "second"`).status,
		"DeleteObject":            c.send("DELETE", key, "", "If-Match", etag).status,
		"DeleteObjects":           200,
	}
	reply := c.send("POST", "?delete", fmt.Sprintf("<Delete><Object><Key>%s</Key><ETag>%s</ETag></Object></Delete>", key, etag))
	for code, status := range map[string]int{"AccessDenied": 403, "NoSuchKey": 404, "PreconditionFailed": 412} {
		if strings.Contains(reply.body, code) {
			statuses["DeleteObjects"] = status
		}
	}
	return statuses
}

func checkConditionsNeedReadAccess(c client) {
	writer := c.withUser(issueKey(c.cluster, "create", "write-only"))
	expectStatuses := func(key, etag string, expectedStatus int) {
		c.t.Helper()
		for operation, status := range writer.listConditionalStatuses(key, etag) {
			if status != expectedStatus {
				c.t.Errorf("%s of %q with If-Match %s has status %d, expected %d", operation, key, etag, status, expectedStatus)
			}
		}
	}
	correct, incorrect := computeETag("content"), computeETag("other")
	c.putObject("source", "content", "x-amz-acl", "public-read")
	c.putObject("public", "content", "x-amz-acl", "public-read")
	c.putObject("secret", "content", "x-amz-tagging", "state=secret")
	allowWrites := formatStatement("Allow", "*", "Put* Delete*", "/*", "")
	allowReads := formatStatement("Allow", "*", "GetObject", "/*", "")
	for _, statements := range [][]string{
		{allowWrites},
		{allowWrites, allowReads, formatStatement("Deny", "*", "GetObject", "/secret*", "")},
		{allowWrites, allowReads, formatStatement("Deny", "*", "GetObject", "/*", `"StringEquals": {"s3:ExistingObjectTag/state": "secret"}`)},
	} {
		c.setPolicy(statements...)
		expectStatuses("secret", incorrect, 403)
		expectStatuses("secret-missing", correct, 403)
		expectStatuses("secret", correct, 403)
		expectStatuses("public", incorrect, 412)
		writer.send("PUT", "secret?tagging", tagDocument, "If-None-Match", correct).expectDenial()
	}
	writer.send("DELETE", "secret", "", "If-Match", "*").expectDenial()

	c.setPolicy(allowWrites)
	multipart := writer.createUpload("public")
	multipart.putPart(1, "part")
	for range 2 { // The repetition finds an object that the writer cannot read.
		multipart.completeWith(multipart.parts, "If-Match", correct).expectStatus(200)
	}
	writer.send("PUT", "secret", "new", "If-Match", "*").expectDenial()
	// As in Amazon S3, these two need no permission to read.
	writer.send("PUT", "new", "content", "If-None-Match", "*").expectStatus(200)
	writer.send("DELETE", "secret", "", "If-Match", "*").expectStatus(204)
}
