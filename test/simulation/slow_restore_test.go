package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreWaitsWhileSlowSurvivorStartsItsShards(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 16, repairDelay: control.DefaultRepairDelay})
		time.Sleep(pastLease)
		nodes := d.listMachines(topology.ClusterB)
		nodes[0].process.trap.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				time.Sleep(300 * time.Millisecond)
			}
			return nil
		}))
		for _, m := range nodes[1:] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
		}
		for _, m := range nodes[1:] {
			m.start()
		}
		_, err := d.operator.RestoreShards(newRecoveryContext(t), topology.ClusterB, nil, false)
		require.NoError(t, err)
		defer time.AfterFunc(15*time.Second, func() { nodes[0].process.trap.Store(nil) }).Stop()
		_, err = d.operator.WaitUntilRestored(newRecoveryContext(t), topology.ClusterB)
		require.NoError(t, err)
	})
}
