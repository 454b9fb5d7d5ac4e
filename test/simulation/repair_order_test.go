package simulation

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestPackWithFewestSpareFragmentsIsRepairedFirst(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const olderPackCount, concurrentRepairCount = 96, 24
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, segmentSize: 4 << 20, repairDelay: control.DefaultRepairDelay})
		p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(topology.ClusterA)}
		d.cutRoutes(isBetweenClusters)
		for key := range uint32(olderPackCount) {
			p.expectSuccess(history.Put, key)
		}
		partial, emptied := p.nodes[1], p.nodes[2]
		p.waitForFragmentCount(partial, olderPackCount)
		keptPaths := partial.listFragmentFiles()
		p.expectSuccess(history.Put, olderPackCount)
		require.NoError(t, p.waitUntilReplicated())

		// The newest pack loses two of its three fragments, and every other pack one.
		var repairCount, criticalIndex atomic.Int64
		for _, m := range p.nodes[1:] {
			m.stop(0)
			for _, path := range m.listFragmentFiles() {
				if !slices.Contains(keptPaths, path) {
					require.NoError(t, m.disk.Remove(path))
				}
			}
		}
		for _, m := range p.nodes[1:] {
			m.start()
			m.process.trap.Store(new(func(operation errorfs.Op) error {
				if !isFragmentSync(operation) {
					return nil
				}
				if m == emptied {
					repairCount.Add(1)
				} else {
					criticalIndex.Store(repairCount.Load())
				}
				time.Sleep(500 * time.Millisecond)
				return nil
			}))
		}
		p.waitForFragmentCount(partial, olderPackCount+1)
		p.waitForFragmentCount(emptied, olderPackCount+1)
		if index := criticalIndex.Load(); index > 2*concurrentRepairCount {
			t.Errorf("the pack without a spare fragment was repaired after %d others, expected at most %d", index, 2*concurrentRepairCount)
		}
	})
}
