package protocol

import (
	"io"
	"strings"
)

// putAcrossChange sends a PUT, and runs change before the last byte of body.
func (c client) putAcrossChange(change func(), target, body string, headers ...string) response {
	reader := io.MultiReader(strings.NewReader(body[:len(body)-1]), callbackReader(change), strings.NewReader(body[len(body)-1:]))
	request := c.newRequest("PUT", target, reader, headers...)
	request.ContentLength = int64(len(body))
	return c.sendRequest(c.signRequest(request, "UNSIGNED-PAYLOAD"))
}

func checkRevokedKeyChangesNoSetting(c client) {
	owner := c.withUser(issueKey(c.cluster, "create", "revoked-owner"))
	owner.bucket += "-owned"
	owner.send("PUT", "", "").expectStatus(200)
	revokeKey := func() { c.cluster.RunCommand("user", "revoke", owner.user.AccessKeyID) }
	padding := strings.Repeat(" ", 19<<10) // More than the node reads before it authenticates the request.
	owner.putAcrossChange(revokeKey, "?policy", padding+owner.formatPolicy(formatStatement("Allow", "*", "*", ". /*", ""))).expectError(403, "InvalidAccessKeyId")
	owner.withUser(user{}).send("GET", "", "").expectDenial()
}

func checkOwnershipChangeStopsUpload(c client) {
	guest := c.withUser(issueKey(c.cluster, "create", "slow-uploader"))
	c.setPolicy(formatStatement("Allow", guest.user.ID, "PutObject PutObjectAcl", "/*", ""))
	content := generateContent(32 << 20) // More than the sockets buffer, so the node has authorized the request.
	preferOwner := func() { c.setOwnership("BucketOwnerPreferred").expectStatus(200) }
	guest.putAcrossChange(preferOwner, "key", content, "x-amz-acl", "bucket-owner-full-control").expectError(503, "ServiceUnavailable")
	disableACLs := func() { c.setOwnership("BucketOwnerEnforced").expectStatus(200) }
	guest.putAcrossChange(disableACLs, "key", content, "x-amz-acl", "public-read").expectError(400, "AccessControlListNotSupported")
	c.expectNoObject("key")
}

func checkLaterUserInheritsNothing(c client) {
	issueKey(c.cluster, "create", "reused-name")
	document := c.formatPolicy(formatStatement("Allow", "arn:aws:iam:::user/reused-name", "ListBucket", ".", ""))
	c.send("PUT", "?policy", document).expectStatus(204)
	c.cluster.RunCommand("user", "delete", "reused-name")
	later := c.withUser(issueKey(c.cluster, "create", "reused-name"))
	c.send("PUT", "?policy", document).expectError(400, "MalformedPolicy")
	later.send("GET", "", "").expectDenial()
	c.setPolicy(formatStatement("Allow", later.user.ID, "ListBucket", ".", ""))
	later.send("GET", "", "").expectStatus(200)
}

func checkRepeatedCompletionIsVerified(c client) {
	other := c.withUser(issueKey(c.cluster, "create", "other-writer"))
	c.send("PUT", "?acl", "", "x-amz-grant-write", "id="+other.user.ID).expectStatus(200)
	video := c.createUpload("video")
	video.putPart(1, "part")
	formatCompletion := func(number int, content string) string {
		return "<CompleteMultipartUpload>" + formatPart(number, computeETag(content)) + "</CompleteMultipartUpload>"
	}
	other.send("POST", video.target, formatCompletion(1, "guess")).expectDenial()
	for range 2 { // The upload is open, and then complete.
		other.send("POST", video.target, formatCompletion(1, "part")).expectDenial()
		c.send("POST", video.target, formatCompletion(7, "part")).expectError(400, "InvalidPart")
		c.send("POST", video.target, formatCompletion(1, "part"), "x-amz-mp-object-size", "5").expectStatus(400)
		c.send("POST", video.target, formatCompletion(1, "part"), "x-amz-checksum-crc32", "AAAAAA==").expectStatus(400)
		c.send("POST", video.target, formatCompletion(1, "part"), "x-amz-mp-object-size", "4").expectStatus(200)
	}
}
