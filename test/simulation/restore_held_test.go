package simulation

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The overwrites of the even keys drain, so only cluster b holds their previous content.
// The odd keys are overwritten after the failover, so cluster a holds that content too, and cluster b must keep its copies.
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
				require.NoError(t, d.waitForStatus(chaos.CheckDrained))
				failOver := func(site topology.Site) {
					require.Value(d.operator.Failover(newRecoveryContext(t), site))
					driver.CloseIdleConnections()
					require.NoError(t, d.waitForStatus(func(*admin.Status) error {
						if operation := driver.Execute(workload.Request{Kind: history.Put, Key: keyCount, Cluster: site}); !operation.IsAcknowledgedWrite() {
							return fmt.Errorf("%v, expected success", &operation)
						}
						return nil
					}))
				}
				heal := d.cutRoutes(isBetweenClusters)
				putKeys(a, 0, 2)
				failOver(b)
				putKeys(b, 1, 2)
				heal()
				require.NoError(t, d.waitForStatus(chaos.CheckDrained))
				d.waitForPacks(b, func(packs *admin.PackStatus) bool { return int(packs.LiveBytes) == (2*keyCount+1)*bodySize })
				if count := d.countHeldCopies(b); count != keyCount {
					t.Fatalf("cluster b has %d held copies, expected %d", count, keyCount)
				}
				revertDisks := d.backUpDisks(b)
				require.Value(d.operator.Switchover(newRecoveryContext(t), a))
				time.Sleep(2 * time.Minute) // Cluster a deletes the chunks of the replaced content.

				revertDisks()
				for _, m := range d.listMachines(b) {
					for _, path := range m.listFragmentFiles() {
						require.NoError(t, m.disk.Remove(path))
					}
				}
				d.startAndRestoreShards(b)
				driver.CloseIdleConnections()

				d.waitForPacks(b, func(packs *admin.PackStatus) bool { return packs.IsAtFullStrength && packs.UnreadablePacks == 0 })
				if count := d.countHeldCopies(b); count != keyCount/2 {
					t.Errorf("cluster b has %d held copies, expected the %d of the odd keys", count, keyCount/2)
				}
				d.checkHistory(driver)
			})
		})
	}
}
