package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

// crashAndRestart cuts the power of machines at one moment, and returns when they serve again.
func (d *deployment) crashAndRestart(machines []*machine) {
	for _, m := range machines {
		m.process.crash(0)
	}
	for _, m := range machines {
		m.stop(0)
		m.start()
	}
	time.Sleep(pastLease)
}

// The cluster crashes at a sync of the log after its first pack is written: before the pack's commit, or while it is open.
func TestCompactFreesPackOfCrashedWriter(t *testing.T) {
	for name, logSyncLimit := range map[string]int64{"reserved": 0, "open": 3} {
		t.Run(name, func(t *testing.T) {
			runPackingTest(t, func(f packingFixture) {
				var hasFragment atomic.Bool
				var logSyncCount atomic.Int64
				nodes := f.listMachines(topology.ClusterA)
				for _, m := range nodes {
					m.process.trap.Store(new(func(operation errorfs.Op) error {
						if isFragmentSync(operation) {
							hasFragment.Store(true)
						} else if operation.Kind == errorfs.OpFileSyncData && hasFragment.Load() && logSyncCount.Add(1) > logSyncLimit {
							time.Sleep(time.Second)
						}
						return nil
					}))
				}
				f.writeKeys(history.Put, 0, packedKeyCount)
				for logSyncCount.Load() <= logSyncLimit {
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(100 * time.Millisecond)
				f.crashAndRestart(nodes)
				f.driver.CloseIdleConnections()
				f.writeKeys(history.Delete, 0, packedKeyCount)

				_, err := f.operator.Compact(f.t.Context())
				require.NoError(f.t, err)
				for _, m := range nodes {
					if paths := m.listFragmentFiles(); len(paths) > 0 {
						f.t.Errorf("node %s keeps the fragments %v", m.id, paths)
					}
				}
			})
		})
	}
}
