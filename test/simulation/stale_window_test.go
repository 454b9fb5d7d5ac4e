package simulation

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The shard's leader in one cluster hands over and stops just after requests have begun to pull.
func TestNoReadIsStaleAfterTheFirstPull(t *testing.T) {
	t.Parallel()
	for _, site := range topology.Clusters {
		t.Run(site.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				shape := layout{nodeCount: 3, shardCount: 1, linkDelay: 50 * time.Millisecond, repairDelay: control.DefaultRepairDelay}
				i := &injector{deployment: startDeployment(t, shape), shape: shape, random: rand.New(rand.NewPCG(1, 2))}
				driver := i.newDriver(func(history.Value) int { return pulledBodySize })
				primary := i.startDrain(driver).GetPeer()
				var reads sync.WaitGroup
				var hasPulled atomic.Bool
				var firstPullEnd time.Duration
				operations := make([]history.Operation, 4*pulledKeyCount)
				for index := range operations {
					time.Sleep(10 * time.Millisecond)
					reads.Go(func() {
						operations[index] = driver.Execute(workload.Request{Kind: history.Get, Key: uint32(index % pulledKeyCount), Cluster: primary, Node: 2})
						if operations[index].Pull == history.PullMerged && !hasPulled.Swap(true) {
							firstPullEnd = operations[index].End
							leader := i.listMachines(site)[0]
							require.NoError(t, leader.process.node.Shutdown(t.Context()))
							leader.stop(100)
						}
					})
				}
				if reads.Wait(); firstPullEnd == 0 {
					t.Fatal("no request has pulled")
				}
				for _, operation := range operations {
					if operation.Start >= firstPullEnd && operation.Outcome != history.Succeeded {
						t.Errorf("a read after the first pull is stale or has failed: %v", &operation)
					}
				}
			})
		})
	}
}
