package protocol

import (
	"strings"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/topology"
)

func checkPurge(c client) {
	for _, key := range []string{"alice", "alice/", "alice/1", "alice/album/é", "alice2/1"} {
		c.putObject(key, "old", "x-amz-acl", "public-read")
	}
	video := c.createUpload("alice/video")
	video.putPart(1, "part")
	c.createUpload("bob/video")

	c.send("DELETE", "?purge", "").expectError(501, "NotImplemented")
	c.send("DELETE", "alice/?purge", "", "If-Match", "*").expectError(501, "NotImplemented")
	c.withNode(topology.ClusterB, 0).send("DELETE", "alice/?purge", "").expectStatus(503)
	c.expectObject("alice/1", "old")

	c.send("DELETE", "alice/?purge", "").expectStatus(200)
	c.expectNoObject("alice/album/é")
	c.send("PUT", "alice/1?acl", "", "x-amz-acl", "private").expectError(404, "NoSuchKey")
	video.completeWith(video.parts).expectError(404, "NoSuchUpload")
	c.putObject("alice/1", "new", "If-None-Match", "*")
	c.withUser(user{}).send("GET", "alice/1", "").expectError(403, "AccessDenied")

	c.cluster.WaitUntilDrained()
	for _, cluster := range topology.Clusters {
		c.withNode(cluster, 1).send("GET", "", "").expectTexts("Key", "alice", "alice/1", "alice2/1")
		c.withNode(cluster, 1).send("GET", "?uploads", "").expectTexts("Key", "bob/video")
	}
}

func checkPurgePermissions(c client) {
	lister, writer, both := issueKey(c.cluster, "create", "purge-lister"), issueKey(c.cluster, "create", "purge-writer"), issueKey(c.cluster, "create", "purger")
	c.send("PUT", "?acl", "", "x-amz-grant-read", "id="+lister.ID+",id="+both.ID, "x-amz-grant-write", "id="+writer.ID+",id="+both.ID).expectStatus(200)
	c.putObject("alice/1", "content")
	for _, denied := range []user{lister, writer} {
		c.withUser(denied).send("DELETE", "alice/?purge", "").expectError(403, "AccessDenied")
	}
	// Version 2 signs only the query parameters that the server lists as subresources.
	presignedDelete := signer.PreSignV2(*c.newRequest("DELETE", "alice/", nil), c.user.AccessKeyID, c.user.Secret, 60, false)
	presignedDelete.URL.RawQuery += "&purge"
	c.sendRequest(presignedDelete).expectError(403, "SignatureDoesNotMatch")
	c.expectObject("alice/1", "content")

	c.withUser(both).send("DELETE", "alice/?purge", "").expectStatus(200)
	c.expectNoObject("alice/1")
	c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
	c.withUser(user{}).send("DELETE", "alice/?purge", "").expectError(403, "AccessDenied")
}

func checkOperatorPurge(c client) {
	c.setVersioning("Enabled").expectStatus(200)
	c.putObject("alice/originals/1", "content")
	c.putObject("alice/previews/1", "content")
	requireHTTPS := formatStatement("Deny", "*", "DeleteObject*", "/*", `"Bool": {"aws:SecureTransport": false}`)
	for _, action := range []string{"DeleteObject", "DeleteObjectVersion", "AbortMultipartUpload"} {
		c.setPolicy(requireHTTPS, formatStatement("Deny", "*", action, "/alice/originals/*", ""))
		if output, err := c.cluster.TryCommand("purge", c.bucket, "alice/", "--yes"); err == nil || !strings.Contains(output+err.Error(), "--override-policy") {
			c.t.Fatalf("with a Deny of %s, purge printed %q with error %v", action, output, err)
		}
	}
	c.cluster.RunCommand("purge", c.bucket, "alice/previews/", "--yes")
	c.send("GET", "?versions", "").expectTexts("Key", "alice/originals/1")
	c.cluster.RunCommand("purge", c.bucket, "alice/", "--yes", "--override-policy")
	c.send("GET", "?versions", "").expectTexts("Key")
}
