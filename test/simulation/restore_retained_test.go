package simulation

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreWithWriteOffLeavesNoUnreadablePackOfRetainedCopies(t *testing.T) {
	const a, b, bodySize = topology.ClusterA, topology.ClusterB, 64 << 10
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay})
		driver := d.newDriver(func(history.Value) int { return bodySize })
		putKey := func(site topology.Site) {
			require.NoError(t, d.waitForStatus(func(*admin.Status) error {
				if operation := driver.Execute(workload.Request{Kind: history.Put, Cluster: site}); !operation.IsAcknowledgedWrite() {
					return fmt.Errorf("%v, expected success", &operation)
				}
				return nil
			}))
		}
		heal := d.cutRoutes(isBetweenClusters)
		putKey(a)
		require.Value(d.operator.Failover(newRecoveryContext(t), b))
		putKey(b)
		heal()
		require.NoError(t, d.waitForStatus(chaos.CheckDrained))
		d.waitForPacks(a, func(packs *admin.PackStatus) bool { return packs.LiveBytes == 2*bodySize })

		revertDisks := d.backUpDisks(a)
		putKey(b)
		time.Sleep(pastLease)
		revertDisks()
		for _, m := range d.listMachines(a) {
			for _, path := range m.listFragmentFiles() {
				require.NoError(t, m.disk.Remove(path))
			}
		}
		d.startAndRestoreShards(a)
		driver.CloseIdleConnections()
		time.Sleep(recoveryTimeout)
		violation := d.waitForStatus(chaos.CheckReplicated)

		// The expiry of the copy ends the problem, and no object is affected.
		require.Value(d.operator.Submit(t.Context(), control.ChangeSettings{Retention: new(time.Second)}))
		require.NoError(t, d.waitForStatus(chaos.CheckReplicated))
		d.checkHistory(driver)
		knownbug.ExpectFailure(t, "promises-01", violation)
	})
}
