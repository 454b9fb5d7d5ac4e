package builder

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// journal/fragment-grants.md gives the reasons for these values.
const (
	// durationSampleWeight is the weight of one job in the estimate of a node's duration.
	durationSampleWeight = 0.5
	// sampleLifetime is the time after which a slow replica gets one job, to show its current speed.
	sampleLifetime = 3 * time.Second
	// minDuration keeps small differences between fast nodes from counting.
	minDuration = 100 * time.Millisecond
	// failureCost is the duration that a failed job counts as.
	failureCost = time.Minute
	// Before its first sample, the leader gets initialOwnJobCount jobs, and another replica initialHelperJobCount.
	initialOwnJobCount, initialHelperJobCount = 3, 1
	// A job is late once it has taken lateFactor times as long as another replica needs.
	lateFactor = 2.5
)

// loadTable assigns the jobs of the shards that a node leads. A job waits here, and not at a builder,
// until a replica can start it, so that a slow builder holds few. The zero value is empty.
type loadTable struct {
	mutex   sync.Mutex
	loads   map[topology.NodeID]*nodeLoad
	waiters []*loadWaiter
}

type nodeLoad struct {
	startTimes []time.Time   // Of the jobs that this node has assigned to it, oldest first.
	duration   time.Duration // Of a full pack; zero before the first.
	sampledAt  time.Time
}

// assignment is one job on one node.
type assignment struct {
	node      topology.NodeID
	startedAt time.Time
}

type loadWaiter struct {
	self       topology.NodeID
	candidates []topology.NodeID
	assigned   chan assignment
}

// estimateDuration returns the time that the node's next job will take at least, or zero if that is unknown.
func (l *nodeLoad) estimateDuration() time.Duration {
	switch {
	case l.duration == 0:
		return 0
	case len(l.startTimes) == 0:
		return max(l.duration, minDuration)
	}
	return max(l.duration, minDuration, time.Since(l.startTimes[0]))
}

func (t *loadTable) getLoadLocked(node topology.NodeID) *nodeLoad {
	if t.loads == nil {
		t.loads = map[topology.NodeID]*nodeLoad{}
	}
	if t.loads[node] == nil {
		t.loads[node] = new(nodeLoad)
	}
	return t.loads[node]
}

// findShortestDurationLocked returns zero if none of nodes has a sample.
func (t *loadTable) findShortestDurationLocked(nodes []topology.NodeID) (shortest time.Duration) {
	for _, node := range nodes {
		if duration := t.getLoadLocked(node).estimateDuration(); duration > 0 {
			shortest = min(cmp.Or(shortest, duration), duration)
		}
	}
	return shortest
}

// getJobLimitLocked returns the jobs that node may have. It falls with the square of the node's duration, and is positive for the fastest.
func (t *loadTable) getJobLimitLocked(node topology.NodeID, waiter *loadWaiter) int {
	load := t.getLoadLocked(node)
	switch {
	case load.duration > 0:
	case node == waiter.self:
		return initialOwnJobCount
	default:
		return initialHelperJobCount
	}
	speed := float64(t.findShortestDurationLocked(waiter.candidates)) / float64(load.estimateDuration())
	limit := int(math.Round(maxRunningJobs * speed * speed))
	if time.Since(load.sampledAt) > sampleLifetime {
		return max(limit, 1)
	}
	return limit
}

// selectNodeLocked prefers the leader, which knows where its bodies are, and then the replica with the most room.
func (t *loadTable) selectNodeLocked(waiter *loadWaiter) (chosen topology.NodeID, found bool) {
	maxRoom := 0
	for _, node := range waiter.candidates {
		room := t.getJobLimitLocked(node, waiter) - len(t.loads[node].startTimes)
		if room > 0 && node == waiter.self {
			return node, true
		}
		if room > maxRoom {
			chosen, maxRoom = node, room
		}
	}
	return chosen, maxRoom > 0
}

func (t *loadTable) dispatchLocked() {
	t.waiters = slices.DeleteFunc(t.waiters, func(waiter *loadWaiter) bool {
		node, found := t.selectNodeLocked(waiter)
		if found {
			now := time.Now()
			t.loads[node].startTimes = append(t.loads[node].startTimes, now)
			waiter.assigned <- assignment{node, now}
		}
		return found
	})
}

// assignJob waits until one of candidates, which is not empty, has room for a job. A retry precedes the new jobs, which are behind it in their shards' order.
func (t *loadTable) assignJob(ctx context.Context, self topology.NodeID, candidates []topology.NodeID, isRetry bool) (assignment, error) {
	waiter := &loadWaiter{self: self, candidates: candidates, assigned: make(chan assignment, 1)}
	t.mutex.Lock()
	if isRetry {
		t.waiters = slices.Insert(t.waiters, 0, waiter)
	} else {
		t.waiters = append(t.waiters, waiter)
	}
	t.dispatchLocked()
	t.mutex.Unlock()
	select {
	case assigned := <-waiter.assigned:
		return assigned, nil
	case <-ctx.Done():
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(waiter.assigned) > 0 {
		return <-waiter.assigned, nil
	}
	t.waiters = slices.DeleteFunc(t.waiters, func(other *loadWaiter) bool { return other == waiter })
	return assignment{}, ctx.Err()
}

// endJob follows each successful assignJob. A zero duration is no sample.
func (t *loadTable) endJob(assigned assignment, duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	defer t.dispatchLocked()
	load := t.loads[assigned.node]
	index := slices.Index(load.startTimes, assigned.startedAt)
	if load.startTimes = slices.Delete(load.startTimes, index, index+1); duration == 0 {
		return
	}
	if time.Since(load.sampledAt) > sampleLifetime {
		load.duration = duration
	}
	load.duration += time.Duration(durationSampleWeight * float64(duration-load.duration))
	load.sampledAt = time.Now()
}

// abandonJob is endJob for a canceled job, whose duration is only a lower bound.
func (t *loadTable) abandonJob(assigned assignment) {
	duration := time.Since(assigned.startedAt)
	t.mutex.Lock()
	if duration <= t.loads[assigned.node].duration {
		duration = 0
	}
	t.mutex.Unlock()
	t.endJob(assigned, duration)
}

// isLate reports whether one of others would build a pack much sooner than assigned has taken so far.
func (t *loadTable) isLate(assigned assignment, others []topology.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	shortest := t.findShortestDurationLocked(others)
	return shortest > 0 && float64(time.Since(assigned.startedAt)) > lateFactor*float64(shortest)
}
