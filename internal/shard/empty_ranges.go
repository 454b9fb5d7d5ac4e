package shard

import (
	"slices"
	"sort"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore emptyRanges emptyRange

const (
	minEmptyRangeLength = 64 // A shorter run of deleted records is as fast to read as to look up.
	maxEmptyRangeCount  = 1024
	// recentCreationCount is how many creations may be applied while a cursor reads a range that it then adds.
	recentCreationCount = 1024
)

// emptyRanges caches the key ranges in which listings found only deleted records. While the
// other cluster is down no tombstone is collected, so a range can hold millions.
//
// Invariant: no range contains a record that Cursor would return.
type emptyRanges struct {
	mutex  sync.Mutex
	ranges []emptyRange // In ascending order, and disjoint.

	// A creation is a change after which a key is listed that was not before.
	recentCreations [recentCreationCount]object.Key // A ring buffer.
	creationCount   uint64
	committedCount  uint64 // The creations that a new iterator is certain to see.

	additionCount uint64
	uncommitted   []func() // The additions that await markCommitted. Only the applier uses it.
}

// emptyRange is the keys from start up to, but excluding, end.
type emptyRange struct {
	start, end object.Key
	rowCount   int    // An estimate; the range with the lowest is evicted first.
	addition   uint64 // The additionCount after the range was added.
}

// findIndex returns the index of the first range that ends above key, and whether it contains key.
func (e *emptyRanges) findIndex(key object.Key) (int, bool) {
	index := sort.Search(len(e.ranges), func(index int) bool { return e.ranges[index].end.Compare(key) > 0 })
	return index, index < len(e.ranges) && e.ranges[index].start.Compare(key) <= 0
}

// findEnd returns the end of the range that contains key, if that is among the first additionCount.
func (e *emptyRanges) findEnd(key object.Key, additionCount uint64) (object.Key, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if index, found := e.findIndex(key); found && e.ranges[index].addition <= additionCount {
		return e.ranges[index].end, true
	}
	return object.Key{}, false
}

// addRange adds a range that was empty after the first creationCount creations.
func (e *emptyRanges) addRange(added emptyRange, creationCount uint64) {
	if added.rowCount < minEmptyRangeLength {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.creationCount-creationCount > recentCreationCount {
		return
	}
	first := sort.Search(len(e.ranges), func(index int) bool { return e.ranges[index].end.Compare(added.start) >= 0 })
	last := first
	for ; last < len(e.ranges) && e.ranges[last].start.Compare(added.end) <= 0; last++ {
		touching := &e.ranges[last]
		added.start = slices.MinFunc([]object.Key{added.start, touching.start}, object.Key.Compare)
		added.end = slices.MaxFunc([]object.Key{added.end, touching.end}, object.Key.Compare)
		added.rowCount += touching.rowCount
	}
	e.additionCount++
	added.addition = e.additionCount
	e.replaceRanges(first, last, added)
	for ; creationCount < e.creationCount; creationCount++ {
		e.excludeKey(e.recentCreations[creationCount%recentCreationCount])
	}
}

// addRangeOnCommit is addRange for a range that is empty only once the open batch is committed.
func (e *emptyRanges) addRangeOnCommit(added emptyRange, creationCount uint64) {
	if added.rowCount >= minEmptyRangeLength {
		e.uncommitted = append(e.uncommitted, func() { e.addRange(added, creationCount) })
	}
}

func (e *emptyRanges) getAdditionCount() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.additionCount
}

// recordCreation must be called before the creation of key is committed.
func (e *emptyRanges) recordCreation(key object.Key) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recentCreations[e.creationCount%recentCreationCount] = key
	e.creationCount++
	e.excludeKey(key)
}

// excludeKey splits the range that contains key.
func (e *emptyRanges) excludeKey(key object.Key) {
	if index, found := e.findIndex(key); found {
		whole, following := e.ranges[index], makeFollowingKey(key)
		halves := []emptyRange{{whole.start, key, whole.rowCount / 2, whole.addition}, {following, whole.end, whole.rowCount / 2, whole.addition}}
		e.replaceRanges(index, index+1, slices.DeleteFunc(halves, func(half emptyRange) bool { return half.start == half.end })...)
	}
}

func (e *emptyRanges) replaceRanges(from, to int, replacements ...emptyRange) {
	if e.ranges = slices.Replace(e.ranges, from, to, replacements...); len(e.ranges) <= maxEmptyRangeCount {
		return
	}
	evicted := 0
	for index := range e.ranges {
		if e.ranges[index].rowCount < e.ranges[evicted].rowCount {
			evicted = index
		}
	}
	e.ranges = slices.Delete(e.ranges, evicted, evicted+1)
}

// markCommitted records that every creation so far is in the table.
func (e *emptyRanges) markCommitted() {
	for _, addRange := range e.uncommitted {
		addRange()
	}
	e.uncommitted = nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.committedCount = e.creationCount
}

func (e *emptyRanges) getCommittedCount() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.committedCount
}

// discardAll removes every range, including those that open cursors have yet to add.
func (e *emptyRanges) discardAll() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ranges = nil
	e.creationCount += recentCreationCount + 1
}
