package simulation

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestUnshippedPurgePreventsARestore(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		ctx, heal := f.t.Context(), f.cutRoutes(isBetweenClusters)
		f.putResource("alice/photo", "", "superseded")
		_, err := f.operator.Failover(ctx, topology.ClusterB)
		require.NoError(f.t, err)
		f.putResource("alice/photo", "", "current")
		heal()
		_, err = f.admin.Verify(ctx, admin.VerifyOptions{})
		require.NoError(f.t, err)
		status, err := f.admin.GetStatus(ctx)
		if require.NoError(f.t, err); len(status.UndrainedEpochs) > 0 {
			f.t.Errorf("epochs %v are undrained after Verify", status.UndrainedEpochs)
		}

		restoration := gateway.Restoration{Bucket: "simulation", Key: "alice/photo", Epoch: 1, NewKey: "restored", Overwrite: true}
		_, err = f.admin.RestoreObject(ctx, restoration)
		require.NoError(f.t, err)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "alice/", Query: "purge="}, http.StatusOK, "the purge")
		if _, err = f.admin.RestoreObject(ctx, restoration); err == nil || !strings.Contains(err.Error(), "retains no copy") {
			f.t.Errorf("the restore of a purged object returned %v, expected a refusal", err)
		}
	})
}
