package writeback

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/sstable/block"
)

func TestBlockIndexMatchesBinarySearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawKey := func() []byte {
		key := bytes.Repeat([]byte{'a'}, 130*random.IntN(2))
		for range random.IntN(6) {
			key = append(key, byte('a'+random.IntN(3)))
		}
		return key
	}
	for blockCount := range 5 * restartInterval {
		separators, handles := make([][]byte, blockCount), make([]block.Handle, blockCount)
		for index := range separators {
			separators[index] = drawKey() // Separators repeat if the versions of a key span blocks.
		}
		slices.SortFunc(separators, bytes.Compare)
		var builder blockIndexBuilder
		for index, offset := 0, uint64(0); index < blockCount; index++ {
			handles[index] = block.Handle{Offset: offset, Length: 1 + random.Uint64N(1<<20)}
			builder.addBlock(separators[index], handles[index])
			offset += handles[index].Length + block.TrailerLen
		}
		blocks := builder.finishIndex()
		for range 100 {
			key := drawKey()
			expectedIndex, _ := slices.BinarySearchFunc(separators, key, bytes.Compare)
			if handle, found := blocks.findBlock(key); found != (expectedIndex < blockCount) || (found && handle != handles[expectedIndex]) {
				t.Fatalf("findBlock(%q) = %v, %t; expected block %d of %d", key, handle, found, expectedIndex, blockCount)
			}
		}
	}
}
