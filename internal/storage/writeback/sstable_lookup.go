package writeback

import (
	"bytes"
	"cmp"
	"context"
	"runtime"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// probeStepLength is the number of keys for which one run is probed without yielding the processor.
const probeStepLength = 4096

// keyLookup is a Pebble key, its index among the keys of the caller, and the progress of its search.
type keyLookup struct {
	key   []byte
	index int
	hash  filterHash
	// runIndex is the newest of sstableSet.runs that may have the key.
	runIndex int
	block    blockLocation
}

// blockLocation identifies a data block.
type blockLocation struct {
	table  *sstableReader
	handle block.Handle
}

// visitFlushed calls visit with the flushed version of each key, which is a deletion if there is none, and is undefined
// for a key of a dropped tree. The entry is valid during the call. pending is overwritten.
//
// Each round locates one block per key from memory, asks the kernel to read many of them, and then searches
// those. So the reads are in flight together, without a thread for each. Only a filter's false positive needs another round.
func (s *Store) visitFlushed(pending []keyLookup, visit func(keyLookup, entry)) (err error) {
	set := s.sstables.startLookup()
	if set == nil {
		return ErrClosed
	}
	defer set.lookups.Done()
	for index := range pending {
		pending[index].hash = makeFilterHash(pending[index].key)
	}
	for len(pending) > 0 && err == nil {
		if pending, err = set.locateBlocks(pending, visit); len(pending) > 0 {
			pending, err = s.readBlocks(pending, visit)
		}
	}
	if pebble.IsCorruptionError(err) {
		s.fail(err)
	}
	return err
}

// locateBlocks visits the keys that no further sstable may have. It returns the others, and those of one sstable are in the order of its blocks.
// It probes one run for all keys before the next, so that the run's filter stays in the processor's cache.
func (s *sstableSet) locateBlocks(pending []keyLookup, visit func(keyLookup, entry)) ([]keyLookup, error) {
	locatedCount := 0 // The located keys move to the start of pending.
	for endRun := 1; endRun <= len(s.runs) && locatedCount < len(pending); endRun++ {
		start := locatedCount
		for index := start; index < len(pending); index++ {
			isLocated, err := s.probeRuns(&pending[index], endRun, (*sstableReader).loadBlockIndex)
			if err != nil {
				return nil, err
			}
			if isLocated {
				pending[index], pending[locatedCount] = pending[locatedCount], pending[index]
				locatedCount++
			}
			if (index-start+1)%probeStepLength == 0 {
				runtime.Gosched()
			}
		}
		slices.SortFunc(pending[start:locatedCount], func(a, b keyLookup) int {
			if a.block.table != b.block.table {
				return cmp.Compare(a.block.table.number, b.block.table.number)
			}
			return cmp.Compare(a.block.handle.Offset, b.block.handle.Offset)
		})
	}
	for _, lookup := range pending[locatedCount:] {
		visit(lookup, entry{isDeletion: true})
	}
	return pending[:locatedCount], nil
}

// findTable returns the only sstable of a run whose bounds may include key.
func (s *sstableSet) findTable(runIndex int, key []byte) *sstableReader {
	run := s.runs[runIndex]
	if len(run) == 1 {
		return &run[0]
	}
	// An upper bound can be exclusive, and then equals the next sstable's lower bound.
	return &run[sort.Search(len(run)-1, func(index int) bool { return bytes.Compare(run[index+1].smallest, key) > 0 })]
}

// probeRuns advances lookup to the first run below endRun that may have its key, and sets its block. It reports
// false if there is none. If getIndex returns nil, the block is zero.
func (s *sstableSet) probeRuns(lookup *keyLookup, endRun int, getIndex func(*sstableReader) (*blockIndex, error)) (mayContain bool, err error) {
	for ; lookup.runIndex < endRun; lookup.runIndex++ {
		table := s.findTable(lookup.runIndex, lookup.key)
		if !table.mayContain(lookup.key, lookup.hash) {
			continue
		}
		blocks, err := getIndex(table)
		if blocks == nil {
			lookup.block = blockLocation{}
			return true, err
		}
		if handle, found := blocks.findBlock(lookup.key); found {
			lookup.block = blockLocation{table: table, handle: handle}
			return true, nil
		}
	}
	return false, nil
}

// readBlocks is searchBlocks with the reads of up to readStepLength keys in flight.
func (s *Store) readBlocks(located []keyLookup, visit func(keyLookup, entry)) (absent []keyLookup, _ error) {
	absent = located[:0]
	for step := range slices.Chunk(located, readStepLength) {
		startBlockReads(step)
		remaining, err := s.searchBlocks(step, visit)
		if err != nil {
			return nil, err
		}
		if absent = append(absent, remaining...); len(located) > readStepLength {
			runtime.Gosched()
		}
	}
	return absent, nil
}

// startBlockReads starts to load the blocks of located into the page cache, except the first span, which is read next.
func startBlockReads(located []keyLookup) {
	for _, index := findFirstSpan(located); index < len(located); {
		span, count := findFirstSpan(located[index:])
		span.startRead()
		index += count
	}
}

// startRead is blockSpan.startRead for the first block that may have a Pebble key, if the index of that block is in memory.
func (s *Store) startRead(key []byte) {
	if set := s.sstables.startLookup(); set != nil {
		defer set.lookups.Done()
		lookups := [...]keyLookup{{key: key, hash: makeFilterHash(key)}}
		getLoadedBlockIndex := func(table *sstableReader) (*blockIndex, error) { return table.blockIndex.Load(), nil }
		if _, _ = set.probeRuns(&lookups[0], len(set.runs), getLoadedBlockIndex); lookups[0].block.table != nil {
			lookups[0].block.getSpan().startRead()
		}
	}
}

// searchBlocks visits the keys that are in their blocks, and returns the others. It ignores range deletions.
func (s *Store) searchBlocks(located []keyLookup, visit func(keyLookup, entry)) (absent []keyLookup, err error) {
	buffers := blockBufferPool.Get().(*blockBuffers)
	defer blockBufferPool.Put(buffers)
	rows, current := &buffers.rows, blockLocation{}
	defer rows.Close() // It only releases the block.
	absent = located[:0]
	spanEnd := 0
	for index, lookup := range located {
		if index == spanEnd {
			span, count := findFirstSpan(located[index:])
			buffers.spans.selectSpan(span)
			spanEnd += count
		}
		if lookup.block != current {
			if err := s.openBlock(lookup.block, buffers); err != nil {
				return nil, err
			}
			current = lookup.block
		}
		if row := rows.SeekGE(lookup.key, 0); row != nil && bytes.Equal(row.K.UserKey, lookup.key) {
			visit(lookup, entry{value: row.InPlaceValue(), isDeletion: isDeletionKind(row.Kind())})
		} else {
			lookup.runIndex++
			absent = append(absent, lookup)
		}
	}
	return absent, nil
}

// openBlock makes buffers.rows read the block at location, which is in the selected span. It adds nothing to the block cache, because a data block is rarely read twice.
func (s *Store) openBlock(location blockLocation, buffers *blockBuffers) error {
	schema, comparer := s.writerOptions.KeySchema, s.writerOptions.Comparer
	decodeMetadata := func(metadata *block.Metadata, data []byte) error {
		return colblk.InitDataBlockMetadata(schema, metadata, data)
	}
	data, err := location.table.reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: buffers.pool}, &buffers.spans, location.handle, blockkind.SSTableData, decodeMetadata)
	if err != nil {
		return err
	}
	buffers.rows.InitOnce(schema, comparer, nil) // The store has no value blocks.
	return buffers.rows.InitHandle(comparer, data, block.NoTransforms)
}
