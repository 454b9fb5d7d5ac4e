package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestForcedFailoverRetainsDeletedObjectsOnlyOfVersionedBuckets(t *testing.T) {
	for name, isVersioned := range map[string]bool{"versioned": true, "unversioned": false} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(f bucketFixture) {
				heal, startSites := f.forceFailoverPast(func() {
					if f.putResource("superseded", "", "content"); isVersioned {
						f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
					}
				})
				f.putResource("deleted", "", "content")
				for _, key := range []string{"deleted", "superseded"} {
					f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: key}, http.StatusNoContent, "a DELETE")
				}
				heal()
				startSites()
				require.NoError(f.t, f.waitUntilDrained())
				time.Sleep(pastLease)
				epoch := require.Value(f.operator.Refresh(f.t.Context())).Epoch
				_, err := f.admin.RestoreObject(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "deleted", Epoch: epoch, NewKey: "restored"})
				if (err == nil) != isVersioned {
					f.t.Errorf("the restore of an object that the new primary deleted returned %v", err)
				}
				_, err = f.admin.RestoreObject(f.t.Context(), gateway.Restoration{Bucket: "simulation", Key: "superseded", Epoch: 1, NewKey: "restored-2"})
				require.NoError(f.t, err)
			})
		})
	}
}
