package replication

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// deferralCacheSize is the number of recently deferred keys that a shard is certain to recognize.
const deferralCacheSize = 4 << 10

// shipmentTable knows which deferred entries the content pipeline has started to ship. A key has one
// shipment at a time, and its further changes coalesce into one entry that waits for the next.
// So a key that changes faster than it ships takes two entries and one slot, like any other.
type shipmentTable struct {
	seed maphash.Seed

	mutex sync.Mutex
	// nextPositions holds, per priority, the position from which no entry has been admitted.
	nextPositions [shard.PriorityCount]uint64
	active        map[object.Key]activeShipment
	deferrals     deferralCache
}

// activeShipment is the state of a key that is being shipped.
type activeShipment struct {
	priority   shard.Priority
	interrupt  func()                // Ends the current attempt; nil before the first.
	successors []shard.DeferredEntry // The entries that wait for the shipment to end.
}

// deferralCache maps the hash of a key, epoch and priority to the position of its latest deferral.
// It evicts by generation, so two hot keys never evict each other.
type deferralCache struct{ current, previous map[uint64]uint64 }

// getPosition returns zero if hash is not cached.
func (c *deferralCache) getPosition(hash uint64) uint64 {
	return cmp.Or(c.current[hash], c.previous[hash])
}

func (c *deferralCache) setPosition(hash, position uint64) {
	if c.current == nil || len(c.current) == deferralCacheSize {
		c.current, c.previous = map[uint64]uint64{}, c.current
	}
	c.current[hash] = position
}

func newShipmentTable() *shipmentTable {
	return &shipmentTable{seed: maphash.MakeSeed(), active: map[object.Key]activeShipment{}}
}

// coalesceEntry returns the position of an earlier deferred entry of the same epoch that will ship the changes
// of deferred, because its shipment has yet to read the record. If it returns zero, the caller defers it.
func (t *shipmentTable) coalesceEntry(isDeferred func(shard.Priority, uint64, object.Key) bool, deferred *shard.DeferredEntry) uint64 {
	key, priority := deferred.Entry.Key, deferred.Priority
	hash := maphash.Comparable(t.seed, key) + uint64(deferred.Entry.GetEpoch())*shard.PriorityCount + uint64(priority)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	latest := t.deferrals.getPosition(hash)
	if latest != 0 && latest < deferred.Entry.Position && t.isWaitingLocked(key, priority, latest) && isDeferred(priority, latest, key) {
		t.deferrals.setPosition(hash, latest)
		return latest
	}
	t.deferrals.setPosition(hash, deferred.Entry.Position)
	return 0
}

func (t *shipmentTable) isWaitingLocked(key object.Key, priority shard.Priority, position uint64) bool {
	return position >= t.nextPositions[priority] ||
		slices.ContainsFunc(t.active[key].successors, func(successor shard.DeferredEntry) bool { return successor.Entry.Position == position })
}

// admitEntry reports whether the caller must start a shipment for deferred. If its key has one
// already, endShipment returns the entry instead.
func (t *shipmentTable) admitEntry(deferred shard.DeferredEntry) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.nextPositions[deferred.Priority] = max(t.nextPositions[deferred.Priority], deferred.Entry.Position+1)
	return t.activateKeyLocked(deferred.Entry.Key, deferred.Priority, deferred)
}

// promoteKey raises the shipment of key to priority, and reports whether the caller must start it.
func (t *shipmentTable) promoteKey(key object.Key, priority shard.Priority) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.activateKeyLocked(key, priority)
}

// activateKeyLocked reports whether key had no shipment. Otherwise that one gets successors, and inherits priority.
func (t *shipmentTable) activateKeyLocked(key object.Key, priority shard.Priority, successors ...shard.DeferredEntry) bool {
	current, isShipping := t.active[key]
	if !isShipping {
		t.active[key] = activeShipment{priority: priority}
		return true
	}
	if priority < current.priority && current.interrupt != nil {
		current.interrupt()
	}
	current.priority, current.successors = min(current.priority, priority), append(current.successors, successors...)
	t.active[key] = current
	return false
}

// beginAttempt returns the priority of the shipment of key. If that rises later, interrupt is called.
func (t *shipmentTable) beginAttempt(key object.Key, interrupt func()) shard.Priority {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.active[key]
	current.interrupt = interrupt
	t.active[key] = current
	return current.priority
}

// abortShipment ends the shipment of key, and returns the entries that were admitted during it.
func (t *shipmentTable) abortShipment(key object.Key) []shard.DeferredEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	successors := t.active[key].successors
	delete(t.active, key)
	return successors
}

// endShipment returns the entries of key that were admitted during its shipment. Unless there
// are none, the caller ships the key again for them.
func (t *shipmentTable) endShipment(key object.Key) []shard.DeferredEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	successors := t.active[key].successors
	delete(t.active, key)
	for _, successor := range successors {
		t.activateKeyLocked(key, successor.Priority)
	}
	return successors
}
