package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// The keys below correctedKeyCount have shipped before the outage, and the others are new.
const correctedKeyCount, mixedBacklogLength = 200, 700

// writeKeys sends one request of a kind from kinds for each key in [from, to).
func (i *injector) writeKeys(driver *workload.Driver, cluster topology.Site, from, to int, kinds ...history.Kind) {
	require.NoError(i.t, workload.RunClosedLoop(i.t.Context(), 32, workload.EnumerateKeys(uint32(from), to-from), func(request workload.Request) error {
		request.Kind, request.Cluster = kinds[int(request.Key)%len(kinds)], cluster
		if operation := driver.Execute(request); !operation.IsAcknowledgedWrite() {
			i.t.Errorf("a write has failed: %v", &operation)
		}
		return nil
	}))
}

// startMixedDrain crashes the primary with a backlog of new keys and corrections, fails over and restarts it.
func (i *injector) startMixedDrain(driver *workload.Driver) (oldPrimary topology.Site) {
	require.NoError(i.t, i.waitUntilServing(driver))
	oldPrimary = i.findPrimary()
	i.writeKeys(driver, oldPrimary, 0, correctedKeyCount, history.PutWithMetadata)
	require.NoError(i.t, i.waitForStatus(chaos.CheckDrained))
	defer i.cutRoutes(func(r route) bool { return r.from.GetSite() == oldPrimary && r.to.GetSite() == oldPrimary.GetPeer() })()
	const middle = (correctedKeyCount + mixedBacklogLength) / 2
	i.writeKeys(driver, oldPrimary, correctedKeyCount, middle, history.Put)
	i.writeKeys(driver, oldPrimary, 0, correctedKeyCount, history.Delete, history.PutACL, history.Put, history.PutTags, history.Put)
	i.writeKeys(driver, oldPrimary, middle, mixedBacklogLength, history.Put)
	for _, m := range i.listMachines(oldPrimary) {
		m.stop(i.drawKeptPercent())
		defer m.start()
	}
	ctx, cancel := context.WithTimeout(i.t.Context(), recoveryTimeout)
	defer cancel()
	require.Value(i.operator.Failover(ctx, oldPrimary.GetPeer()))
	i.writeKeys(driver, oldPrimary.GetPeer(), correctedKeyCount-30, correctedKeyCount+30, history.Delete, history.Put)
	return oldPrimary
}

// waitForBacklogBelow returns the backlog of cluster once it is known and below limit.
func (d *deployment) waitForBacklogBelow(cluster topology.Site, limit int64) int64 {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if status, err := d.admin.GetStatus(d.t.Context()); err == nil && status.Clusters[cluster].BacklogObjects != nil && *status.Clusters[cluster].BacklogObjects < limit {
			return *status.Clusters[cluster].BacklogObjects
		}
	}
	d.t.Fatalf("the backlog of %v is not below %d objects after %v", cluster, limit, recoveryTimeout)
	return 0
}

// isolatePreferredLeader cuts off the first node of cluster until its only shard has had time to elect another leader.
func (i *injector) isolatePreferredLeader(cluster topology.Site) {
	defer i.isolate(i.listMachines(cluster)[:1])()
	time.Sleep(drawDuration(i.random, time.Second, 2*time.Second))
}

// Each fault strikes when a further part of the backlog has been acknowledged, the first of them out of order.
func TestSeededDrainsSkipNoEntryBetweenPasses(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.linkDelay, shape.hasAutomaticFailover = drawDuration(random, 60*time.Millisecond, 100*time.Millisecond), false
		shape.repairDelay, shape.nodeCount, shape.shardCount = control.DefaultRepairDelay, 3, 1
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		// A third of the bodies are too large for their first offer.
		driver := i.newDriver(func(write history.Value) int { return []int{100, 8 << 10, 9 << 10}[write%3] })
		oldPrimary := i.startMixedDrain(driver)
		faults := []func(){
			func() { i.restart(i.listMachines(oldPrimary)) },
			func() { i.restart(i.listMachines(oldPrimary.GetPeer())) },
			func() { i.isolatePreferredLeader(oldPrimary) },
			func() { i.isolatePreferredLeader(oldPrimary.GetPeer()) },
		}
		limit := int64(mixedBacklogLength - correctedKeyCount/4)
		for round, index := range random.Perm(len(faults)) {
			backlog := i.waitForBacklogBelow(oldPrimary, limit)
			if round == 0 && backlog < mixedBacklogLength-correctedKeyCount {
				t.Errorf("the backlog is %d objects at the first fault, expected all new keys to remain", backlog)
			}
			t.Logf("fault %d at a backlog of %d objects", index, backlog)
			faults[index]()
			limit = max(1, backlog)
		}
		i.checkHistory(driver)

		listedCount := 0
		require.Value(i.admin.ListDrainedKeys(t.Context(), admin.DrainQuery{Epoch: 1}, func(admin.DrainedKey) error {
			listedCount++
			return nil
		}))
		if listedCount != mixedBacklogLength {
			t.Errorf("the drain log has %d keys, expected %d", listedCount, mixedBacklogLength)
		}
	})
}
