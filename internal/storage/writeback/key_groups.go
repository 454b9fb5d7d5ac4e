package writeback

import (
	"bytes"
	"sync"
)

// The versions and key edits of one object are a group: keys that are equal through their first groupTerminator. A shard's
// applier iterates over groups between its writes. Sorting all new keys of the memtable for that would stall it for tens of milliseconds.

const (
	groupTerminator = "\x00\x00"
	// groupHeaderSize is the length of a row's prefix and bucket, in which no groupTerminator counts.
	groupHeaderSize = 1 + 8
	// groupBucketCount keeps the chains of the largest memtable at about ten keys.
	groupBucketCount = 1 << 14
)

// findGroup returns the start of key through its groupTerminator, or nil.
func findGroup(key []byte) []byte {
	if index := bytes.Index(key[min(groupHeaderSize, len(key)):], []byte(groupTerminator)); index >= 0 {
		return key[:groupHeaderSize+index+len(groupTerminator)]
	}
	return nil
}

// findRangeGroup returns the group that contains all keys in [lower, upper), or nil.
func findRangeGroup(lower, upper []byte) []byte {
	return findGroup(lower[:countSharedBytes(lower, upper)])
}

// groupIndex is a hash table of a memtable's keys by their group. Like keyOrder, it is updated on demand.
// Groups with the same hash count as one, because an iterator skips the keys outside its bounds.
type groupIndex struct {
	mutex    sync.Mutex
	keyCount int
	buckets  *[groupBucketCount]uint32 // The number of the last link of each chain, or zero.
	links    []groupLink               // The link with number n is at index n-1.
	orders   map[uint32]*groupOrder    // By hash, of the groups that an iterator has read.
}

type groupLink struct {
	record   position
	hash     uint32
	previous uint32 // The number of the previous link in the chain.
}

// groupOrder holds the keys of one group among the first linkCount links.
type groupOrder struct {
	lists     sortedLists[position]
	linkCount uint32
}

// appendGroupCursors is appendCursors for the keys of group.
func (m *memtable) appendGroupCursors(cursors []cursor, limit position, store *Store, group []byte) []cursor {
	index := &m.groups
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.buckets == nil {
		index.buckets, index.orders = new([groupBucketCount]uint32), map[uint32]*groupOrder{}
	}
	keyRecords, keys := m.getKeys()
	for _, record := range keys[index.keyCount:] {
		if group := findGroup(keyRecords.getKey(record)); group != nil {
			index.addLink(record, uint32(store.hashKey(group)))
		}
	}
	index.keyCount = len(keys)
	for _, list := range index.sortGroup(keyRecords, uint32(store.hashKey(group))) {
		cursors = append(cursors, &memtableCursor{memtable: m, limit: limit, keyRecords: keyRecords, keys: list})
	}
	return cursors
}

func (g *groupIndex) addLink(record position, hash uint32) {
	last := &g.buckets[hash%groupBucketCount]
	g.links = append(g.links, groupLink{record: record, hash: hash, previous: *last})
	*last = uint32(len(g.links))
}

// sortGroup returns the keys of the group with the given hash. It sorts only those that were added since its previous call.
func (g *groupIndex) sortGroup(keyRecords chunkList, hash uint32) sortedLists[position] {
	order := g.orders[hash]
	if order == nil {
		order = new(groupOrder)
	}
	var added []position
	for number := g.buckets[hash%groupBucketCount]; number > order.linkCount; number = g.links[number-1].previous {
		if link := &g.links[number-1]; link.hash == hash {
			added = append(added, link.record)
		}
	}
	if order.linkCount = uint32(len(g.links)); len(added) > 0 {
		order.lists.addList(added, func(a, b position) int { return bytes.Compare(keyRecords.getKey(a), keyRecords.getKey(b)) })
		g.orders[hash] = order
	}
	return order.lists
}
