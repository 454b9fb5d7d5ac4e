package protocol

import (
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/tools/require"
)

// putAcrossChange runs change after the node has authorized a PUT, and before it receives the body.
func (c client) putAcrossChange(change func(), target, body string, headers ...string) response {
	request := c.newRequest("PUT", target, io.MultiReader(callbackReader(change), strings.NewReader(body)), headers...)
	request.ContentLength = int64(len(body))
	request = c.signRequest(request, "UNSIGNED-PAYLOAD")
	request.Header.Set("Expect", "100-continue")
	transport := &http.Transport{ExpectContinueTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	reply, err := transport.RoundTrip(request)
	require.NoError(c.t, err)
	defer reply.Body.Close()
	return c.convertResponse("PUT "+target, reply)
}

func checkRevokedKeyChangesNoSetting(c client) {
	owner := c.withUser(issueKey(c.cluster, "create", "revoked-owner"))
	owner.bucket += "-owned"
	owner.send("PUT", "", "").expectStatus(200)
	revokeKey := func() { c.cluster.RunCommand("user", "revoke", owner.user.AccessKeyID) }
	owner.putAcrossChange(revokeKey, "?policy", owner.formatPolicy(formatStatement("Allow", "*", "*", ". /*", ""))).expectError(403, "InvalidAccessKeyId")
	owner.withUser(user{}).send("GET", "", "").expectDenial()
}

func checkOwnershipChangeStopsUpload(c client) {
	guest := c.withUser(issueKey(c.cluster, "create", "slow-uploader"))
	c.setPolicy(formatStatement("Allow", guest.user.ID, "PutObject PutObjectAcl", "/*", ""))
	preferOwner := func() { c.setOwnership("BucketOwnerPreferred").expectStatus(200) }
	guest.putAcrossChange(preferOwner, "key", "content", "x-amz-acl", "bucket-owner-full-control").expectError(503, "ServiceUnavailable")
	disableACLs := func() { c.setOwnership("BucketOwnerEnforced").expectStatus(200) }
	guest.putAcrossChange(disableACLs, "key", "content", "x-amz-acl", "public-read").expectError(400, "AccessControlListNotSupported")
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
