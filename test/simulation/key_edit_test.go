package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// versionFixture sends the requests of a bucket's owner, and reads as a user without permissions.
type versionFixture struct {
	bucketFixture
	otherUser bucketFixture
}

func runVersionTest(t *testing.T, test func(versionFixture)) {
	runBucketTest(t, func(owner bucketFixture) {
		otherUser, _ := owner.createUser("stranger")
		test(versionFixture{owner, otherUser})
	})
}

func (f versionFixture) enableVersioning() {
	f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
}

// putWithACL sends request as a PUT, and returns the query that selects the version in the response.
func (f versionFixture) putWithACL(site topology.Site, request s3client.Request, acl string) string {
	request.Method, request.Headers = http.MethodPut, append(request.Headers, s3client.Header{Name: "x-amz-acl", Value: acl})
	return "versionId=" + string(f.requireStatus(site, request, http.StatusOK, "a PUT of "+request.Key).Header.Peek("x-amz-version-id"))
}

func (f versionFixture) deleteVersion(site topology.Site, key, query string) {
	f.requireStatus(site, s3client.Request{Method: http.MethodDelete, Key: key, Query: query}, http.StatusNoContent, "a DELETE of "+key)
}

func (f versionFixture) requireOtherUserStatus(key, query string, expected int) {
	f.t.Helper()
	for _, site := range topology.Clusters {
		f.otherUser.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: key, Query: query}, expected, key+"?"+query)
	}
}

// runFailback runs unshipped on cluster a, then stale on cluster b, and drains.
func (f versionFixture) runFailback(unshipped, stale func(topology.Site)) {
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	heal := f.cutRoutes(isBetweenClusters)
	unshipped(topology.ClusterA)
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	stale(topology.ClusterB)
	heal()
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
}

func TestEditReachesItsTargetBeneathARemovedVersion(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo"}, "public-read")
		removed := f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo"}, "public-read")
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "photo", removed) }, func(b topology.Site) {
			f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "private")
		})
		f.requireOtherUserStatus("photo", "", http.StatusForbidden)
	})
}

func TestSharingAKeyPublishesNoIntermediateVersion(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putResource("photo", "", "first")
		var intermediate string
		f.runFailback(func(a topology.Site) {
			intermediate = f.putWithACL(a, s3client.Request{Key: "photo"}, "private")
			f.putResource("photo", "", "current")
		}, func(b topology.Site) { f.putWithACL(b, s3client.Request{Key: "photo", Query: "acl="}, "public-read") })
		f.requireOtherUserStatus("photo", "", http.StatusOK)
		f.requireOtherUserStatus("photo", intermediate, http.StatusForbidden)
		if report := require.Value(f.admin.GetDrainReport(f.t.Context(), 2, 0)); report.SupersededObjects != 0 {
			f.t.Errorf("epoch 2 reports %d superseded changes, expected none", report.SupersededObjects)
		}
	})
}

func TestHeaderEditThatNamesTheCurrentVersionStaysBeneathUnshippedChanges(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		directives := map[string]string{"unchanged": "REPLACE", "overwritten": "REPLACE", "deleted": "REPLACE", "noncurrent": "REPLACE", "restored": "COPY"}
		sources := map[string]string{}
		for key := range directives {
			sources[key] = f.putWithACL(topology.ClusterA, s3client.Request{Key: key, Body: []byte("source")}, "private")
		}
		f.putResource("noncurrent", "", "shipped")
		f.runFailback(func(a topology.Site) {
			for _, key := range []string{"overwritten", "noncurrent", "restored"} {
				f.putResource(key, "", "unshipped")
			}
			f.deleteVersion(a, "deleted", "")
		}, func(b topology.Site) {
			for key, directive := range directives {
				f.putWithACL(b, s3client.Request{Key: key, Headers: []s3client.Header{
					{Name: "x-amz-copy-source", Value: "simulation/" + key + "?" + sources[key]},
					{Name: "x-amz-metadata-directive", Value: directive}, {Name: "cache-control", Value: "no-cache"},
				}}, "private")
			}
		})
		for _, site := range topology.Clusters {
			f.requireBodies(site, map[string]string{"unchanged": "source", "overwritten": "unshipped", "noncurrent": "source", "restored": "source"})
			f.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: "deleted"}, http.StatusNotFound, "the deleted key")
			edited := f.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: "unchanged"}, http.StatusOK, "the edited key")
			if value := string(edited.Header.Peek("Cache-Control")); value != "no-cache" {
				f.t.Errorf("Cache-Control on %s is %q, expected no-cache", site, value)
			}
		}
	})
}

func TestSelfCopySurvivesItsSourceAndKeepsARevocation(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		keys, sources := []string{"unchanged", "revoked", "overwritten", "deleted"}, map[string]string{}
		for _, key := range keys {
			sources[key] = f.putWithACL(topology.ClusterA, s3client.Request{Key: key, Body: []byte(key)}, "public-read")
		}
		f.runFailback(func(a topology.Site) {
			f.putWithACL(a, s3client.Request{Key: "revoked", Query: "acl="}, "private")
			f.putResource("overwritten", "", "private")
			f.deleteVersion(a, "deleted", "")
		}, func(b topology.Site) {
			for _, key := range keys {
				headers := []s3client.Header{{Name: "x-amz-copy-source", Value: "simulation/" + key}, {Name: "x-amz-metadata-directive", Value: "REPLACE"}}
				f.putWithACL(b, s3client.Request{Key: key, Headers: headers}, "public-read")
				f.deleteVersion(b, key, sources[key])
			}
		})
		f.requireOtherUserStatus("unchanged", "", http.StatusOK)
		for _, key := range keys[1:] {
			f.requireOtherUserStatus(key, "", http.StatusForbidden)
		}
	})
}

func TestSurvivorThatMissedVersioningGovernsItsKeys(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		f.putResource("overwritten", "", "original")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(func(r route) bool { return (r.from.GetSite() == b) != (r.to.GetSite() == b) })
		f.enableVersioning()
		for _, key := range []string{"deleted", "revoked"} {
			f.putWithACL(a, s3client.Request{Key: key}, "public-read")
		}
		stopped := slices.Concat(f.listMachines(a), f.listMachines(topology.Witness))
		for _, m := range stopped {
			m.stop(0)
		}
		heal()
		f.forceFailover(b)
		f.deleteVersion(b, "deleted", "")
		f.putWithACL(b, s3client.Request{Key: "revoked", Query: "acl="}, "private")
		for range 2 {
			f.putWithACL(b, s3client.Request{Key: "overwritten"}, "private")
		}
		for _, m := range stopped {
			m.start()
		}
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireObjectStatus("deleted", http.StatusNotFound, "the deleted key")
		f.requireOtherUserStatus("revoked", "", http.StatusForbidden)

		restoration := gateway.Restoration{Bucket: "simulation", Key: "overwritten", NewKey: "restored", Epoch: require.Value(f.admin.GetStatus(f.t.Context())).Epoch}
		require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: restoration.Epoch}, func(key admin.DrainedKey) error {
			restoration.VersionID = key.VersionID // The oldest is the last.
			return nil
		}))
		require.Value(f.admin.RestoreObject(f.t.Context(), restoration))
		if body := f.requireStatus(b, s3client.Request{Method: http.MethodGet, Key: "restored"}, http.StatusOK, "the restored key").Body; string(body) != "original" {
			f.t.Errorf("the restored body is %q, expected \"original\"", body)
		}
	})
}

func TestRestoreFindsAVersionBeneathASelfCopy(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putResource("photo", "", "content")
		f.runFailback(func(topology.Site) {}, func(b topology.Site) {
			f.putWithACL(b, makeLabellingCopy("photo", "first"), "private")
			f.putWithACL(b, s3client.Request{Key: "photo"}, "private")
		})
		require.Value(f.admin.RestoreObject(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "photo", Epoch: 1, NewKey: "restored"}))
	})
}

func makeLabellingCopy(key, label string) s3client.Request {
	return s3client.Request{Key: key, Headers: []s3client.Header{
		{Name: "x-amz-copy-source", Value: "simulation/" + key}, {Name: "x-amz-metadata-directive", Value: "REPLACE"}, {Name: "x-amz-meta-label", Value: label},
	}}
}

func TestSelfCopyInTransitLabelsNoOtherVersion(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: make([]byte, 2<<20)}, "private")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		first := f.putWithACL(topology.ClusterB, makeLabellingCopy("photo", "first"), "private")
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
		f.putWithACL(topology.ClusterA, makeLabellingCopy("photo", "second"), "private")
		f.setLinkDelay(100 * time.Millisecond)
		heal()
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			response := f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodHead, Key: "photo", Query: first}, http.StatusOK, "a HEAD")
			if label := string(response.Header.Peek("x-amz-meta-label")); label != "first" {
				f.t.Fatalf("the first copy has the label %q", label)
			}
		}
	})
}

func TestEditsOfAVersionedKeyShareTheirBacklogEntries(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putResource("photo", "", "content")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.cutRoutes(isBetweenClusters)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		time.Sleep(20 * time.Second) // Until its heartbeat has failed, b may claim the entries so far for a round, and later edits cannot share those.
		for range 20 {
			f.putWithACL(topology.ClusterB, s3client.Request{Key: "photo", Query: "acl="}, "private")
		}
		if count := require.Value(f.admin.GetDrainReport(f.t.Context(), 2, 0)).BacklogObjects; count > 3 {
			f.t.Errorf("the edits of one key have %d backlog entries, expected those of the version, the first edit and the last", count)
		}
	})
}
