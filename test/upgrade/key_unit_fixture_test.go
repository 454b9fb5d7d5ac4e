package upgrade

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

const (
	copySourceHeader = "X-Amz-Copy-Source"
	directiveHeader  = "X-Amz-Metadata-Directive"
	// slowBodySize is too large for a pull, and takes 20 s on the link of the fixture.
	slowBodySize = 1<<20 + 1
)

// runKeyUnitScenario leaves what release 1.2.0 added to the stored formats, in the middle of a drain: self-copies
// above their source, key edits, a grantee's delegation, a retained upload, and a pending revocation whose body has not shipped.
func (c *releasedCluster) runKeyUnitScenario(m *manifest) {
	a, b := c.startClusters()
	defer c.runCommand("dev", "down", "--dir", c.directory)
	m.Keys["ann"] = c.issueKey("create", "ann")
	a.requireSuccess(http.MethodPut, "plain", "")
	a.requireSuccess(http.MethodPut, "photos", "")
	a.requireSuccess(http.MethodPut, "photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	for _, path := range []string{"photos/captioned", "photos/revoked", "plain/pending", "plain/superseded"} {
		a.requireSuccess(http.MethodPut, path, "original", aclHeader, "public-read")
	}
	a.requireSuccess(http.MethodPut, "plain/delegated", "original", "X-Amz-Grant-Write-Acp", "uri=http://acs.amazonaws.com/groups/global/AuthenticatedUsers")
	m.UploadIDs["photos/upload"] = a.createUpload("photos/upload", "part")
	c.waitUntil("the clusters agree", func() bool { return c.newCommand("verify").Run() == nil })

	c.injectFault("cut-link")
	for _, path := range []string{"photos/captioned", "plain/delegated", "plain/superseded"} {
		a.putObject(path, smallSize)
	}
	a.putObject("photos/revoked", mediumSize, aclHeader, "public-read")
	a.putObject("plain/pending", slowBodySize)
	c.injectFault("stop-cluster", "a")

	c.runCommand("failover", "--to", "b")
	b.requireSuccess(http.MethodPut, "photos/captioned", "", copySourceHeader, "photos/captioned", directiveHeader, "REPLACE", captionHeader, "edited")
	b.requireSuccess(http.MethodPut, "photos/revoked?acl", "", aclHeader, "private")
	b.withKey(m.Keys["ann"]).requireSuccess(http.MethodPut, "plain/delegated?acl", "", aclHeader, "public-read")
	b.requireSuccess(http.MethodPut, "plain/superseded", "later")

	c.injectFault("heal-link")
	c.injectFault("set-link-rate", "50KB")
	c.injectFault("start-cluster", "a")
	c.waitUntil("the revocation is enforced", func() bool {
		return b.withKey(accessKey{}).sendRequest(http.MethodGet, "plain/pending", "").status == http.StatusForbidden
	})
	if body := b.requireSuccess(http.MethodGet, "plain/pending", "").body; body != "original" {
		c.t.Fatalf("plain/pending has %d bytes, expected its body to be still unshipped", len(body))
	}
	c.injectFault("stop-cluster", "a")
	c.injectFault("stop-cluster", "b")
	c.injectFault("stop-cluster", "witness")
}

func TestDataOfThirdReleaseOpensInPlace(t *testing.T) {
	directory, m := extractFixture(t, "1.2.0")
	checkKeyUnitScenario(t, testcluster.Start(t, devcluster.Options{Directory: directory}), directory, m)
}

// checkKeyUnitScenario finishes the drain that runKeyUnitScenario has left.
func checkKeyUnitScenario(t *testing.T, cluster *testcluster.Cluster, directory string, m manifest) {
	a, b := newRootClient(t, cluster.GetConfig(), clusterA), newRootClient(t, cluster.GetConfig(), clusterB)
	if received := b.withKey(accessKey{}).sendRequest(http.MethodGet, "plain/pending", ""); received.status == http.StatusOK {
		t.Errorf("an anonymous read of plain/pending returned %d bytes, expected the denial of release 1.2.0 to hold", len(received.body))
	}
	cluster.WaitUntil("the cluster version rises", func() bool {
		return strings.Contains(cluster.RunCommand("status"), fmt.Sprint("Cluster version ", release.MaxClusterVersion))
	})
	b.completeUpload("photos/upload", m.UploadIDs["photos/upload"])
	cluster.WaitUntilDrained()
	for _, c := range []client{a, b} {
		checkObjects(c, map[string]objectState{
			"photos/captioned": {body: makeBody("photos/captioned", smallSize), caption: "edited"},
			"photos/revoked":   {body: makeBody("photos/revoked", mediumSize)},
			"photos/upload":    {body: "part", caption: "upload"},
			"plain/pending":    {body: makeBody("plain/pending", slowBodySize)},
			"plain/delegated":  {body: makeBody("plain/delegated", smallSize)},
			"plain/superseded": {body: "later"},
		})
		if versions := listElements(t, c.requireSuccess(http.MethodGet, "photos?versions", "").body, "VersionId"); len(versions) != 6 {
			t.Errorf("%s lists %d versions, expected 6", c.endpoint, len(versions))
		}
	}
	cluster.RunCommand("restore", "plain", "superseded", "--epoch", "1", "--to", "restored")
	if body := b.requireSuccess(http.MethodGet, "plain/restored", "").body; body != makeBody("plain/superseded", smallSize) {
		t.Errorf("the restored object has %d bytes that differ from the superseded upload", len(body))
	}
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify", "--bodies")
	checkNothingIsQuarantined(t, directory)
}
