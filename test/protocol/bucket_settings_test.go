package protocol

import (
	"net/http"
	"strings"
	"time"
)

func checkPublicAccessBlock(c client) {
	setBlock := func(element string) {
		c.send("PUT", "?publicAccessBlock", strings.ReplaceAll("<PublicAccessBlockConfiguration><X>true</X></PublicAccessBlockConfiguration>", "X", element)).expectStatus(200)
		c.send("GET", "?publicAccessBlock", "").expectTexts(element, "true")
	}
	anonymous, publicStatement := c.withUser(user{}), formatStatement("Allow", "*", "GetObject", "/by-policy", "")
	c.send("GET", "?publicAccessBlock", "").expectError(404, "NoSuchPublicAccessBlockConfiguration")
	c.putObject("by-acl", "content", "x-amz-acl", "public-read")
	c.putObject("by-policy", "content")
	video := c.createUpload("video", "x-amz-acl", "public-read")
	video.putPart(1, "part")
	c.setPolicy(publicStatement)
	c.send("GET", "?policyStatus", "").expectTexts("IsPublic", "true")

	setBlock("BlockPublicAcls")
	for _, target := range []string{"new", "by-policy?acl", "?acl"} {
		c.send("PUT", target, "", "x-amz-acl", "authenticated-read").expectDenial()
	}
	c.send("PUT", "new", "", "x-amz-acl", "public-read", "x-amz-copy-source", c.bucket+"/by-acl").expectDenial()
	video.completeWith(video.parts).expectDenial()
	anonymous.expectObject("by-acl", "content")

	setBlock("IgnorePublicAcls")
	anonymous.send("GET", "by-acl", "").expectDenial()
	c.send("GET", "by-acl?acl", "").expectTexts("Permission", "FULL_CONTROL")

	setBlock("BlockPublicPolicy")
	c.send("PUT", "?policy", c.formatPolicy(publicStatement)).expectDenial()
	anonymous.expectObject("by-policy", "content")

	setBlock("RestrictPublicBuckets")
	anonymous.send("GET", "by-policy", "").expectDenial()
	c.expectObject("by-policy", "content")

	c.send("DELETE", "?publicAccessBlock", "").expectStatus(204)
	anonymous.expectObject("by-policy", "content")
	anonymous.expectObject("by-acl", "content")
}

func formatOwnership(ownership string) string {
	return "<OwnershipControls><Rule><ObjectOwnership>" + ownership + "</ObjectOwnership></Rule></OwnershipControls>"
}

func (c client) setOwnership(ownership string) response {
	return c.send("PUT", "?ownershipControls", formatOwnership(ownership))
}

func checkObjectOwnership(c client) {
	guest := c.withUser(issueKey(c.cluster, "create", "guest"))
	c.send("GET", "?ownershipControls", "").expectError(404, "OwnershipControlsNotFoundError")
	c.send("PUT", "?acl", "", "x-amz-grant-write", "id="+guest.user.ID).expectStatus(200)
	c.setOwnership("Nobody").expectError(400, "MalformedXML")
	c.setOwnership("BucketOwnerPreferred").expectStatus(200)
	guest.putObject("kept", "content")
	video := guest.createUpload("transferred", "x-amz-acl", "bucket-owner-full-control")
	video.putPart(1, "part")
	video.completeWith(video.parts).expectStatus(200)
	c.send("GET", "", "").expectTexts("DisplayName", "guest", "root")

	c.setOwnership("BucketOwnerEnforced").expectError(400, "InvalidBucketAclWithObjectOwnership")
	c.send("PUT", "?acl", "", "x-amz-acl", "private").expectStatus(200)
	c.setOwnership("BucketOwnerEnforced").expectStatus(200)
	c.setPolicy(formatStatement("Allow", guest.user.ID, "PutObject", "/*", ""))
	guest.putObject("uploaded", "content", "x-amz-acl", "bucket-owner-full-control")
	guest.send("GET", "kept", "").expectDenial()
	for _, target := range []string{"new", "kept?acl", "?acl"} {
		c.send("PUT", target, "", "x-amz-acl", "public-read").expectError(400, "AccessControlListNotSupported")
	}
	c.send("GET", "", "").expectTexts("DisplayName", "root", "root", "root")

	c.send("DELETE", "?ownershipControls", "").expectStatus(204)
	c.send("GET", "", "").expectTexts("DisplayName", "root", "root", "root")
	c.setOwnership("ObjectWriter").expectStatus(200)
	c.send("GET", "", "").expectTexts("DisplayName", "guest", "root", "root")
	c.send("PUT", "", "", "x-amz-object-ownership", "BucketOwnerEnforced").expectError(409, "BucketAlreadyOwnedByYou")
	c.bucket += "-enforced"
	c.send("PUT", "", "", "x-amz-object-ownership", "BucketOwnerEnforced").expectStatus(200)
	c.send("GET", "?ownershipControls", "").expectTexts("ObjectOwnership", "BucketOwnerEnforced")
}

func checkLifecycle(c client) {
	c.send("GET", "?lifecycle", "").expectError(404, "NoSuchLifecycleConfiguration")
	c.send("PUT", "?lifecycle", `<LifecycleConfiguration><Rule><ID>old "logs"</ID><Status>Enabled</Status>
		<Filter><Prefix>logs/</Prefix></Filter><Expiration><Days>3</Days></Expiration>
		<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>`).expectStatus(200)
	c.send("PUT", "?lifecycle", "<LifecycleConfiguration><Rule><Transition/></Rule></LifecycleConfiguration>").expectError(501, "NotImplemented")
	c.send("GET", "?lifecycle", "").expectTexts("ID", `old "logs"`).expectTexts("Days", "3")

	written, read := c.putObject("logs/1", "content"), c.expectObject("logs/1", "content")
	modifiedAt, err := http.ParseTime(read.header.Get("Last-Modified"))
	c.cluster.RequireNoError(err)
	expected := `expiry-date="` + modifiedAt.Truncate(24*time.Hour).AddDate(0, 0, 4).Format(http.TimeFormat) + `", rule-id="old%20%22logs%22"`
	written.expectHeader("x-amz-expiration", expected)
	read.expectHeader("x-amz-expiration", expected)
	c.putObject("other", "content").expectHeader("x-amz-expiration", "")
	c.send("POST", "logs/2?uploads", "").expectHeader("x-amz-abort-rule-id", "old%20%22logs%22")

	c.send("DELETE", "?lifecycle", "").expectStatus(204)
	c.expectObject("logs/1", "content").expectHeader("x-amz-expiration", "")
}
