package protocol

import (
	"fmt"
	"net/url"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

const versionHeader, markerHeader = "x-amz-version-id", "x-amz-delete-marker"

func (c client) setVersioning(status string) response {
	c.t.Helper()
	return c.send("PUT", "?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
}

func (r response) getVersionID() string { return r.header.Get(versionHeader) }

func checkVersions(c client) {
	c.putObject("key", "null").expectHeader(versionHeader, "")
	c.setVersioning("Disabled").expectError(400, "MalformedXML")
	c.withNode(topology.ClusterB, 0).setVersioning("Enabled").expectStatus(503)
	c.withNode(topology.ClusterA, 1).setVersioning("Enabled").expectStatus(200)
	large := generateContent(3 << 20)
	first := c.putObject("key", large).getVersionID()
	c.send("GET", "?versioning", "").expectTexts("Status", "Enabled")
	video := c.createUpload("key")
	video.putPart(1, "second")
	second := video.completeWith(video.parts).getVersionID()
	video.completeWith(video.parts).expectStatus(200).expectHeader(versionHeader, second)
	c.send("GET", "?uploads", "").expectTexts("Key")
	c.expectObject("key", "second").expectHeader(versionHeader, second)
	c.send("PUT", "key", "", "If-None-Match", "*").expectError(412, "PreconditionFailed")
	c.send("DELETE", "key", "", "If-Match", computeETag(large)).expectError(412, "PreconditionFailed")

	marker := c.send("DELETE", "key", "").expectStatus(204).expectHeader(markerHeader, "true").getVersionID()
	c.send("GET", "key", "").expectError(404, "NoSuchKey").expectHeader(markerHeader, "true").expectHeader(versionHeader, marker)
	c.send("GET", "key?versionId="+marker, "").expectError(405, "MethodNotAllowed").expectHeader(markerHeader, "true")
	c.send("PUT", "key?acl&versionId="+marker, "", "x-amz-acl", "private").expectError(405, "MethodNotAllowed")
	c.send("PUT", "key?acl", "", "x-amz-acl", "private").expectError(404, "NoSuchKey")
	c.send("PUT", "copy", "", "x-amz-copy-source", c.bucket+"/key?versionId="+marker).expectError(400, "InvalidRequest")
	c.send("GET", "other?versionId="+first, "").expectError(404, "NoSuchVersion")
	c.send("GET", "key?versionId=malformed", "").expectError(400, "InvalidArgument")
	c.send("DELETE", "", "").expectError(409, "BucketNotEmpty")
	c.cluster.WaitUntilDrained()
	for _, cluster := range topology.Clusters {
		reader := c.withNode(cluster, 2)
		reader.send("GET", "", "").expectTexts("Key")
		reader.send("GET", "?uploads", "").expectTexts("Key")
		reader.send("GET", "?versions", "").expectTexts("VersionId", marker, second, first, "null").expectTexts("IsLatest", "true", "false", "false", "false")
		reader.send("GET", "key?versionId="+first, "").expectBody(large)
		reader.send("GET", "key?versionId=null", "").expectBody("null").expectHeader(versionHeader, "null")
	}

	created := c.putObject("key", "created", "If-None-Match", "*").getVersionID()
	c.send("DELETE", "key?versionId="+created, "").expectStatus(204).expectHeader(markerHeader, "").expectHeader(versionHeader, created)
	c.send("POST", "?delete", fmt.Sprintf("<Delete><Object><Key>key</Key><VersionId>%s</VersionId></Object><Object><Key>key</Key><VersionId>%s</VersionId></Object></Delete>", marker, second)).
		expectTexts("VersionId", marker, second).expectTexts("DeleteMarkerVersionId", marker)
	c.expectObject("key", large)
	c.send("PUT", "key?acl&versionId="+second, "", "x-amz-acl", "private").expectError(404, "NoSuchVersion")
	c.send("DELETE", "k?purge", "").expectStatus(200)
	c.send("GET", "key?versionId="+first, "").expectError(404, "NoSuchVersion")
	c.send("DELETE", "", "").expectStatus(204)
}

func checkSuspendedVersioning(c client) {
	c.putObject("key", "old null")
	c.setVersioning("Enabled").expectStatus(200)
	named := c.putObject("key", "named").getVersionID()
	c.setVersioning("Suspended").expectStatus(200)
	c.putObject("key", "new null").expectHeader(versionHeader, "")
	c.expectObject("key", "new null").expectHeader(versionHeader, "null")
	c.send("GET", "?versions", "").expectTexts("VersionId", "null", named)
	c.send("DELETE", "key", "").expectHeader(markerHeader, "true").expectHeader(versionHeader, "null")
	c.send("GET", "?versions", "").expectTexts("VersionId", "null", named).expectTexts("Size", "5")
	c.send("GET", "?versions&key-marker=key&version-id-marker=null", "").expectTexts("VersionId", named)
	c.expectNoObject("key")
	c.send("DELETE", "key?versionId=null", "").expectHeader(markerHeader, "true")
	c.expectObject("key", "named")
}

func checkVersionMetadata(c client) {
	c.setVersioning("Enabled").expectStatus(200)
	first, second := c.putObject("key", "first").getVersionID(), c.putObject("key", "second").getVersionID()
	c.send("PUT", "key?acl&versionId="+first, "", "x-amz-acl", "public-read").expectHeader(versionHeader, first)
	c.send("PUT", "key?tagging", "<Tagging><TagSet><Tag><Key>t</Key><Value>1</Value></Tag></TagSet></Tagging>").expectHeader(versionHeader, second)
	c.send("GET", "key?tagging&versionId="+first, "").expectTexts("Value")
	c.withUser(user{}).send("GET", "key?versionId="+first, "").expectBody("first")
	c.withUser(user{}).send("GET", "key", "").expectError(403, "AccessDenied")

	c.send("PUT", "key", "", "x-amz-copy-source", c.bucket+"/key").expectError(400, "InvalidRequest")
	captioned := c.putObject("key", "", "x-amz-copy-source", c.bucket+"/key", "x-amz-metadata-directive", "REPLACE", "x-amz-meta-caption", "beach").getVersionID()
	c.send("HEAD", "key?versionId="+second, "").expectHeader("x-amz-meta-caption", "")
	restored := c.putObject("key", "", "x-amz-copy-source", c.bucket+"/key?versionId="+first).expectHeader("x-amz-copy-source-version-id", first).getVersionID()
	c.expectObject("key", "first")
	c.send("GET", "?versions", "").expectTexts("VersionId", restored, captioned, second, first)

	writer := c.withUser(issueKey(c.cluster, "create", "version-writer"))
	c.send("PUT", "?acl", "", "x-amz-grant-full-control", "id="+writer.user.ID).expectStatus(200)
	writer.setVersioning("Suspended").expectError(403, "AccessDenied")
	writer.send("DELETE", "key?versionId="+first, "").expectError(403, "AccessDenied")
	writer.send("POST", "?delete", "<Delete><Object><Key>key</Key><VersionId>"+first+"</VersionId></Object></Delete>").expectTexts("Code", "AccessDenied")
	writer.send("DELETE", "key?purge", "").expectError(403, "AccessDenied")
	writer.send("DELETE", "key", "").expectStatus(204)
	c.withUser(user{}).send("GET", "key", "").expectError(403, "AccessDenied").expectHeader(markerHeader, "")
	c.send("GET", "key?versionId="+first, "").expectBody("first")
}

// listVersionPages returns the version IDs and then the common prefixes of all pages, and passes each page to visit.
func (c client) listVersionPages(query string, visit func(response)) []string {
	var ids, prefixes []string
	for markers, isTruncated := "", true; isTruncated; {
		page := c.send("GET", "?versions&"+query+markers, "").expectStatus(200)
		ids = append(ids, page.listTexts("VersionId")...)
		prefixes = append(prefixes, page.listTexts("Prefix")[1:]...)
		markers = "&key-marker=" + url.QueryEscape(page.getText("NextKeyMarker")) + "&version-id-marker=" + page.getText("NextVersionIdMarker")
		isTruncated = page.getText("IsTruncated") == "true"
		visit(page)
	}
	return append(ids, prefixes...)
}

func checkVersionListing(c client) {
	keys, ids := []string{"a", "b/", "b/1", "c/1", "d"}, make([][]string, 5)
	for _, status := range []string{"Enabled", "Suspended", "Enabled"} {
		c.setVersioning(status).expectStatus(200)
		for index, key := range keys {
			c.putObject(key, status)
			ids[index] = slices.Insert(ids[index], 0, c.expectObject(key, status).getVersionID())
		}
	}
	ids[3] = slices.Insert(ids[3], 0, c.send("DELETE", "c/1", "").getVersionID())
	c.send("GET", "?list-type=2&delimiter=/", "").expectTexts("Key", "a", "d").expectTexts("Prefix", "", "b/")
	c.send("GET", "?marker=b/", "").expectTexts("Key", "b/1", "d")
	expectListing := func(query string, expected []string, visit func(response)) {
		if listed := c.listVersionPages(query, visit); !slices.Equal(listed, expected) {
			c.t.Errorf("%s lists %q, expected %q", query, listed, expected)
		}
	}
	checkLatest := func(page response) {
		for index, id := range page.listTexts("VersionId") {
			if isLatest := page.listTexts("IsLatest")[index]; isLatest != fmt.Sprint(id == ids[slices.Index(keys, page.listTexts("Key")[index])][0]) {
				c.t.Errorf("%s has IsLatest %s for version %s", page.request, isLatest, id)
			}
		}
	}
	for pageSize := 1; pageSize <= 5; pageSize++ {
		expectListing(fmt.Sprint("max-keys=", pageSize), slices.Concat(ids...), checkLatest)
		expectListing(fmt.Sprint("delimiter=/&max-keys=", pageSize), slices.Concat(ids[0], ids[4], []string{"b/", "c/"}), checkLatest)
	}
	expectListing("max-keys=1", slices.Concat(ids...), func(page response) {
		c.send("DELETE", page.getText("Key")+"?versionId="+page.getText("VersionId"), "").expectStatus(204)
	})
	c.send("DELETE", "", "").expectStatus(204)
}
