package simulation

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The even keys are overwritten before the failover, so cluster b lacks the content that the backups have.
// The odd keys are overwritten after it, so cluster b holds that content, and cluster a must keep its copies.
func TestRestoreAfterFailoverReleasesOnlyHeldCopiesWithoutBodies(t *testing.T) {
	const a, b, keyCount = topology.ClusterA, topology.ClusterB, 4
	for _, bodySize := range []int{64 << 10, object.ChunkSize + 1} {
		t.Run(fmt.Sprintf("size=%d", bodySize), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, segmentSize: 64 << 10, repairDelay: control.DefaultRepairDelay})
				driver := d.newDriver(func(history.Value) int { return bodySize })
				putKeys := func(site topology.Site, firstKey, step uint32) {
					for key := firstKey; key < keyCount; key += step {
						if operation := driver.Execute(workload.Request{Kind: history.Put, Key: key, Cluster: site}); !operation.IsAcknowledgedWrite() {
							t.Fatalf("%v, expected success", &operation)
						}
					}
				}
				putKeys(a, 0, 1)
				d.waitForPacks(a, func(packs *admin.PackStatus) bool { return int(packs.LiveBytes) == keyCount*bodySize })
				backups := map[*machine]*vfs.MemFS{}
				for _, m := range d.listMachines(a) {
					backups[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
				}
				putKeys(a, 0, 2)
				require.NoError(t, d.waitForStatus(chaos.CheckDrained))
				d.waitForPacks(b, func(packs *admin.PackStatus) bool { return int(packs.LiveBytes) == keyCount*bodySize })
				time.Sleep(2 * time.Minute) // Cluster b deletes the chunks of the replaced content.

				for _, m := range d.listMachines(a) {
					m.stop(0)
					m.disk = backups[m]
					for _, path := range m.listFragmentFiles() {
						require.NoError(t, m.disk.Remove(path))
					}
				}
				require.Value(d.operator.Failover(newRecoveryContext(t), b))
				driver.CloseIdleConnections()
				require.NoError(t, d.waitForStatus(func(*admin.Status) error {
					if operation := driver.Execute(workload.Request{Kind: history.Put, Key: keyCount, Cluster: b}); !operation.IsAcknowledgedWrite() {
						return fmt.Errorf("%v, expected success", &operation)
					}
					return nil
				}))
				putKeys(b, 1, 2)
				for _, m := range d.listMachines(a) {
					m.start()
				}
				time.Sleep(pastLease)
				require.Value(d.operator.RestoreShards(newRecoveryContext(t), a, nil, true))
				_, err := d.operator.WaitUntilRestored(newRecoveryContext(t), a)
				require.NoError(t, err)

				d.waitForPacks(a, func(packs *admin.PackStatus) bool { return packs.IsAtFullStrength && packs.UnreadablePacks == 0 })
				if count := d.countHeldCopies(a); count != keyCount/2 {
					t.Errorf("cluster a has %d held copies, expected the %d of the odd keys", count, keyCount/2)
				}
				d.checkHistory(driver)
			})
		})
	}
}
