package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// shipObjectAndWipeVoters ships the key "shipped", and then stops and wipes every machine except a2, which is no control voter.
func (f bucketFixture) shipObjectAndWipeVoters() {
	f.putResource("shipped", "", "content")
	time.Sleep(pastLease)
	require.NoError(f.t, f.waitUntilReplicated())
	require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(true)}))
	time.Sleep(pastLease)
	wipeMachines(slices.Concat(f.listMachines(topology.ClusterA)[:2], f.listMachines(topology.ClusterB), f.listMachines(topology.Witness)))
}

// checkShippedObjectAfterRecovery recovers the control group, and returns an error if the primary then answers 404 for the key "shipped".
func (f bucketFixture) checkShippedObjectAfterRecovery() error {
	f.startStoppedMachines()
	time.Sleep(pastLease)
	require.NoError(f.t, f.recoverControlGroup())
	time.Sleep(4 * pastLease)
	primary := f.findPrimary()
	if status := f.sendToFirstNode(primary, s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "shipped"}); status == http.StatusNotFound {
		return fmt.Errorf("a GET of a shipped object has status %d on the primary %s, expected %d or %d", status, primary, http.StatusOK, http.StatusServiceUnavailable)
	}
	return nil
}

func TestEmptyStandbyIsNotPromotedAfterTheLossOfAllWatermarks(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.shipObjectAndWipeVoters()
		require.NoError(f.t, f.checkShippedObjectAfterRecovery())
		f.waitForProblem(problem.DisksOutdated, true)
		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{AutomaticFailover: new(false)}))
		for _, site := range topology.Clusters {
			require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), site, nil, true))
		}
		for _, site := range topology.Clusters {
			require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), site))
		}
		require.NoError(f.t, f.waitUntilDrained())
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterB))
		f.requireObjectStatus("shipped", http.StatusOK, "the object on the restored standby")
	})
}

func TestOldStandbyIsNotPromotedAfterTheLossOfAllWatermarks(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		time.Sleep(pastLease)
		backups := f.copyDisks(topology.ClusterB)
		f.shipObjectAndWipeVoters()
		for m, disk := range backups {
			m.disk = disk
		}
		knownbug.ExpectFailure(f.t, "admin5-03-backup", f.checkShippedObjectAfterRecovery())
	})
}
