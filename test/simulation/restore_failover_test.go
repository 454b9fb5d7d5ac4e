package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreOutlastsFailoverThatBeginsDuringItsLastInventory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const lastInventoryTime, inventoryDelay = 9700 * time.Millisecond, 700 * time.Millisecond
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay, linkDelay: time.Millisecond})
		machines := d.listMachines(topology.ClusterA)
		for _, m := range machines[:2] {
			m.stop(0)
			m.disk = vfs.NewCrashableMem()
		}
		for _, m := range machines[:2] {
			m.start()
		}
		time.Sleep(pastLease) // The control group elects a leader.
		failedOver := make(chan error, 1)
		time.AfterFunc(lastInventoryTime, func() {
			d.network.SetDelay(machines[2].id, transport.Operator, inventoryDelay)
			time.Sleep(inventoryDelay / 2)
			_, err := d.operator.Submit(t.Context(), control.BeginEpoch{Cluster: topology.ClusterB, Reason: control.ReasonFailover, ExpectedEpoch: 1})
			d.network.SetDelay(machines[2].id, transport.Operator, 0)
			failedOver <- err
		})
		restored, err := d.operator.RestoreShards(newRecoveryContext(t), topology.ClusterA, nil, true)
		if err != nil || len(restored) != 1 {
			t.Errorf("RestoreShards returned %v and error %v, expected one shard", restored, err)
		}
		require.NoError(t, <-failedOver)
		_, err = d.operator.WaitUntilRestored(newRecoveryContext(t), topology.ClusterA)
		require.NoError(t, err)
	})
}
