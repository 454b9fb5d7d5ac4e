package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// A witness that has kept running vouches for a primary that restarts against the operator's statement.
// That primary's writes still drain, and the report names those that the forced cluster has superseded.
func TestWritesOfAPrimaryThatRestartsBesideARunningWitnessDrainOrAreReported(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{RepairDelay: new(shortRepairDelay)}))
		time.Sleep(time.Second)
		heal := f.cutRoutes(crossesClusterB)
		time.Sleep(20 * time.Second) // The votes leave cluster b.
		f.stopSites(topology.ClusterA)
		f.forceFailover(topology.ClusterB)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "contested"}, http.StatusOK, "a PUT")
		f.startStoppedMachines()
		time.Sleep(pastLease)
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "contested"}, http.StatusNoContent, "a DELETE")
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Key: "uncontested"}, http.StatusOK, "a PUT")
		heal()
		time.Sleep(pastLease)
		require.NoError(f.t, f.checkStatusAfterDrain("uncontested", http.StatusOK))
		if keys := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 10)).SupersededKeys; len(keys) != 1 || keys[0].Key != "contested" {
			f.t.Errorf("the superseded keys are %+v, expected the deleted one", keys)
		}
	})
}
