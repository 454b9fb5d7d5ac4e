package writeback

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// restartInterval is the number of entries of a blockIndex from one complete separator to the next.
const restartInterval = 16

// blockIndex maps a key to the data block of one sstable that may have it. It is a copy of the sstable's
// index blocks in about a quarter of their size, so that it can stay in memory whatever the store's size.
//
// An entry is four varints and a suffix: the length of the prefix that its separator shares with the previous one, the
// length of the suffix, the distance from the end of the previous block, and the block's length. A block has no key above its separator.
type blockIndex struct {
	entries []byte
	// restarts holds the offsets of the entries that do not depend on the previous one.
	restarts []uint32
}

// blockIndexBuilder receives the blocks of an sstable in order.
type blockIndexBuilder struct {
	blockIndex
	blockCount int
	separator  []byte // Of the previous block.
	endOffset  uint64 // Of the previous block.
}

func (b *blockIndexBuilder) addBlock(separator []byte, handle block.Handle) {
	if b.blockCount%restartInterval == 0 {
		b.restarts, b.separator, b.endOffset = append(b.restarts, uint32(len(b.entries))), b.separator[:0], 0
	}
	sharedLength := countSharedBytes(b.separator, separator)
	for _, field := range [...]uint64{uint64(sharedLength), uint64(len(separator) - sharedLength), handle.Offset - b.endOffset, handle.Length} {
		b.entries = binary.AppendUvarint(b.entries, field)
	}
	b.entries = append(b.entries, separator[sharedLength:]...)
	b.blockCount, b.separator, b.endOffset = b.blockCount+1, append(b.separator[:0], separator...), handle.Offset+handle.Length
}

// finishIndex returns the index without spare capacity.
func (b *blockIndexBuilder) finishIndex() *blockIndex {
	return &blockIndex{entries: slices.Clone(b.entries), restarts: slices.Clone(b.restarts)}
}

// blockIndexEntry is a decoded entry of a blockIndex.
type blockIndexEntry struct {
	sharedLength     int
	suffix           []byte
	distance, length uint64
}

func decodeBlockIndexEntry(data []byte) (decoded blockIndexEntry, remaining []byte) {
	var fields [4]uint64
	for index := range fields {
		value, size := binary.Uvarint(data)
		fields[index], data = value, data[size:]
	}
	return blockIndexEntry{sharedLength: int(fields[0]), suffix: data[:fields[1]], distance: fields[2], length: fields[3]}, data[fields[1]:]
}

// findBlock returns the first block whose separator is not below key.
func (x *blockIndex) findBlock(key []byte) (handle block.Handle, found bool) {
	restart := sort.Search(len(x.restarts), func(index int) bool {
		first, _ := decodeBlockIndexEntry(x.entries[x.restarts[index]:])
		return bytes.Compare(first.suffix, key) >= 0
	})
	separator := make([]byte, 0, 128)
	for restart = max(restart-1, 0); restart < len(x.restarts); restart++ {
		remaining := x.entries[x.restarts[restart]:]
		handle = block.Handle{}
		for count := 0; count < restartInterval && len(remaining) > 0; count++ {
			var next blockIndexEntry
			next, remaining = decodeBlockIndexEntry(remaining)
			handle = block.Handle{Offset: handle.Offset + handle.Length + next.distance, Length: next.length}
			if separator = append(separator[:next.sharedLength], next.suffix...); bytes.Compare(separator, key) >= 0 {
				return handle, true
			}
		}
	}
	return block.Handle{}, false
}

// countSharedBytes returns the length of the longest common prefix of a and b.
func countSharedBytes(a, b []byte) (length int) {
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}
