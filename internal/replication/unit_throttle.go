package replication

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// waitingProbeInterval is the time after which one waiting record of an object is offered again. The peer's own writes can end the wait.
const waitingProbeInterval = 10 * time.Second

// unitThrottle is shared by the shipments of one object's records. Each of their offers carries the object's unit,
// so without it they would fill a slow link ahead of the body that they wait for.
type unitThrottle struct {
	offerLock      chan struct{} // Held from the read of a unit until the link admits it.
	scanLock       chan struct{} // Held by the shipment that offers lower versions, so that it gets its answer before another begins.
	referenceCount int           // Guarded by unitThrottleTable.mutex.

	mutex   sync.Mutex
	waiting *waitingSet // Nil unless the peer has answered shard.OutcomeWaiting.
}

// waitingSet holds the records of an object that wait for the version with the key blocker.
type waitingSet struct {
	blocker   object.Key
	records   map[object.Key]object.Versions // As they were offered.
	lowest    object.Key                     // The lowest named version that was due; zero if there is none.
	probeTime time.Time
}

// containsOffer reports whether the peer has answered that offer waits, or has done so for a lower version.
// backlogEnd is shard.UnitQuery.BacklogEnd, above which a version waits for no later one.
func (s *waitingSet) containsOffer(offer *shard.Offer, backlogEnd object.Version) bool {
	if s == nil || offer.Key == s.blocker {
		return false
	}
	record := &offer.Record
	if versions, found := s.records[offer.Key]; found && versions == record.GetVersions() {
		return true
	}
	hasACLEdit := record.ACL.Version.After(record.Content.Version) // If the peer has the content, the ACL must merge at once.
	followsBacklog := backlogEnd != object.Version{} && record.Content.Version.After(backlogEnd) && !record.Content.Flags.IsImported()
	if s.lowest == (object.Key{}) || !offer.Key.IsVersion() || !record.IsVisible() || hasACLEdit || followsBacklog {
		return false
	}
	id := offer.Key.GetVersionID()
	return id.Compare(s.lowest.GetVersionID()) > 0 && (s.blocker.IsObject() || id.Compare(s.blocker.GetVersionID()) < 0)
}

// findBlocker returns the key of the version for which due is known to wait, or the zero key.
// Once per waitingProbeInterval it returns isProbe instead, and the caller asks the peer.
func (t *unitThrottle) findBlocker(due *shard.Offer, backlogEnd object.Version) (blocker object.Key, isProbe bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.waiting.containsOffer(due, backlogEnd) {
		return object.Key{}, false
	}
	if now := time.Now(); now.After(t.waiting.probeTime) {
		t.waiting.probeTime = now.Add(waitingProbeInterval)
		return object.Key{}, true
	}
	return t.waiting.blocker, false
}

// recordWaiting stores the outcomes of a unit whose first offer waits for blocker.
func (t *unitThrottle) recordWaiting(blocker object.Key, offers []shard.Offer, outcomes []shard.Outcome) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiting == nil || t.waiting.blocker != blocker {
		t.waiting = &waitingSet{blocker: blocker, records: map[object.Key]object.Versions{}}
	}
	set := t.waiting
	set.probeTime = time.Now().Add(waitingProbeInterval)
	for index := range offers {
		if outcomes[index] == shard.OutcomeWaiting {
			set.records[offers[index].Key] = offers[index].Record.GetVersions()
		}
	}
	if due := &offers[0]; due.Key.IsVersion() && due.Record.IsVisible() && (set.lowest == object.Key{} || due.Key.GetVersionID().Compare(set.lowest.GetVersionID()) < 0) {
		set.lowest = due.Key
	}
}

// clearWaiting discards the waiting set if isObsolete reports true for it.
func (t *unitThrottle) clearWaiting(isObsolete func(*waitingSet) bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.waiting != nil && isObsolete(t.waiting) {
		t.waiting = nil
	}
}

// unitThrottleTable holds a unitThrottle for each object that has a shipment.
type unitThrottleTable struct {
	mutex     sync.Mutex
	throttles map[object.Key]*unitThrottle
}

// acquireThrottle returns the throttle of the object of key. The caller calls release when the shipment of key ends.
func (t *unitThrottleTable) acquireThrottle(key object.Key) (_ *unitThrottle, release func()) {
	objectKey := key.GetObjectKey()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	throttle := t.throttles[objectKey]
	if throttle == nil {
		throttle = &unitThrottle{offerLock: make(chan struct{}, 1), scanLock: make(chan struct{}, 1)}
		t.throttles[objectKey] = throttle
	}
	throttle.referenceCount++
	return throttle, func() {
		throttle.clearWaiting(func(set *waitingSet) bool { return set.blocker == key })
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if throttle.referenceCount--; throttle.referenceCount == 0 {
			delete(t.throttles, objectKey)
		}
	}
}
