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
// length of the suffix, the suffix, the distance from the end of the previous block, and the block's length. A block has no key above its separator.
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
	b.entries = binary.AppendUvarint(binary.AppendUvarint(b.entries, uint64(sharedLength)), uint64(len(separator)-sharedLength))
	b.entries = append(b.entries, separator[sharedLength:]...)
	b.entries = binary.AppendUvarint(binary.AppendUvarint(b.entries, handle.Offset-b.endOffset), handle.Length)
	b.blockCount, b.separator, b.endOffset = b.blockCount+1, append(b.separator[:0], separator...), handle.Offset+handle.Length
}

// finishIndex returns the index without spare capacity.
func (b *blockIndexBuilder) finishIndex() *blockIndex {
	return &blockIndex{entries: slices.Clone(b.entries), restarts: slices.Clone(b.restarts)}
}

// readVarint returns the varint at offset of entries, and the offset after it.
func (x *blockIndex) readVarint(offset int) (value, next int) {
	for shift := 0; ; shift += 7 {
		part := x.entries[offset]
		if value, offset = value|int(part&0x7f)<<shift, offset+1; part < 0x80 {
			return value, offset
		}
	}
}

// readSuffix returns the suffix whose length is at offset, and the offset after it.
func (x *blockIndex) readSuffix(offset int) (suffix []byte, next int) {
	length, offset := x.readVarint(offset)
	return x.entries[offset : offset+length], offset + length
}

// findBlock returns the first block whose separator is not below key.
func (x *blockIndex) findBlock(key []byte) (handle block.Handle, found bool) {
	restart := sort.Search(len(x.restarts), func(index int) bool {
		separator, _ := x.readSuffix(int(x.restarts[index]) + 1)
		return bytes.Compare(separator, key) >= 0
	})
	for restart = max(restart-1, 0); restart < len(x.restarts); restart++ {
		handle = block.Handle{}
		matchedLength := 0 // Of the prefix that key shares with the previous separator, which is below it.
		for count, offset := 0, int(x.restarts[restart]); count < restartInterval && offset < len(x.entries); count++ {
			var sharedLength, distance, length int
			var suffix []byte
			sharedLength, offset = x.readVarint(offset)
			suffix, offset = x.readSuffix(offset)
			distance, offset = x.readVarint(offset)
			length, offset = x.readVarint(offset)
			handle = block.Handle{Offset: handle.Offset + handle.Length + uint64(distance), Length: uint64(length)}
			if sharedLength > matchedLength { // This separator is below key at the same byte.
				continue
			}
			if sharedLength < matchedLength || bytes.Compare(suffix, key[matchedLength:]) >= 0 {
				return handle, true
			}
			matchedLength += countSharedBytes(suffix, key[matchedLength:])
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
