package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestoreFromBackupKeepsTheDrainReport(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		heal := f.failOverWithUnshippedUpload("key")
		nodes, backups := f.listMachines(topology.ClusterA), map[*machine]*vfs.MemFS{}
		for _, m := range nodes {
			backups[m] = m.disk.CrashClone(vfs.CrashCloneCfg{})
		}
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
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
		require.NoError(f.t, f.waitUntilReplicated())
		var violation error
		if count := require.Value(f.admin.GetDrainReport(f.t.Context(), 1, 1)).SupersededObjects; count != 0 {
			violation = fmt.Errorf("the report has %d superseded objects, expected 0", count)
		}
		knownbug.ExpectFailure(f.t, "recovery-08", violation)
	})
}
