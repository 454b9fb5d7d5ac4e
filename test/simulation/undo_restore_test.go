package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/topology"
)

// backUpDisks returns a function that stops the machines of site, and reverts their disks to the current state.
func (d *deployment) backUpDisks(site topology.Site) (revertDisks func()) {
	backups := map[*machine]*vfs.MemFS{}
	for _, m := range d.listMachines(site) {
		backups[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
	}
	return func() {
		for m, backup := range backups {
			m.stop(0)
			m.disk = backup
		}
	}
}

// startAndRestoreShards starts the stopped machines of site, and restores its shards with a write-off.
func (d *deployment) startAndRestoreShards(site topology.Site) {
	for _, m := range d.listMachines(site) {
		m.start()
	}
	time.Sleep(pastLease)
	require.Value(d.operator.RestoreShards(newRecoveryContext(d.t), site, nil, true))
	require.Value(d.operator.WaitUntilRestored(newRecoveryContext(d.t), site))
}

// Only "control" loses content from before the failover during the hold period.
func TestUndoAfterShardRestoreIgnoresContentRemovedBeforeTheFailover(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	for name, restored := range map[string]topology.Site{"no restore": 0, "old primary": a, "new primary": b} {
		t.Run(name, func(t *testing.T) {
			runVersionTest(t, func(f versionFixture) {
				for _, key := range []string{"control", "deleted", "recent", "recreated", "replaced", "unshipped"} {
					f.putResource(key, "", "outdated")
				}
				require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
				time.Sleep(time.Minute)
				revertDisks := map[topology.Site]func(){a: f.backUpDisks(a), b: f.backUpDisks(b)}
				f.deleteVersion(a, "deleted", "")
				f.deleteVersion(a, "recreated", "")
				f.putResource("replaced", "", "current")
				time.Sleep(5 * time.Minute)
				f.deleteVersion(a, "recent", "")
				require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))

				heal := f.cutRoutes(isBetweenClusters)
				expectedKeys := []string{"control"}
				if restored != a {
					f.deleteVersion(a, "unshipped", "")
					expectedKeys = append(expectedKeys, "unshipped")
				}
				require.Value(f.operator.Failover(newRecoveryContext(f.t), b))
				removeContent := func() {
					f.deleteVersion(f.findPrimary(), "control", "")
					f.putResource("recreated", "", "temporary")
					f.deleteVersion(f.findPrimary(), "recreated", "")
				}
				if restored != b {
					removeContent()
				}
				if restored != 0 {
					revertDisks[restored]()
				}
				heal()
				if restored != 0 {
					f.startAndRestoreShards(restored)
				}
				require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
				if restored == b {
					removeContent()
					require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
				}

				request := gateway.Restoration{Bucket: "simulation", Key: "replaced", NewKey: "copy", Epoch: 1}
				if _, err := f.admin.RestoreHeldCopy(f.t.Context(), request); err == nil {
					f.t.Errorf("key %q has a held copy, expected none", request.Key)
				}
				f.requireUndo(firstEpochUndo, expectedKeys...)
			})
		})
	}
}
