package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The bodies are too large for the offer pipeline, and together take many round trips to drain.
const pulledKeyCount, pulledBodySize = 150, 16 << 10

// startPullingClients mostly reads the keys on both clusters, and counts the requests that pulled.
func startPullingClients(driver *workload.Driver, seeds *rand.Rand, pulledCount *atomic.Int64) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for index := range clientsPerCluster {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		clients.Go(func() {
			for ctx.Err() == nil {
				request := workload.Request{Kind: history.Get, Key: random.Uint32N(pulledKeyCount), Cluster: topology.Clusters[index%2], Node: index / 2}
				if random.IntN(4) == 0 {
					request.Kind = workload.DrawKind(random)
				}
				if driver.Execute(request).Pull == history.PullMerged {
					pulledCount.Add(1)
				}
				time.Sleep(drawDuration(random, 0, 200*time.Millisecond))
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// startDrain crashes the primary with an unshipped upload of every key, fails over and restarts it.
func (i *injector) startDrain(driver *workload.Driver) (oldPrimary topology.Site) {
	require.NoError(i.t, i.waitUntilServing(driver))
	oldPrimary = i.findPrimary()
	defer i.cutRoutes(func(r route) bool { return r.from.GetSite() == oldPrimary && r.to.GetSite() == oldPrimary.GetPeer() })()
	var uploads sync.WaitGroup
	for key := range uint32(pulledKeyCount) {
		uploads.Go(func() { driver.Execute(workload.Request{Kind: history.PutWithMetadata, Key: key, Cluster: oldPrimary}) })
	}
	uploads.Wait()
	for _, m := range i.listMachines(oldPrimary) {
		m.stop(i.drawKeptPercent())
		defer m.start()
	}
	ctx, cancel := context.WithTimeout(i.t.Context(), recoveryTimeout)
	defer cancel()
	_, err := i.operator.Failover(ctx, oldPrimary.GetPeer())
	require.NoError(i.t, err)
	return oldPrimary
}

// Each drain is interrupted just after requests have begun to pull.
func TestSeededPullsNeverRegress(t *testing.T) {
	runSeeds(t, max(1, *seedCount/6), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.linkDelay, shape.hasAutomaticFailover = drawDuration(random, 60*time.Millisecond, 100*time.Millisecond), false
		shape.repairDelay = control.DefaultRepairDelay // A cluster that has taken over the other's votes cannot be failed away from.
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		driver := i.newDriver(func(history.Value) int { return pulledBodySize })
		var pulledCount atomic.Int64
		stopClients := startPullingClients(driver, random, &pulledCount)
		defer stopClients()
		for _, interruptDrain := range []func(oldPrimary topology.Site){
			func(oldPrimary topology.Site) { // Only the new primary's disks still have the pulled objects.
				defer i.isolate(i.listMachines(oldPrimary))()
				i.restart(i.listMachines(oldPrimary))
				i.restart(i.listMachines(oldPrimary.GetPeer()))
				time.Sleep(pastLease)
			},
			func(oldPrimary topology.Site) {
				defer i.cutRoutes(func(r route) bool { return r.from.GetSite() == oldPrimary && r.to.GetSite() == oldPrimary.GetPeer() })()
				i.failOver()
			},
		} {
			oldPrimary, expectedCount := i.startDrain(driver), pulledCount.Load()+1+random.Int64N(8)
			for deadline := time.Now().Add(2 * pastLease); pulledCount.Load() < expectedCount && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
			interruptDrain(oldPrimary)
		}
		time.Sleep(pastLease)
		stopClients()
		if report := i.checkHistory(driver); pulledCount.Load() == 0 {
			t.Error("no request has pulled")
		} else {
			t.Logf("%d of %d requests pulled", report.PulledCount, report.OperationCount)
		}
	})
}
