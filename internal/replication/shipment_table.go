package replication

import (
	"hash/maphash"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// deferralCacheSize is the number of recently deferred keys that a shard recognizes.
const deferralCacheSize = 8 << 10

// shipmentTable knows which deferred entries the content lane has started to ship. A key has one
// shipment at a time, and its further changes coalesce into one entry that waits for the next.
// So a key that changes faster than it ships takes two entries and one slot, like any other.
type shipmentTable struct {
	seed maphash.Seed

	mutex sync.Mutex
	// nextPositions holds, per priority, the position from which no entry has been admitted.
	nextPositions [shard.PriorityCount]uint64
	// successors has the keys that are being shipped, each with the entries that wait for that to end.
	successors map[object.Key][]shard.DeferredEntry
	// deferrals is a direct-mapped cache of the latest deferral of each key and priority.
	deferrals [deferralCacheSize]deferral
}

type deferral struct{ hash, position uint64 }

func newShipmentTable() *shipmentTable {
	return &shipmentTable{seed: maphash.MakeSeed(), successors: map[object.Key][]shard.DeferredEntry{}}
}

// coalesceEntry returns the position of an earlier deferred entry of the same epoch that will ship the changes
// of deferred, because its shipment has yet to read the record. If it returns zero, the caller defers it.
func (t *shipmentTable) coalesceEntry(replica *shard.Shard, deferred *shard.DeferredEntry) uint64 {
	key, priority := deferred.Entry.Key, deferred.Priority
	hash := maphash.Comparable(t.seed, key) + uint64(deferred.Entry.GetEpoch())*shard.PriorityCount + uint64(priority)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := &t.deferrals[hash%deferralCacheSize]
	if latest.hash == hash && latest.position < deferred.Entry.Position && t.isWaitingLocked(key, priority, latest.position) &&
		replica.HasDeferred(priority, latest.position, key) {
		return latest.position
	}
	*latest = deferral{hash: hash, position: deferred.Entry.Position}
	return 0
}

func (t *shipmentTable) isWaitingLocked(key object.Key, priority shard.Priority, position uint64) bool {
	return position >= t.nextPositions[priority] ||
		slices.ContainsFunc(t.successors[key], func(successor shard.DeferredEntry) bool { return successor.Entry.Position == position })
}

// admitEntry reports whether the caller must start a shipment for deferred. If its key has one
// already, endShipment returns the entry instead.
func (t *shipmentTable) admitEntry(deferred shard.DeferredEntry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextPositions[deferred.Priority] = deferred.Entry.Position + 1
	successors, isShipping := t.successors[deferred.Entry.Key]
	if isShipping {
		successors = append(successors, deferred)
	}
	t.successors[deferred.Entry.Key] = successors
	return !isShipping
}

// endShipment returns the entries of key that were admitted during its shipment. Unless there
// are none, the caller ships the key again for them.
func (t *shipmentTable) endShipment(key object.Key) []shard.DeferredEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	successors := t.successors[key]
	if t.successors[key] = nil; len(successors) == 0 {
		delete(t.successors, key)
	}
	return successors
}
