package simulation

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestShutdownOfAWholeClusterFinishesTheUploadsOfEveryNode(t *testing.T) {
	checkClusterShutdown(t, 0, 0)
}

func TestStaggeredShutdownFinishesTheUploadsOfTheLastNode(t *testing.T) {
	checkClusterShutdown(t, 5, 450*time.Millisecond)
}

// checkClusterShutdown shuts down six nodes, signalInterval apart, during slow uploads through the one at nodeIndex.
func checkClusterShutdown(t *testing.T, nodeIndex int, signalInterval time.Duration) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 6, shardCount: 4, repairDelay: control.DefaultRepairDelay})
		driver := d.newSlowDriver(4*64<<10, 1500*time.Millisecond)
		var tasks sync.WaitGroup
		for key := range uint32(8) {
			tasks.Go(func() {
				if upload := driver.Execute(workload.Request{Kind: history.Put, Key: key, Cluster: topology.ClusterA, Node: nodeIndex}); !upload.IsAcknowledgedWrite() {
					t.Errorf("%v failed, expected an acknowledged write", &upload)
				}
			})
		}
		time.Sleep(time.Second)
		for _, m := range d.listMachines(topology.ClusterA) {
			tasks.Go(func() {
				if err := m.process.node.Shutdown(t.Context()); err != nil {
					t.Errorf("shut down %s: %v", m.id, err)
				}
			})
			time.Sleep(signalInterval)
		}
		tasks.Wait()
	})
}
