package emptyrange

import (
	"slices"
	"sort"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
)

// The limits of a Cache.
const (
	MinRowCount        = 64 // A shorter run of deleted records is as fast to read as to look up.
	maxEmptyRangeCount = 1024
	// RecentCreationCount is how many creations may be applied while a cursor reads a range that it then adds.
	RecentCreationCount = 1024
)

// Cache is safe for concurrent use. Invariant: no range contains a record that a listing would return.
type Cache struct {
	mutex  sync.Mutex
	ranges []Range // In ascending order, and disjoint.

	// A creation is a change after which a key is listed that was not before.
	recentCreations [RecentCreationCount]object.Key // A ring buffer.
	creationCount   uint64
	committedCount  uint64 // The creations that a new iterator is certain to see.

	additionCount uint64
	uncommitted   []func() // The additions that await MarkCommitted. Only the applier uses it.
}

// Range is the keys from Start up to, but excluding, End.
type Range struct {
	Start, End object.Key
	RowCount   int    // An estimate; the range with the lowest is evicted first.
	addition   uint64 // The additionCount after the range was added.
}

// findIndex returns the index of the first range that ends above key, and whether it contains key.
func (e *Cache) findIndex(key object.Key) (int, bool) {
	index := sort.Search(len(e.ranges), func(index int) bool { return e.ranges[index].End.Compare(key) > 0 })
	return index, index < len(e.ranges) && e.ranges[index].Start.Compare(key) <= 0
}

// FindEnd returns the end of the range that contains key, if that is among the first additionCount.
func (e *Cache) FindEnd(key object.Key, additionCount uint64) (object.Key, bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if index, found := e.findIndex(key); found && e.ranges[index].addition <= additionCount {
		return e.ranges[index].End, true
	}
	return object.Key{}, false
}

// AddRange adds a range that was empty after the first creationCount creations.
func (e *Cache) AddRange(added Range, creationCount uint64) {
	if added.RowCount < MinRowCount {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.creationCount-creationCount > RecentCreationCount {
		return
	}
	first := sort.Search(len(e.ranges), func(index int) bool { return e.ranges[index].End.Compare(added.Start) >= 0 })
	last := first
	for ; last < len(e.ranges) && e.ranges[last].Start.Compare(added.End) <= 0; last++ {
		touching := &e.ranges[last]
		added.Start = slices.MinFunc([]object.Key{added.Start, touching.Start}, object.Key.Compare)
		added.End = slices.MaxFunc([]object.Key{added.End, touching.End}, object.Key.Compare)
		added.RowCount += touching.RowCount
	}
	e.additionCount++
	added.addition = e.additionCount
	e.replaceRanges(first, last, added)
	for ; creationCount < e.creationCount; creationCount++ {
		e.excludeKey(e.recentCreations[creationCount%RecentCreationCount])
	}
}

// AddRangeOnCommit is AddRange for a range that is empty only once the open batch is committed.
func (e *Cache) AddRangeOnCommit(added Range, creationCount uint64) {
	if added.RowCount >= MinRowCount {
		e.uncommitted = append(e.uncommitted, func() { e.AddRange(added, creationCount) })
	}
}

// GetAdditionCount returns the number of ranges that have been added.
func (e *Cache) GetAdditionCount() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.additionCount
}

// RecordCreation must be called before the creation of key is committed.
func (e *Cache) RecordCreation(key object.Key) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recentCreations[e.creationCount%RecentCreationCount] = key
	e.creationCount++
	e.excludeKey(key)
}

// excludeKey splits the range that contains key.
func (e *Cache) excludeKey(key object.Key) {
	if index, found := e.findIndex(key); found {
		whole, following := e.ranges[index], key.MakeSuccessor()
		halves := []Range{{whole.Start, key, whole.RowCount / 2, whole.addition}, {following, whole.End, whole.RowCount / 2, whole.addition}}
		e.replaceRanges(index, index+1, slices.DeleteFunc(halves, func(half Range) bool { return half.Start == half.End })...)
	}
}

func (e *Cache) replaceRanges(from, to int, replacements ...Range) {
	if e.ranges = slices.Replace(e.ranges, from, to, replacements...); len(e.ranges) <= maxEmptyRangeCount {
		return
	}
	evicted := 0
	for index := range e.ranges {
		if e.ranges[index].RowCount < e.ranges[evicted].RowCount {
			evicted = index
		}
	}
	e.ranges = slices.Delete(e.ranges, evicted, evicted+1)
}

// MarkCommitted records that every creation so far is in the table.
func (e *Cache) MarkCommitted() {
	for _, addRange := range e.uncommitted {
		addRange()
	}
	e.uncommitted = nil
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.committedCount = e.creationCount
}

// GetCommittedCount returns the number of creations that a new iterator is certain to see.
func (e *Cache) GetCommittedCount() uint64 {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.committedCount
}

// DiscardAll removes every range, including those that open cursors have yet to add.
func (e *Cache) DiscardAll() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.ranges = nil
	e.creationCount += RecentCreationCount + 1
}
