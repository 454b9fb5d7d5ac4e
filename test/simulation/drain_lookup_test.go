package simulation

import (
	"net/http"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestLookupShowsTheSupersededChangeOfAnOlderVersion(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		upload := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "the first upload")
		tagFirstVersion := func(value string) {
			f.putResource("key", "tagging=&versionId="+string(upload.Header.Peek("x-amz-version-id")),
				"<Tagging><TagSet><Tag><Key>site</Key><Value>"+value+"</Value></Tag></TagSet></Tagging>")
		}
		require.NoError(t, f.waitForStatus(chaos.CheckDrained))
		heal := f.cutRoutes(isBetweenClusters)
		tagFirstVersion("a")
		f.putResource("key", "", "second version")
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		tagFirstVersion("b")
		heal()
		require.NoError(t, f.waitForStatus(chaos.CheckDrained))
		changes := require.Value(f.admin.LookUpDrainedObject(f.t.Context(), 1, "simulation", "key")).Changes
		for _, expected := range []admin.DrainResult{admin.DrainApplied, admin.DrainSuperseded} {
			if !slices.ContainsFunc(changes, func(change admin.DrainedKey) bool { return change.Result == expected }) {
				f.t.Errorf("the lookup has the changes %+v, expected one that is %s", changes, expected)
			}
		}
	})
}

func TestLookupShowsThePurgeThatCoversAKey(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("album/photo", "", "content")
		f.runFailback(func(site topology.Site) {
			for _, prefix := range []string{"album/", "album/photo/thumbnails/"} {
				f.requireStatus(site, s3client.Request{Method: http.MethodDelete, Key: prefix, Query: "purge="}, http.StatusOK, "a purge")
			}
		}, func(topology.Site) {})
		changes := require.Value(f.admin.LookUpDrainedObject(f.t.Context(), 1, "simulation", "album/photo")).Changes
		if len(changes) != 1 || changes[0].Operation != admin.DrainPurge || changes[0].Key != "album/" {
			f.t.Errorf("the lookup has the changes %+v, expected only the purge of album/", changes)
		}
	})
}
