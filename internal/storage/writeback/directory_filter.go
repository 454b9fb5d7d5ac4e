package writeback

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// An iterator within one directory opens only the sources that may have a key in it. Keys are
// hashed to trees, so most trees have no key of a small directory, and then no source is opened.

const (
	// keysPerDirectoryLookup is the number of keys that a build scans for the cost of one iterator.
	// A tree gets a filter once its iterators have cost as much as the build.
	keysPerDirectoryLookup = 64
	// directoryFilterIdleTimeout frees the filter of a tree that is no longer listed, such as a follower's.
	directoryFilterIdleTimeout = 10 * time.Minute
)

// directoryFilter is a Bloom filter of the directories of the keys that Pebble has for one tree.
// It exists only in memory and only while the tree is listed, so other trees do not pay for it.
type directoryFilter struct {
	current     atomic.Pointer[keyFilter] // May be nil.
	lookupCount atomic.Int64              // Since the filter builder last found current in use.

	// Store.flushLock guards the rest.
	next           *keyFilter // The filter that is being built, if any.
	builtHashCount int64      // Of current, when it was built.
	usedAt         time.Time
}

// directorySet holds the directories of a memtable's keys. Like keyOrder, it is updated on demand.
type directorySet struct {
	mutex    sync.Mutex
	hashes   map[uint64]struct{}
	keyCount int
}

// mayContainDirectory reports false only if m has neither a key nor a deletion in the directory with the given hash.
func (m *memtable) mayContainDirectory(store *Store, hash uint64) bool {
	set := &m.directories
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.hashes == nil {
		set.hashes = map[uint64]struct{}{}
	}
	keyRecords, keys := m.getKeys()
	var tracker directoryTracker
	for _, record := range keys[set.keyCount:] {
		tracker.visitNewDirectories(keyRecords.getKey(record), func(directory []byte) { set.hashes[store.hashKey(directory)] = struct{}{} })
	}
	set.keyCount = len(keys)
	_, found := set.hashes[hash]
	return found
}

// getFilters returns the filters to which a flush must add. The caller holds Store.flushLock.
func (d *directoryFilter) getFilters() (filters []*keyFilter) {
	for _, filter := range []*keyFilter{d.current.Load(), d.next} {
		if filter != nil {
			filters = append(filters, filter)
		}
	}
	return filters
}

// mayHaveFlushedDirectory reports false only if Pebble had no key in directory at the read point.
func (p readPoint) mayHaveFlushedDirectory(directory []byte) bool {
	t := p.tree
	t.directories.lookupCount.Add(1)
	if p.directories != nil {
		return p.directories.mayContain(t.store.hashKey(directory))
	}
	if t.isDirectoryFilterProfitable() {
		wait.Notify(t.store.wakeFilterBuilder)
	}
	return true
}

func (t *Tree) isDirectoryFilterProfitable() bool {
	return t.directories.lookupCount.Load()*keysPerDirectoryLookup > t.filter.Load().keyCount.Load()
}

// updateDirectoryFilter builds, replaces or frees the tree's directory filter if that is due.
func (t *Tree) updateDirectoryFilter() error {
	s, d := t.store, &t.directories
	next := t.planDirectoryFilter()
	if next == nil {
		return nil
	}
	var tracker directoryTracker
	err := t.scanFlushedKeys(func(key []byte) {
		tracker.visitNewDirectories(key, func(directory []byte) { next.addHash(s.hashKey(directory)) })
	})
	s.flushLock <- struct{}{}
	defer func() { <-s.flushLock }()
	if d.next = nil; err == nil {
		d.current.Store(next)
		d.builtHashCount, d.usedAt = next.keyCount.Load(), time.Now()
	}
	return err
}

// planDirectoryFilter frees an idle filter. It returns an empty filter if one is to be built.
func (t *Tree) planDirectoryFilter() *keyFilter {
	t.store.flushLock <- struct{}{}
	defer func() { <-t.store.flushLock }()
	d := &t.directories
	isBuildDue := false
	switch current := d.current.Load(); {
	case current == nil:
		isBuildDue = t.isDirectoryFilterProfitable()
	case d.lookupCount.Swap(0) > 0:
		d.usedAt = time.Now()
		isBuildDue = current.keyCount.Load()-d.builtHashCount > int64(len(current.words))*filterKeysPerWord/2
	case time.Since(d.usedAt) > directoryFilterIdleTimeout:
		d.current.Store(nil)
	}
	if keys := t.filter.Load(); isBuildDue {
		d.next = newKeyFilter((keys.keyCount.Load() - keys.deletionCount) / 2) // 1.5 bytes per key.
	}
	return d.next
}
