package packstore

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
)

var repairNodeCount = flag.Int("repair-nodes", 0, "run TestRepairRate with this many nodes, at least 15")

// repairModel is the hardware of a simulated cluster, whose processors take no time.
type repairModel struct {
	bytesPerSecond float64 // Of each direction of a node's interface.
	roundTrip      time.Duration
	hasUsers       bool
}

// TestRepairRate measures in virtual time how fast a cluster rebuilds the fragments of a node, and how that delays a small request.
func TestRepairRate(t *testing.T) {
	if *repairNodeCount == 0 {
		t.Skip("it needs -repair-nodes")
	}
	for _, model := range []repairModel{
		{240e6, 2500 * time.Microsecond, false},
		{240e6, 2500 * time.Microsecond, true},
		{1250e6, 200 * time.Microsecond, true},
	} {
		t.Run(fmt.Sprintf("%.0fMBps,trip=%v,users=%t", model.bytesPerSecond/1e6, model.roundTrip, model.hasUsers), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, model.measureRepair)
		})
	}
}

func (m repairModel) measureRepair(t *testing.T) {
	const packsPerNode, concurrentRepairsPerNode, roundCount, cellSize = 8, 24, 3, 4 * disk.PieceSize
	c, data := startCluster(t, *repairNodeCount, 5), newData(7*cellSize)
	lost, survivors := c.nodes[len(c.nodes)-1], c.nodes[:len(c.nodes)-1]
	lost.fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 60, AvailBytes: 1 << 60}) // It gets a fragment of every pack.
	waitForReports()
	layouts := make([]*pack.Layout, packsPerNode*len(survivors))
	for index := range layouts {
		layouts[index] = c.writePack(data, pack.FullStrength)
	}
	lost.stop()
	c.members.RepairDelay = 0
	c.network.SetHostRate(m.bytesPerSecond)
	for _, from := range survivors {
		from.SetMembers(c.members)
		for _, to := range survivors {
			c.network.SetDelay(from.id, to.id, m.roundTrip/2)
		}
	}
	waitForReports()

	// Each pack stands for many, so it is repaired again and again. The first round is not measured.
	var repairs sync.WaitGroup
	defer repairs.Wait()
	ctx, cancel := context.WithCancel(scheduler.WithClass(t.Context(), scheduler.ClassRepair))
	defer cancel()
	var repairCount atomic.Int64
	roundSize := concurrentRepairsPerNode * int64(len(survivors))
	for _, leader := range slices.Repeat(survivors, concurrentRepairsPerNode) {
		repairs.Go(func() {
			for ctx.Err() == nil {
				layout := layouts[rand.IntN(len(layouts))]
				plan, _ := leader.GetView().PlanRepair(layout)
				if repaired, err := leader.Repair(ctx, layout, plan, rand.Uint64()); err == nil {
					leader.DeleteReplaced(&repaired, layout)
					repairCount.Add(1)
				} else if ctx.Err() == nil {
					t.Error(err)
					cancel()
				}
			}
		})
	}
	sendRequestsUntil := func(count int64) (latencies []time.Duration) {
		for repairCount.Load() < count {
			if m.hasUsers {
				for _, n := range survivors {
					n.options.Scheduler.ObserveUserRequest()
				}
			}
			sentAt, pair := time.Now(), rand.Perm(len(survivors))
			if _, err := survivors[pair[0]].fetchReport(ctx, survivors[pair[1]].id); err != nil {
				t.Fatal(err)
			}
			latencies = append(latencies, time.Since(sentAt))
		}
		return slices.Sorted(slices.Values(latencies))
	}
	sendRequestsUntil(roundSize)
	start, startCount := time.Now(), repairCount.Load()
	latencies := sendRequestsUntil(roundCount * roundSize)
	rate := float64((repairCount.Load()-startCount)*cellSize) / time.Since(start).Seconds()
	t.Logf("rebuilt %.0f MB/s, %.2f times what one node can receive; the round trips of %d requests have p50 %v and p99 %v",
		rate/1e6, rate/m.bytesPerSecond, len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}
