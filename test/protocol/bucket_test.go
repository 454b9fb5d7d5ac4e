package protocol

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func checkBuckets(c client) {
	c.send("PUT", "", "").expectStatus(200)
	c.send("PUT", "", "", "x-amz-acl", "public-read").expectError(409, "BucketAlreadyOwnedByYou")
	c.withUser(user{}).send("GET", "", "").expectError(403, "AccessDenied")
	c.withNode(topology.ClusterB, 0).send("HEAD", "", "").expectStatus(200)
	c.send("GET", "?location", "").expectTexts("LocationConstraint", "")
	c.send("GET", "?versioning", "").expectStatus(200).expectTexts("Status")
	c.send("PUT", "?versioning", "<VersioningConfiguration/>").expectError(400, "MalformedXML")
	other := c
	for _, other.bucket = range []string{"ab", "Upper", "a_b", "a..b", "-ab", "10.0.0.1", strings.Repeat("a", 64)} {
		other.send("PUT", "", "").expectError(400, "InvalidBucketName")
	}

	c.putObject("key", "content")
	abandoned := c.createUpload("abandoned")
	c.send("DELETE", "", "").expectError(409, "BucketNotEmpty")
	c.send("DELETE", "key", "").expectStatus(204)
	c.send("DELETE", "", "").expectStatus(204)
	c.withNode(topology.ClusterB, 1).send("HEAD", "", "").expectStatus(404)
	c.withNode(topology.ClusterA, 1).send("PUT", "key", "content").expectError(404, "NoSuchBucket")

	c.send("PUT", "", "").expectStatus(200)
	c.send("GET", abandoned.target, "").expectError(404, "NoSuchUpload")
	request := c.newRequest("GET", "", nil)
	request.URL.Path, request.URL.RawQuery = "/", "prefix="+c.bucket
	c.sendRequest(c.signRequest(request, "UNSIGNED-PAYLOAD")).expectTexts("Name", c.bucket)
}

// checkDeleteBucketRace requires that exactly one of an upload and a deletion
// of its bucket succeeds. The upload's delay sweeps across the deletion.
func checkDeleteBucketRace(c client) {
	for round := range 40 {
		var upload, deletion response
		var requests sync.WaitGroup
		requests.Go(func() { deletion = c.withNode(topology.ClusterA, 1).send("DELETE", "", "") })
		requests.Go(func() {
			time.Sleep(time.Duration(round) * 200 * time.Microsecond)
			upload = c.withNode(topology.ClusterA, 2).send("PUT", "key", "content")
		})
		requests.Wait()
		if upload.status == 200 {
			deletion.expectError(409, "BucketNotEmpty")
			c.expectObject("key", "content")
			c.send("DELETE", "key", "").expectStatus(204)
		} else {
			upload.expectError(404, "NoSuchBucket")
			deletion.expectStatus(204)
			c.send("PUT", "", "").expectStatus(200)
			c.withNode(topology.ClusterA, 2).send("GET", "", "").expectStatus(200).expectTexts("Key")
		}
	}
}

func TestFailoverLacksUnshippedUploadsAndProtectsUndrainedBuckets(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	old := newClient(t, cluster)
	cluster.CutLink()
	video := old.createUpload("video")
	video.putPart(1, "content")
	old.putObject("unshipped", "content")
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)

	promoted := old.withNode(topology.ClusterB, 0)
	video.client = promoted
	video.completeWith(video.parts).expectError(404, "NoSuchUpload")
	promoted.send("GET", "", "").expectTexts("Key").expectHeader("x-epochstore-undrained", "true")
	promoted.send("DELETE", "", "").expectError(503, "ServiceUnavailable")

	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	cluster.WaitUntilDrained()
	promoted.send("DELETE", "", "").expectError(409, "BucketNotEmpty")
	promoted.expectObject("unshipped", "content")
	video.client = old
	video.completeWith(video.parts).expectError(503, "ServiceUnavailable").expectHeader("x-epochstore-primary", "b")
}

func TestIsolatedClusterServesObjectsButNeverCallsABucketMissing(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	primary := newClient(t, cluster)
	primary.putObject("key", "content")
	cluster.WaitUntilDrained()
	cluster.IsolateCluster(topology.ClusterB)

	isolated := primary.withNode(topology.ClusterB, 0)
	isolated.expectObject("key", "content")
	isolated.send("HEAD", "", "").expectStatus(200)
	isolated.send("GET", "?location", "").expectStatus(200)
	isolated.send("GET", "", "").expectTexts("Key", "key")
	newClient(t, cluster).withNode(topology.ClusterB, 0).send("GET", "key", "").expectError(503, "ServiceUnavailable")
}

func TestStandbyReportsBucketDeletedDuringLinkCut(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	primary := newClient(t, cluster)
	primary.putObject("key", "content")
	cluster.WaitUntilDrained()
	cluster.CutLink()
	primary.send("DELETE", "key", "").expectStatus(204)
	primary.send("DELETE", "", "").expectStatus(204)

	// The standby still stores the object, and learns the configuration through the witness.
	cluster.WaitUntil("a standby node reports the deletion", func() bool {
		return primary.withNode(topology.ClusterB, 0).send("HEAD", "", "").status == 404
	})
	for index := range cluster.GetEndpoints(topology.ClusterB) {
		primary.withNode(topology.ClusterB, index).send("GET", "key", "").expectError(404, "NoSuchBucket")
	}
	primary.send("PUT", "", "").expectStatus(200)
	primary.withNode(topology.ClusterB, 1).send("GET", "key", "").expectError(404, "NoSuchKey")
}
