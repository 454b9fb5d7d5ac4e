package simulation

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoredShardDatesContentAfterItsDeletedPredecessor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const clockOffset = 2 * time.Minute
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		f.setSiteClock(topology.ClusterA, clockOffset)
		firstDate := f.putDatedObject("key")
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "key"}, http.StatusNoContent, "a DELETE")
		time.Sleep(2 * pastLease) // Cluster a collects the tombstone.

		wipeMachines(f.listMachines(topology.ClusterB))
		f.startStoppedMachines()
		require.Value(f.operator.RestoreShards(newRecoveryContext(t), topology.ClusterB, nil, false))
		require.NoError(t, f.waitForCopy(recoveryTimeout))
		require.Value(f.operator.Switchover(newRecoveryContext(t), topology.ClusterB))

		if secondDate := f.putDatedObject("key"); !secondDate.After(firstDate) {
			t.Errorf("the second content has Last-Modified %v, expected a later one than %v of the first", secondDate, firstDate)
		}
	})
}
