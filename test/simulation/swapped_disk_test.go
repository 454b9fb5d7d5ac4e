package simulation

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each disk in turn loses the fragments since a backup, and keeps its stamp. The standby lacks those objects.
func TestFullStrengthWaitsForTheInventoryOfAnOlderDiskCopy(t *testing.T) {
	runPackTest(t, layout{nodeCount: 3, diskCount: 1}, func(t *testing.T, p packTest) {
		time.Sleep(pastLease) // The disks take their first inventory.
		p.cutRoutes(isBetweenClusters)
		p.expectSuccess(history.Put, 1, 2)
		p.waitForFullStrength()
		for _, m := range p.listMachines(topology.ClusterA) {
			paths := m.listFragmentFiles()
			for _, path := range paths {
				m.removeDurably(path)
			}
			require.Value(p.operator.AddDisk(newRecoveryContext(t), m.id, m.listPackDirectories()[0]))
			p.waitForFullStrength()
			if count := len(m.listFragmentFiles()); count != len(paths) || count == 0 {
				t.Fatalf("node %s has %d fragment files at full strength, expected %d", m.id, count, len(paths))
			}
		}
	})
}
