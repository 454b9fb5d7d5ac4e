package simulation

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreFromBackupReportsNoAppliedUploadAsSuperseded(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		heal := f.failOverWithUnshippedUpload("key")
		nodes, backups := f.listMachines(topology.ClusterA), map[*machine]*vfs.MemFS{}
		for _, m := range nodes {
			backups[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		heal()
		require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{ShippingTimeout: recoveryTimeout})) // It waits for the backlog.
		f.putResource("key", "", "after the drain")
		time.Sleep(10 * time.Second)
		for _, m := range nodes {
			m.stop(0)
			m.disk = backups[m]
		}
		for _, m := range nodes {
			m.start()
		}
		require.Value(f.operator.RestoreShards(newRecoveryContext(f.t), topology.ClusterA, nil, false))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterA))
		require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{ShippingTimeout: recoveryTimeout}))
		if report := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 1)); report.SupersededObjects != 0 || len(report.SupersededKeys) > 0 || len(report.LostShards) != 1 {
			f.t.Errorf("the report is %+v, expected no superseded object and one lost shard", report)
		}
		if found := require.Value(f.admin.LookUpDrainedObject(f.t.Context(), 1, "simulation", "key")); !found.IsResultLost {
			f.t.Errorf("the lookup returned %+v, expected IsResultLost", found)
		}
	})
}
