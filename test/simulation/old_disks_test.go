package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestIsolatedStartNeitherHidesOldDisksNorRejectsTheCurrentOnes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		i := &injector{deployment: startDeployment(t, layout{nodeCount: 3, shardCount: 2, repairDelay: control.DefaultRepairDelay})}
		p := packTest{i.deployment, i.newDriver(func(history.Value) int { return 100 }), i.listMachines(topology.ClusterA)}
		// restartWithDisks keeps the disks if replacements is nil, and returns copies of the previous ones.
		restartWithDisks := func(replacements []*vfs.MemFS) (previous []*vfs.MemFS) {
			for _, m := range p.nodes {
				m.stop(0)
				previous = append(previous, m.disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			for index, m := range p.nodes {
				if replacements != nil {
					m.disk = replacements[index]
				}
				m.start()
			}
			time.Sleep(10 * time.Second)
			p.driver.CloseIdleConnections()
			return previous
		}
		p.expectSuccess(history.Put, 1, 2)
		old := restartWithDisks(nil)
		p.expectSuccess(history.Put, 3, 4, 5)
		time.Sleep(pastLease)

		heal := i.isolate(p.nodes)
		current := restartWithDisks(old)
		restartWithDisks(nil)
		for _, m := range p.nodes {
			m.stop(0)
		}
		heal()
		restartWithDisks(nil)
		if operation := p.driver.Execute(workload.Request{Kind: history.Put, Key: 3, Cluster: topology.ClusterA}); operation.IsAcknowledgedWrite() {
			t.Fatalf("the old disks accepted a write: %v", &operation)
		}
		i.waitForProblem(problem.DisksOutdated, true)
		restartWithDisks(current)
		i.waitForProblem(problem.DisksOutdated, false)
		p.expectSuccess(history.Get, 1, 2, 3, 4, 5)
		i.checkHistory(p.driver)
	})
}
