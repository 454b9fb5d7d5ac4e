package writeback

import (
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// blockBuffers is memory for the blocks of one lookup. Pebble does not add a block that it reads there to its cache.
type blockBuffers struct {
	pool  *block.BufferPool
	rows  colblk.DataBlockIter
	spans spanReader
}

// blocksPerLookup counts two levels of index blocks, and a data block before and after decompression.
const blocksPerLookup = 4

var blockBufferPool = sync.Pool{New: func() any {
	buffers := &blockBuffers{pool: new(block.BufferPool)}
	buffers.pool.Init(blocksPerLookup)
	runtime.AddCleanup(buffers, (*block.BufferPool).Release, buffers.pool) // With cgo, the memory is outside the Go heap.
	return buffers
}}
