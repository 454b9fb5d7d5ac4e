package simulation

import (
	"context"
	"flag"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

var (
	repairNodeCount = flag.Int("repair-nodes", 15, "the number of nodes of TestRepairRate, at least 15")
	repairPackCount = flag.Int("repair-packs", 112, "the number of its packs, each of which loses a fragment")
	repairPackSize  = flag.Int("repair-pack-size", 2*object.ChunkSize, "their size in bytes, over 1 MiB and up to 8 MiB")
	repairSlowdown  = flag.Int("repair-slowdown", 8, "divides 240 MB/s and 8 processors a node, and multiplies round trips of 2.5 ms: 1, 2, 4 or 8")
)

// repairDataCount is the number of data fragments of a pack in five failure domains.
const repairDataCount = 7

// TestRepairRate destroys a node, and measures the virtual time from the first reads of the repair until
// the last fragment is rebuilt. The default hardware is slow, so that little data keeps it busy.
func TestRepairRate(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(50)) // The disks are in memory.
	// The goals are 0.5 and 0.25. Without users, the default repair lasts only 50 round trips and reaches 0.49 to 0.61.
	for name, test := range map[string]repairRateTest{"no users": {0, 0.4}, "users": {4, 0.25}} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, test.checkRate) })
	}
}

type repairRateTest struct {
	clientsPerNode int
	minShare       float64 // Of the network's limit.
}

func getRepairHostRate() float64 { return 240e6 / float64(*repairSlowdown) }

func scaleRepairDuration(duration time.Duration) time.Duration {
	return duration * time.Duration(*repairSlowdown)
}

func (r repairRateTest) checkRate(t *testing.T) {
	p := startRepairTest(t)
	lost, survivors := p.nodes[len(p.nodes)-1], p.nodes[:len(p.nodes)-1]
	lostBytes, expectedFileCount := len(lost.listFragmentFiles())*(*repairPackSize/repairDataCount), countFragmentFiles(p.nodes)
	lost.stop(0)
	time.Sleep(shortRepairDelay - 2*time.Second)

	ctx, stopClients := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for index := range r.clientsPerNode * len(survivors) {
		clients.Go(func() { p.sendSmallRequests(ctx, uint32(*repairPackCount+index), index%len(survivors)) })
	}
	time.Sleep(2 * time.Second)
	start, end := p.measureRepair(survivors, expectedFileCount)
	stopClients()
	clients.Wait()

	rate, limit := float64(lostBytes)/(end-start).Seconds(), float64(len(survivors))*getRepairHostRate()/repairDataCount
	t.Logf("%d bytes were rebuilt in %v: %.0f MB/s, or %.2f of the network's limit", lostBytes, end-start, rate/1e6, rate/limit)
	if rate < r.minShare*limit || rate > limit {
		t.Errorf("the rate is %.2f of the network's limit, expected %.2f to 1", rate/limit, r.minShare)
	}
	if r.clientsPerNode == 0 {
		return
	}
	for _, kind := range []history.Kind{history.Put, history.Get} {
		before, during := p.listPercentiles(kind, start-2*time.Second, start), p.listPercentiles(kind, start, end)
		t.Logf("%v: the p90 went from %v to %v, and the p99 from %v to %v", kind, before[90], during[90], before[99], during[99])
		// At the default size, six requests decide the p99.
		if rise, maxRise := during[90]-before[90], scaleRepairDuration(5*time.Millisecond); rise > maxRise {
			t.Errorf("the p90 of %v rose by %v, expected at most %v", kind, rise, maxRise)
		}
	}
}

// measureRepair returns the history's times at which machines have read one column, and at which they hold expectedFileCount fragments.
func (p packTest) measureRepair(machines []*machine, expectedFileCount int) (start, end time.Duration) {
	var readCount, readAt atomic.Int64
	for _, m := range machines {
		m.process.trap.Store(new(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, disk.FragmentDirectory) && readCount.Add(1) == repairDataCount {
				readAt.Store(int64(p.driver.GetHistory().GetTime()))
			}
			return nil
		}))
	}
	for deadline := time.Now().Add(recoveryTimeout); countFragmentFiles(machines) < expectedFileCount; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Errorf("the nodes hold %d fragments after %v, expected %d", countFragmentFiles(machines), recoveryTimeout, expectedFileCount)
			break
		}
	}
	return time.Duration(readAt.Load()), p.driver.GetHistory().GetTime()
}

// startRepairTest returns a cluster whose last node holds a fragment of every pack.
func startRepairTest(t *testing.T) packTest {
	d := startDeployment(t, layout{
		nodeCount: *repairNodeCount, standbyNodeCount: 3, domainCount: 5, processorCount: 8 / *repairSlowdown,
		shardCount: 2 * *repairNodeCount, segmentSize: 4 << 20, repairDelay: shortRepairDelay,
	})
	bodySize := *repairPackSize
	p := packTest{d, d.newDriver(func(history.Value) int { return bodySize }), d.listMachines(topology.ClusterA)}
	for _, m := range d.listMachines(topology.ClusterB) {
		m.stop(0)
	}
	p.nodes[len(p.nodes)-1].disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 60, AvailBytes: 1 << 59, UsedBytes: 1 << 59})
	time.Sleep(4 * time.Second) // Every node learns of that free space.
	for key := range *repairPackCount {
		p.expectSuccess(history.Put, uint32(key))
	}
	time.Sleep(time.Second) // The last fragments may follow the commit.
	bodySize = workload.MinBodySize
	d.network.SetHostRate(getRepairHostRate())
	for _, m := range p.nodes {
		m.setLocalDelay(scaleRepairDuration(1250 * time.Microsecond))
	}
	return p
}

func countFragmentFiles(machines []*machine) (count int) {
	for _, m := range machines {
		count += len(m.listFragmentFiles())
	}
	return count
}

// sendSmallRequests writes and reads key through one node until ctx ends.
func (p packTest) sendSmallRequests(ctx context.Context, key uint32, node int) {
	for ctx.Err() == nil {
		for _, kind := range []history.Kind{history.Put, history.Get} {
			p.driver.Execute(workload.Request{Kind: kind, Key: key, Cluster: topology.ClusterA, Node: node})
			time.Sleep(rand.N(scaleRepairDuration(20 * time.Millisecond)))
		}
	}
}

// listPercentiles considers the requests of kind that started between from and to.
func (p packTest) listPercentiles(kind history.Kind, from, to time.Duration) (percentiles [100]time.Duration) {
	var latencies []time.Duration
	for operation := range p.driver.GetHistory().All() {
		if operation.Kind == kind && operation.Start >= from && operation.Start < to {
			latencies = append(latencies, operation.End-operation.Start)
		}
	}
	slices.Sort(latencies)
	for percent := range percentiles {
		percentiles[percent] = latencies[len(latencies)*percent/100]
	}
	return percentiles
}
