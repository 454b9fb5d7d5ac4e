package simulation

import (
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// stallShards returns while no shard of cluster a has a quorum, which lasts for another second.
func (f bucketFixture) stallShards() {
	heal := f.cutRoutes(func(r route) bool {
		return r.from.GetSite() == topology.ClusterA && r.to.GetSite() == topology.ClusterA
	})
	time.Sleep(time.Second)
	time.AfterFunc(time.Second, heal)
}

func TestDrainReportWaitsForAStalledShard(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.stallShards()
		_, err := f.admin.GetDrainReport(f.t.Context(), 1, 0)
		require.NoError(f.t, err)
	})
}

func TestRestoreWaitsForAStalledShard(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.putResource("photo", "", "content")
		f.stallShards()
		_, err := f.admin.RestoreObject(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "photo", Epoch: 1, NewKey: "restored"})
		require.NoError(f.t, err)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: "restored"}, http.StatusOK, "the restored object")
	})
}

func TestDrainReportShowsAnEpochThatTheWinningGroupNeverKnew(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const skippedEpoch, unknownEpoch = 2, 1002
		for _, site := range topology.Clusters {
			f.forceAlone(site)
			f.requireStatus(site, s3client.Request{Method: http.MethodPut, Key: "key"}, http.StatusOK, "a PUT")
		}
		f.startStoppedMachines()
		require.NoError(f.t, f.waitUntilDrained())
		if covered := require.Value(f.admin.GetDrainReport(f.t.Context(), skippedEpoch, 1)).CoveredEpochs; !slices.Equal(covered, []object.Epoch{unknownEpoch}) {
			f.t.Errorf("the report of epoch %d names the epochs %v, expected %d", skippedEpoch, covered, unknownEpoch)
		}
		if keys := require.Value(f.admin.GetDrainReport(f.t.Context(), unknownEpoch, 1)).SupersededKeys; len(keys) != 1 {
			f.t.Errorf("the superseded keys of epoch %d are %v, expected one", unknownEpoch, keys)
		}
	})
}

func TestDrainReportDefaultsToTheOtherClusterAfterAForcedFailover(t *testing.T) {
	for survivor, expected := range map[topology.Site]object.Epoch{topology.ClusterA: 2, topology.ClusterB: 1} {
		t.Run(survivor.String(), func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				f.forceAlone(survivor)
				f.startStoppedMachines()
				require.NoError(f.t, f.waitUntilDrained())
				if epoch := require.Value(f.admin.GetDrainReport(f.t.Context(), 0, 1)).Epoch; epoch != expected {
					f.t.Errorf("the default report is of epoch %d, expected %d", epoch, expected)
				}
			})
		})
	}
}

func TestDrainListNamesTheOperationOfCoalescedChanges(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("edited", "", "shipped")
		f.runFailback(func(a topology.Site) {
			f.putResource("first", "", "") // It keeps the later entries unclaimed.
			time.Sleep(time.Second)
			f.putResource("edited", "tagging=", emptyTagging)
			f.putResource("deleted", "", "small")
			f.deleteVersion(a, "deleted", "")
			f.deleteVersion(a, "recreated", "")
			f.putResource("recreated", "", "small")
			f.deleteVersion(a, "superseded", "")
		}, func(topology.Site) { f.putResource("superseded", "", "later") })
		operations := map[string]admin.DrainOperation{}
		require.Value(f.admin.ListDrainedKeys(f.t.Context(), admin.DrainQuery{Epoch: 1}, func(key admin.DrainedKey) error {
			operations[key.Key] = key.Operation
			return nil
		}))
		expected := map[string]admin.DrainOperation{"first": "put", "edited": "edit", "deleted": "delete", "recreated": "put", "superseded": "delete"}
		if !maps.Equal(operations, expected) {
			t.Errorf("the operations are %v, expected %v", operations, expected)
		}
	})
}
