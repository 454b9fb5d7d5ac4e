package rowstore

import (
	"bytes"
	"encoding/binary"
	"sync"
)

const (
	// A cache entry is its sequence (8 bytes), the lengths of its key and row (2
	// bytes each), the key and the encoded row.
	cacheHeaderSize   = 12
	maxCacheEntrySize = 4 << 10
	// cacheBytesPerSlot sizes the index at several slots per typical entry.
	cacheBytesPerSlot = 96
	// An index slot holds the top bits of the key's hash above the entry's position.
	cachePositionBits = 52
	cachePositionMask = 1<<cachePositionBits - 1
)

// rowCache holds recently written rows in a ring buffer without pointers. A key
// maps to exactly one index slot, which every write of that key replaces or
// clears, so the cache never holds two versions of a row.
type rowCache struct {
	mutex sync.Mutex
	index []uint64
	ring  []byte
	end   uint64 // Bytes ever added, plus len(ring): position zero is never valid.
}

func newRowCache(sizeBytes int) *rowCache {
	sizeBytes = max(sizeBytes, maxCacheEntrySize)
	return &rowCache{
		index: make([]uint64, sizeBytes/cacheBytesPerSlot),
		ring:  make([]byte, sizeBytes),
		end:   uint64(sizeBytes) + 1,
	}
}

func (c *rowCache) getSlot(hash uint64) *uint64 { return &c.index[uint32(hash)%uint32(len(c.index))] }

func hasSameTag(slot, hash uint64) bool { return (slot^hash)>>cachePositionBits == 0 }

// get returns a copy of the encoded row at fullKey and the sequence of the batch
// that wrote it, or nil.
func (c *rowCache) get(hash uint64, fullKey []byte) (encoded []byte, sequence uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot, size := *c.getSlot(hash), uint64(len(c.ring))
	position := slot & cachePositionMask
	if !hasSameTag(slot, hash) || position+size < c.end {
		return nil, 0
	}
	entry := c.ring[position%size:]
	keyLength, rowLength := int(binary.LittleEndian.Uint16(entry[8:])), int(binary.LittleEndian.Uint16(entry[10:]))
	if !bytes.Equal(entry[cacheHeaderSize:][:keyLength], fullKey) {
		return nil, 0
	}
	return bytes.Clone(entry[cacheHeaderSize+keyLength:][:rowLength]), binary.LittleEndian.Uint64(entry)
}

func (c *rowCache) set(hash uint64, fullKey, encoded []byte, sequence uint64) {
	length := uint64(cacheHeaderSize + len(fullKey) + len(encoded))
	if length > maxCacheEntrySize {
		c.remove(hash)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	size := uint64(len(c.ring))
	if remaining := size - c.end%size; remaining < length {
		c.end += remaining
	}
	entry := c.ring[c.end%size:]
	binary.LittleEndian.PutUint64(entry, sequence)
	binary.LittleEndian.PutUint16(entry[8:], uint16(len(fullKey)))
	binary.LittleEndian.PutUint16(entry[10:], uint16(len(encoded)))
	copy(entry[cacheHeaderSize:], fullKey)
	copy(entry[cacheHeaderSize+len(fullKey):], encoded)
	*c.getSlot(hash) = hash&^cachePositionMask | c.end
	c.end += length
}

func (c *rowCache) remove(hash uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot := c.getSlot(hash); hasSameTag(*slot, hash) {
		*slot = 0
	}
}
