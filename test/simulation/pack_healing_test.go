package simulation

import (
	"strings"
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

func TestHealingDropsLostPacksThatNoObjectNeeds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		p := packTest{d, d.newDriver(func(history.Value) int { return object.ChunkSize + 1 }), d.listMachines(topology.ClusterA)}
		heal := d.cutRoutes(isBetweenClusters)
		p.expectSuccess(history.Put, 1, 1) // Cluster b never gets the first content.
		heal()
		time.Sleep(10 * time.Second)
		p.requireHealingAfterLossOfPackDisks()
	})
}

func TestHealingDropsLostPackThatItsWriterLeftOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		p := packTest{d, d.newDriver(func(history.Value) int { return packedBodySize }), d.listMachines(topology.ClusterA)}
		p.expectSuccess(history.Put, 1)
		for _, m := range p.nodes { // Each node syncs the commit of the pack, but not the relocation that follows.
			var hasFragment atomic.Bool
			var logWriteCount atomic.Int32
			process := m.process
			process.trap.Store(new(func(operation errorfs.Op) error {
				isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
				if isFragmentSync(operation) {
					hasFragment.Store(true)
				} else if isWrite && hasFragment.Load() && strings.Contains(operation.Path, "/log/") && logWriteCount.Add(1) == 2 {
					process.crash(0)
				}
				return nil
			}))
		}
		time.Sleep(30 * time.Second)
		for _, m := range p.nodes {
			m.stop(0)
			m.start()
		}
		time.Sleep(10 * time.Second)
		p.driver.CloseIdleConnections()
		p.requireHealingAfterLossOfPackDisks()
	})
}

func (p packTest) requireHealingAfterLossOfPackDisks() {
	for _, m := range p.nodes {
		require.NoError(p.t, m.replacePackDisk(m.listPackDirectories()[0]))
	}
	time.Sleep(30 * time.Second) // Less than an unreferenced blob or an open pack takes to expire.
	status, err := p.admin.GetStatus(p.t.Context())
	require.NoError(p.t, err)
	if packs := status.Clusters[topology.ClusterA].Packs; !packs.IsAtFullStrength {
		p.t.Errorf("the packs of cluster a are %+v, expected full strength", packs)
	}
	p.cutRoutes(isBetweenClusters)
	p.expectSuccess(history.Get, 1)
}
