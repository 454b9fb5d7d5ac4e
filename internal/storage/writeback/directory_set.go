package writeback

import "sync"

// directorySet holds the directories of a memtable's keys. Like keyOrder, it is updated on demand.
// An iterator within a directory neither sorts nor searches a memtable that lacks it.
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
