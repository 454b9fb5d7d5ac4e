package upgrade

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// runVersionedScenario leaves what release 1.1.0 added to the stored formats: packs, versions,
// key edits, bound edits, a purge and a replicated upload, with a backlog in each cluster.
func (c *releasedCluster) runVersionedScenario(m *manifest) {
	a, b := c.startClusters()
	defer c.runCommand("dev", "down", "--dir", c.directory)
	a.requireSuccess(http.MethodPut, "photos", "")
	a.putObject("photos/packed", mediumSize)
	a.requireSuccess(http.MethodPut, "photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	for _, name := range []string{"revoked", "bound", "deleted", "purged/shipped"} {
		a.requireSuccess(http.MethodPut, "photos/"+name, "original")
	}
	m.UploadIDs["photos/upload"] = a.createUpload("photos/upload", "part")
	c.waitUntil("the clusters agree", func() bool { return c.newCommand("verify").Run() == nil })
	c.runCommand("compact")

	c.injectFault("cut-link")
	a.putObject("photos/revoked", smallSize, aclHeader, "public-read")
	a.putObject("photos/bound", mediumSize)
	a.putObject("photos/purged/unshipped", smallSize)
	a.requireSuccess(http.MethodDelete, "photos/deleted", "")
	c.injectFault("stop-cluster", "a")

	c.runCommand("failover", "--to", "b")
	b.requireSuccess(http.MethodPut, "photos/revoked?acl", "", aclHeader, "private")
	etag := b.requireSuccess(http.MethodHead, "photos/bound", "").header.Get("ETag")
	b.requireSuccess(http.MethodPut, "photos/bound?acl", "", aclHeader, "public-read", "If-Match", etag)
	c.runCommand("purge", "photos", "purged/", "--yes")
	c.injectFault("stop-cluster", "b")
	c.injectFault("stop-cluster", "witness")
}

func TestDataOfSecondReleaseOpensInPlace(t *testing.T) {
	directory, m := extractFixture(t, "1.1.0")
	cluster := testcluster.Start(t, devcluster.Options{Directory: directory})
	a, b := newRootClient(t, cluster.GetConfig(), clusterA), newRootClient(t, cluster.GetConfig(), clusterB)
	cluster.WaitUntil("the cluster version rises", func() bool {
		return strings.Contains(cluster.RunCommand("status"), fmt.Sprint("Cluster version ", release.MaxClusterVersion))
	})
	b.completeUpload("photos/upload", m.UploadIDs["photos/upload"])
	cluster.WaitUntilDrained()
	for _, c := range []client{a, b} {
		checkObjects(c, map[string]objectState{
			"photos/packed":  {body: makeBody("photos/packed", mediumSize)},
			"photos/revoked": {body: makeBody("photos/revoked", smallSize)},
			"photos/bound":   {body: makeBody("photos/bound", mediumSize)},
			"photos/upload":  {body: "part", caption: "upload"},
		})
		if versions := listElements(t, c.requireSuccess(http.MethodGet, "photos?versions", "").body, "VersionId"); len(versions) != 8 {
			t.Errorf("%s lists %d versions and delete markers, expected 8", c.endpoint, len(versions))
		}
	}
	cluster.RunCommand("verify", "--bodies")
	checkNothingIsQuarantined(t, directory)
}

// checkNothingIsQuarantined finds a data directory that did not open, which repair by the other replicas would hide.
func checkNothingIsQuarantined(t *testing.T, directory string) {
	if quarantined, err := filepath.Glob(filepath.Join(directory, "data", "*", "corrupt-*")); err != nil || len(quarantined) > 0 {
		t.Errorf("the quarantined directories are %v (error: %v), expected none", quarantined, err)
	}
}
