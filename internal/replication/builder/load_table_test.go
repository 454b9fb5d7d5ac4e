package builder

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var leader, helper = topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterA, 1)

// runJobs assigns jobCount jobs at once, and returns how many each node has run.
func runJobs(t *testing.T, loads *loadTable, jobCount int, durations map[topology.NodeID]time.Duration) map[topology.NodeID]int {
	var jobs sync.WaitGroup
	var mutex sync.Mutex
	counts := map[topology.NodeID]int{}
	for range jobCount {
		jobs.Go(func() {
			assigned := require.Value(loads.assignJob(t.Context(), leader, []topology.NodeID{leader, helper}, false))
			time.Sleep(durations[assigned.node])
			loads.endJob(assigned, durations[assigned.node])
			mutex.Lock()
			defer mutex.Unlock()
			counts[assigned.node]++
		})
	}
	jobs.Wait()
	return counts
}

func TestLeaderWithOnlyUnfinishedJobsYieldsToAFasterReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts := runJobs(t, new(loadTable), 20, map[topology.NodeID]time.Duration{leader: 5 * time.Second, helper: 700 * time.Millisecond})
		if counts[leader] != initialOwnJobCount {
			t.Errorf("the slow leader has run %d jobs of a burst, expected only its first %d", counts[leader], initialOwnJobCount)
		}
	})
}

func TestSlowReplicaGetsOneJobInEachSampleLifetime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowDuration = time.Second
		start := time.Now()
		counts := runJobs(t, new(loadTable), 400, map[topology.NodeID]time.Duration{leader: 200 * time.Millisecond, helper: slowDuration})
		if expected := 1 + int(time.Since(start)/(sampleLifetime+slowDuration)); counts[helper] < 2 || counts[helper] > expected {
			t.Errorf("the slow replica has run %d jobs, expected 2 to %d", counts[helper], expected)
		}
	})
}

func TestCanceledWaiterTakesNoJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loads loadTable
		candidates := []topology.NodeID{helper}
		first := require.Value(loads.assignJob(t.Context(), leader, candidates, false))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := loads.assignJob(ctx, leader, candidates, false); err == nil {
			t.Fatal("a replica without a sample has got a second job")
		}
		if loads.endJob(first, 0); len(loads.loads[helper].startTimes) > 0 {
			t.Error("the replica has a job after the only one has ended")
		}
	})
}
