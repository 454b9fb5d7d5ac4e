package protocol

func checkGranteeOwnsItsUploads(c client) {
	grantee := c.withUser(issueKey(c.cluster, "create", "backup"))
	c.send("PUT", "?acl", "", "x-amz-grant-write", "id="+grantee.user.ID).expectStatus(200)
	grantee.putObject("key", "content")
	video := grantee.createUpload("video")
	video.putPart(1, "part")
	video.completeWith(video.parts).expectStatus(200)
	expectOwnership := func() {
		c.t.Helper()
		grantee.expectObject("key", "content")
		grantee.expectObject("video", "part")
		grantee.send("PUT", "key?tagging", tagDocument).expectStatus(200)
		grantee.send("PUT", "key?acl", "", "x-amz-acl", "private").expectStatus(200)
		c.send("GET", "", "").expectTexts("DisplayName", "backup", "backup")
	}
	expectOwnership()
	c.send("PUT", "?acl", "", "x-amz-acl", "private").expectStatus(200)
	expectOwnership()
	c.send("PUT", "?acl", "", "x-amz-grant-write", "id="+grantee.user.ID).expectStatus(200)
	c.setPolicy(formatStatement("Deny", "*", "DeleteObject", "/*", ""))
	expectOwnership()
}

func checkOwnershipControlsTransferNoObject(c client) {
	uploader := c.withUser(issueKey(c.cluster, "create", "contributor"))
	c.setPolicy(formatStatement("Allow", uploader.user.ID, "PutObject", "/*", ""))
	uploader.putObject("plain", "content")
	uploader.putObject("transferred", "content", "x-amz-acl", "bucket-owner-full-control")
	for _, ownership := range []string{"BucketOwnerPreferred", "ObjectWriter"} {
		c.setOwnership(ownership).expectStatus(200)
		uploader.send("GET", "plain", "").expectDenial()
		uploader.send("PUT", "transferred?acl", "", "x-amz-acl", "public-read").expectDenial()
	}

	// This record names its uploader, as every record of release 1.1.0 does.
	uploader.putObject("owned", "content")
	uploader.expectObject("owned", "content")
	c.send("DELETE", "?ownershipControls", "").expectStatus(204)
	uploader.send("PUT", "owned?tagging", tagDocument).expectDenial()
	c.send("DELETE", "?policy", "").expectStatus(204)
	uploader.send("GET", "owned", "").expectDenial()
}
