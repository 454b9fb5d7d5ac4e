package writeback

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/base/cpucache"
)

// A lookup in memory follows up to three pointers, each of which misses the processor's cache. The
// functions in this file overlap those misses, within one lookup or across many. They change no result.
const (
	// prefetchLength is the number of keys whose cache misses overlap.
	prefetchLength = 32
	// A key record and a row have about these sizes, which only their first bytes tell.
	typicalKeyRecordSize, typicalRowSize = 64, 320
	// writeAheadSize is the part of an arena or of the row cache that is loaded before it is written.
	writeAheadSize = 512
)

// prefetchSlots loads what getFromMemory reads for a key that does not exist, as most do not.
func (t *Tree) prefetchSlots(v *view, hash uint64) {
	v.prefetchSlots(hash)
	t.filter.Load().prefetchWord(hash)
}

func (v *view) prefetchSlots(hash uint64) {
	for _, m := range v.memtables {
		slots := *m.slots.Load()
		cpucache.Prefetch(&slots[hash>>32&uint64(len(slots)-1)])
	}
}

func (f *keyFilter) prefetchWord(hash uint64) {
	word, _ := f.locateBits(hash)
	cpucache.Prefetch(word)
}

func (t *Tree) prefetchCacheBucket(hash uint64) {
	hash = t.generation.mixHash(hash)
	cpucache.Prefetch(t.store.rowCache.getStripe(hash).getBucket(hash))
}

// prefetchRows loads all that getFromMemory reads for up to prefetchLength keys.
func (t *Tree) prefetchRows(v *view, hashes []uint64) {
	for _, hash := range hashes {
		t.prefetchSlots(v, hash)
	}
	filter, flushed := t.filter.Load(), make([]uint64, 0, prefetchLength)
	for _, hash := range hashes {
		if filter.mayContain(hash) {
			t.prefetchCacheBucket(hash)
			flushed = append(flushed, t.generation.mixHash(hash))
		}
	}
	for _, m := range v.memtables {
		m.prefetchEntries(m.findKeyRecords(make([]position, 0, prefetchLength), hashes))
	}
	for _, hash := range flushed {
		t.store.rowCache.getStripe(hash).prefetchEntry(hash)
	}
}

// prefetchEntry needs no mutex, because the chunk of a position exists before a slot has that position.
func (c *rowCache) prefetchEntry(hash uint64) {
	bucket := c.getBucket(hash)
	for index := range bucket {
		if slot := bucket[index].Load(); (slot^hash)>>cachePositionBits == 0 && slot&cachePositionMask != 0 {
			cpucache.PrefetchBytes(c.getBytes(slot&cachePositionMask), typicalRowSize)
		}
	}
}

// findKeyRecords appends the records whose slots match one of hashes.
func (m *memtable) findKeyRecords(records []position, hashes []uint64) []position {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	slots := *m.slots.Load()
	mask := uint64(len(slots) - 1)
	for _, hash := range hashes {
		for index := hash >> 32; slots[index&mask] != 0; index++ {
			if slot := slots[index&mask]; slot>>32 == hash>>32 {
				records = append(records, position(slot))
				break
			}
		}
	}
	return records
}

// prefetchEntries loads key records and their latest versions.
func (m *memtable) prefetchEntries(records []position) {
	if len(records) == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, record := range records {
		cpucache.PrefetchBytes(m.keyRecords.chunks.getBytes(record), typicalKeyRecordSize)
	}
	for _, record := range records {
		latest := position(binary.LittleEndian.Uint32(m.keyRecords.chunks.getBytes(record)))
		cpucache.PrefetchBytes(m.versions.chunks.getBytes(latest), typicalRowSize)
	}
}
