package upgrade

import (
	"fmt"
	"net/http"
	"strings"
)

// This file lists the requests that release 1.0.0 received for the fixture, and their expected result.

const (
	// fixtureBasePort is part of the stored membership. It lies below the blocks that devcluster chooses from.
	fixtureBasePort = 10112
	manifestName    = "manifest.json"
	secretsKeyName  = "secrets.key"

	captionHeader = "X-Amz-Meta-Caption"
	aclHeader     = "X-Amz-Acl"
	corsOrigin    = "https://photos.example"

	smallSize      = 1 << 10   // Travels with its offer.
	mediumSize     = 100 << 10 // Travels in the content pipeline.
	multiChunkSize = 5 << 19
	partSize       = 5 << 20
	seriesLength   = 40
)

// manifest holds the values that the release generated at random.
type manifest struct {
	Keys       map[string]accessKey `json:"keys"`       // By user name, or "revoked".
	UploadIDs  map[string]string    `json:"upload_ids"` // By BUCKET/KEY.
	SecretsKey []byte               `json:"secrets_key"`
}

func getFixturePath(release string) string { return "testdata/release-" + release + ".tar.zst" }

// makeBody returns size compressible bytes that differ by label and in every 4 KiB block.
func makeBody(label string, size int) string {
	var body strings.Builder
	for body.Len() < size {
		fmt.Fprintf(&body, "%-4096s", fmt.Sprint(label, " at ", body.Len()))
	}
	return body.String()[:size]
}

func (c client) putObject(path string, size int, headers ...string) {
	c.t.Helper()
	c.requireSuccess(http.MethodPut, path, makeBody(path, size), headers...)
}

func (c client) putTag(path, value string) {
	c.t.Helper()
	c.requireSuccess(http.MethodPut, path+"?tagging", "<Tagging><TagSet><Tag><Key>album</Key><Value>"+value+"</Value></Tag></TagSet></Tagging>")
}

// writeShippedChanges runs on a, in epoch 1, before any fault.
func writeShippedChanges(a client, m *manifest) {
	for _, bucket := range []string{"photos", "removed"} {
		a.requireSuccess(http.MethodPut, bucket, "")
	}
	a.requireSuccess(http.MethodDelete, "removed", "")
	a.requireSuccess(http.MethodPut, "photos?cors",
		"<CORSConfiguration><CORSRule><AllowedOrigin>"+corsOrigin+"</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
	ann := a.withKey(m.Keys["ann"])
	ann.requireSuccess(http.MethodPut, "ann-bucket", "", aclHeader, "public-read")
	ann.putObject("ann-bucket/private", smallSize)

	a.putObject("photos/shipped/empty", 0)
	a.putObject("photos/shipped/small", smallSize, captionHeader, "first", "X-Amz-Tagging", "album=first", aclHeader, "public-read")
	a.putObject("photos/shipped/medium", mediumSize)
	a.putObject("photos/shipped/multi-chunk", multiChunkSize)
	a.completeUpload("photos/shipped/multipart", a.createUpload("photos/shipped/multipart", makeBody("first part", partSize), makeBody("last part", smallSize)))
	for _, name := range []string{"shipped/deleted", "rows/deleted", "rows/made-private", "log/deleted", "log/made-private", "conflict/tagged"} {
		a.requireSuccess(http.MethodPut, "photos/"+name, "original", aclHeader, "public-read")
	}
	a.requireSuccess(http.MethodDelete, "photos/shipped/deleted", "")
}

// writeDeferredChanges runs on a while the link is too slow for their bodies.
func writeDeferredChanges(a client) {
	a.putObject("photos/deferred/first", multiChunkSize)
	a.putObject("photos/deferred/second", multiChunkSize, aclHeader, "public-read")
	a.putObject("photos/conflict/overwritten", multiChunkSize)
}

// writeUnshippedChanges runs on a with the link cut: under the prefix "photos/rows/" before a
// checkpoint, and under "photos/log/" after the last one.
func writeUnshippedChanges(a client, m *manifest, prefix string) {
	for index := range seriesLength {
		a.putObject(fmt.Sprint(prefix, "series/", index), smallSize)
	}
	a.putObject(prefix+"medium", mediumSize)
	a.putTag(prefix+"medium", "edited")
	a.requireSuccess(http.MethodPut, prefix+"medium", "", "X-Amz-Copy-Source", prefix+"medium", "X-Amz-Metadata-Directive", "REPLACE", captionHeader, "edited")
	a.putObject(prefix+"multi-chunk", multiChunkSize, "If-None-Match", "*")
	a.requireSuccess(http.MethodPut, prefix+"copy", "", "X-Amz-Copy-Source", "photos/shipped/multi-chunk")
	a.completeUpload(prefix+"multipart", a.createUpload(prefix+"multipart", makeBody("only part", multiChunkSize)))
	a.requireSuccess(http.MethodDelete, prefix+"aborted?uploadId="+a.createUpload(prefix+"aborted", "part"), "")
	a.requireSuccess(http.MethodDelete, prefix+"deleted", "")
	a.requireSuccess(http.MethodPut, prefix+"made-private?acl", "", aclHeader, "private")
	a.putObject("photos/conflict/tagged", mediumSize)
	a.putObject("photos/conflict/deleted", smallSize)
	m.openUpload(a, prefix+"open-upload")
}

// writeChangesAfterFailover runs on b, in epoch 2, while a is stopped.
func writeChangesAfterFailover(b client, m *manifest) {
	b.withKey(m.Keys["bob"]).requireSuccess(http.MethodPut, "bob-bucket", "")
	b.putObject("photos/promoted/multi-chunk", multiChunkSize)
	b.requireSuccess(http.MethodPut, "photos/conflict/overwritten", "written on b")
	b.putTag("photos/conflict/tagged", "promoted")
	b.requireSuccess(http.MethodDelete, "photos/conflict/deleted", "")
	m.openUpload(b, "photos/promoted/open-upload")
}

// openUpload leaves an upload of path open, with one part.
func (m *manifest) openUpload(c client, path string) {
	m.UploadIDs[path] = c.createUpload(path, makeBody(path, partSize))
}

// objectState is what S3 shows of an object.
type objectState struct {
	body, caption, tag string
	isPublic           bool
}

// deletedPaths lists the keys that were written and must not exist after the drain.
var deletedPaths = []string{
	"photos/shipped/deleted", "photos/rows/deleted", "photos/log/deleted", "photos/conflict/deleted", "photos/rows/aborted", "photos/log/aborted",
}

// listExpectedObjects returns the content of the bucket "photos" after the drain, by BUCKET/KEY.
func listExpectedObjects() map[string]objectState {
	objects := map[string]objectState{
		"photos/shipped/multipart":    {body: makeBody("first part", partSize) + makeBody("last part", smallSize), caption: "upload"},
		"photos/conflict/overwritten": {body: "written on b"},
	}
	addObject := func(path string, size int, state objectState) {
		state.body = makeBody(path, size)
		objects[path] = state
	}
	addObject("photos/shipped/empty", 0, objectState{})
	addObject("photos/shipped/small", smallSize, objectState{caption: "first", tag: "first", isPublic: true})
	addObject("photos/shipped/medium", mediumSize, objectState{})
	addObject("photos/shipped/multi-chunk", multiChunkSize, objectState{})
	addObject("photos/deferred/first", multiChunkSize, objectState{})
	addObject("photos/deferred/second", multiChunkSize, objectState{isPublic: true})
	addObject("photos/conflict/tagged", mediumSize, objectState{tag: "promoted"})
	addObject("photos/promoted/multi-chunk", multiChunkSize, objectState{})
	for _, prefix := range []string{"photos/rows/", "photos/log/"} {
		for index := range seriesLength {
			addObject(fmt.Sprint(prefix, "series/", index), smallSize, objectState{})
		}
		addObject(prefix+"medium", mediumSize, objectState{caption: "edited", tag: "edited"})
		addObject(prefix+"multi-chunk", multiChunkSize, objectState{})
		objects[prefix+"copy"] = objects["photos/shipped/multi-chunk"]
		objects[prefix+"multipart"] = objectState{body: makeBody("only part", multiChunkSize), caption: "upload"}
		objects[prefix+"made-private"] = objectState{body: "original"}
	}
	return objects
}
