package simulation

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRollbackDirectlyAfterTheFailureOfAPeerLosesNoWrite(t *testing.T) {
	for _, scenario := range []struct {
		laggingIndex     int  // Node 0 leads the control group, and node 2 follows.
		restartsAllNodes bool // Only the control group's log then has the exclusion.
	}{{0, false}, {2, false}, {2, true}} {
		t.Run(fmt.Sprint(scenario), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				p := packTest{d, d.newDriver(func(history.Value) int { return 100 }), d.listMachines(topology.ClusterA)}
				lagging, rolledBack, holder := p.nodes[scenario.laggingIndex], p.nodes[1], p.nodes[2-scenario.laggingIndex]
				p.expectSuccess(history.Put, 1)
				time.Sleep(pastLease)
				snapshot := rolledBack.disk.CrashClone(vfs.CrashCloneCfg{})
				lagging.stop(0)
				p.driver.CloseIdleConnections()
				if operation := p.driver.Execute(workload.Request{Kind: history.Put, Key: 2, Cluster: topology.ClusterA, Node: 1}); !operation.IsAcknowledgedWrite() {
					t.Fatalf("the write without %s failed: %v", lagging.id, &operation)
				}
				holder.stop(0)
				rolledBack.stop(0)
				rolledBack.disk = snapshot
				if scenario.restartsAllNodes {
					time.Sleep(pastLease)
					for _, m := range slices.Concat(d.listMachines(topology.ClusterB), d.listMachines(topology.Witness)) {
						m.stop(0)
						m.start()
					}
				}
				lagging.start()
				rolledBack.start()
				time.Sleep(10 * time.Second)
				p.driver.CloseIdleConnections()
				p.driver.Execute(workload.Request{Kind: history.Get, Key: 2, Cluster: topology.ClusterA, Node: 1})
				holder.start()
				time.Sleep(10 * time.Second)
				p.expectSuccess(history.Get, 1, 2)
				d.checkHistory(p.driver)
			})
		})
	}
}
