package packstore

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A target that is late maxLateCount times in a row is avoided for minSlowPeriod. Each
	// further time doubles the period, up to maxSlowPeriod.
	maxLateCount  = 3
	minSlowPeriod = time.Second
	maxSlowPeriod = 10 * time.Second
	// At most one node in nodesPerStraggler is avoided. If more are late, the cluster is overloaded.
	nodesPerStraggler = 10
)

// stragglerKey names a disk, or a whole node if disk is zero.
type stragglerKey struct {
	node topology.NodeID
	disk topology.DiskID
}

// stragglerTable holds the targets that were late in their last operation.
type stragglerTable struct {
	mutex      sync.Mutex
	nodeCount  int
	stragglers map[stragglerKey]straggler
}

type straggler struct {
	lateCount int
	lateAt    time.Time
	period    time.Duration
	slowUntil time.Time
}

func (t *stragglerTable) setNodeCount(nodeCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nodeCount = nodeCount
}

func (t *stragglerTable) isSlow(key stragglerKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, found := t.stragglers[key]
	return found && time.Until(entry.slowUntil) > 0
}

// observeTiming records whether a target finished an operation much later than the others. Operations
// that were in flight together count once, because one short stall delays them all.
func (t *stragglerTable) observeTiming(key stragglerKey, startedAt time.Time, isLate bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isLate {
		delete(t.stragglers, key)
		return
	}
	entry := t.stragglers[key]
	if startedAt.Before(entry.lateAt) {
		return
	}
	otherSlowNodes := map[topology.NodeID]bool{}
	for otherKey, other := range t.stragglers {
		if otherKey.node != key.node && time.Until(other.slowUntil) > 0 {
			otherSlowNodes[otherKey.node] = true
		}
	}
	entry.lateAt = time.Now()
	if entry.lateCount++; entry.lateCount >= maxLateCount && len(otherSlowNodes)*nodesPerStraggler < t.nodeCount {
		entry.period = min(max(2*entry.period, minSlowPeriod), maxSlowPeriod)
		entry.slowUntil = time.Now().Add(entry.period)
	}
	t.stragglers[key] = entry
}
