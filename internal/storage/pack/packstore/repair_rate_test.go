package packstore

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/pack"
)

var measuresRepairRate = flag.Bool("repair-rate", false, "run TestRepairRate, which takes minutes and several GB of memory")

// repairModel is the hardware of a simulated cluster, whose processors take no time.
type repairModel struct {
	bytesPerSecond       float64 // Of each direction of a node's interface.
	roundTrip, diskDelay time.Duration
	hasUsers             bool
}

// TestRepairRate measures in virtual time how fast 39 nodes rebuild the fragments of a 40th, and how that delays a small request.
func TestRepairRate(t *testing.T) {
	if !*measuresRepairRate {
		t.Skip("it needs -repair-rate")
	}
	for _, model := range []repairModel{
		{240e6, 2500 * time.Microsecond, 0, false},
		{240e6, 2500 * time.Microsecond, 0, true},
		{240e6, 2500 * time.Microsecond, 5 * time.Millisecond, true},
		{1250e6, 200 * time.Microsecond, 0, true},
	} {
		t.Run(fmt.Sprintf("%.0fMBps,trip=%v,disk=%v,users=%t", model.bytesPerSecond/1e6, model.roundTrip, model.diskDelay, model.hasUsers), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, model.measureRepair)
		})
	}
}

func (m repairModel) measureRepair(t *testing.T) {
	const nodeCount, packSize, packCount, repairsPerNode = 40, 7 << 20, 48, 24
	c, data := startCluster(t, nodeCount, 5), newData(packSize)
	lost, survivors := c.nodes[nodeCount-1], c.nodes[:nodeCount-1]
	var layouts []*pack.Layout
	for len(layouts) < packCount {
		if layout := c.writePack(data, pack.FullStrength); slices.ContainsFunc(layout.Fragments, func(f pack.Fragment) bool { return f.Disk.GetNode() == lost.id }) {
			layouts = append(layouts, layout)
		} else {
			c.nodes[0].Delete(layout)
		}
	}
	lost.stop()
	c.members.RepairDelay = 0
	c.network.SetHostRate(m.bytesPerSecond)
	for _, from := range survivors {
		from.SetMembers(c.members)
		from.delay.Store(int64(m.diskDelay))
		for _, to := range survivors {
			c.network.SetDelay(from.id, to.id, m.roundTrip/2)
		}
	}
	waitForReports()

	// Each pack stands for many, so it is repaired again and again.
	var rebuiltBytes, runningCount atomic.Int64
	var repairs sync.WaitGroup
	start := time.Now()
	for number := range repairsPerNode * len(survivors) {
		runningCount.Add(1)
		repairs.Go(func() {
			defer runningCount.Add(-1)
			leader, layout := survivors[number%len(survivors)], layouts[number%packCount]
			plan, _ := leader.GetView().PlanRepair(layout)
			repaired, err := leader.Repair(scheduler.WithClass(t.Context(), scheduler.ClassRepair), layout, plan, c.lastNumber+1+uint64(number))
			if err != nil || leader.GetView().CountSpareFragments(&repaired) != repaired.GetParityCount() {
				t.Errorf("the repair returned %+v and %v, expected full strength", repaired, err)
			}
			leader.DeleteReplaced(&repaired, layout)
			rebuiltBytes.Add(layout.CellSize)
		})
	}
	var latencies []time.Duration
	for runningCount.Load() > 0 {
		for _, n := range survivors {
			if m.hasUsers {
				n.options.Scheduler.ObserveUserRequest()
			}
		}
		sentAt, pair := time.Now(), rand.Perm(len(survivors))
		if _, err := survivors[pair[0]].fetchReport(t.Context(), survivors[pair[1]].id); err != nil {
			t.Error(err)
		}
		latencies = append(latencies, time.Since(sentAt))
	}
	repairs.Wait()
	slices.Sort(latencies)
	rate := float64(rebuiltBytes.Load()) / time.Since(start).Seconds()
	t.Logf("rebuilt %.0f MB/s, %.2f times what one node can receive; a request's round trip has p50 %v and p99 %v",
		rate/1e6, rate/m.bytesPerSecond, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}
