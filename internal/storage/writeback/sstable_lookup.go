package writeback

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
)

// keyLookup is a Pebble key, its index among the keys of the caller, and the progress of its search.
type keyLookup struct {
	key   []byte
	index int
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
// for a key of a dropped tree. The entry is valid during the call. pending must be in key order, and is overwritten.
//
// Each round locates one block per key from memory, asks the kernel to read them all, and then searches
// them. So the reads of a round are in flight together, without a thread for each. Only a filter's false positive needs another round.
func (s *Store) visitFlushed(pending []keyLookup, visit func(keyLookup, entry)) (err error) {
	set := s.sstables.startLookup()
	if set == nil {
		return ErrClosed
	}
	defer set.lookups.Done()
	for len(pending) > 0 && err == nil {
		if pending, err = set.locateBlocks(pending, visit); len(pending) > 0 {
			startBlockReads(pending)
			pending, err = s.searchBlocks(pending, visit)
		}
	}
	if pebble.IsCorruptionError(err) {
		s.fail(err)
	}
	return err
}

// locateBlocks visits the keys that no further sstable may have. It returns the others, and those of one block are adjacent.
func (s *sstableSet) locateBlocks(pending []keyLookup, visit func(keyLookup, entry)) ([]keyLookup, error) {
	located := pending[:0]
	for _, lookup := range pending {
		switch found, err := s.locateBlock(&lookup, (*sstableReader).loadBlockIndex); {
		case err != nil:
			return nil, err
		case found:
			located = append(located, lookup)
		default:
			visit(lookup, entry{isDeletion: true})
		}
	}
	slices.SortStableFunc(located, func(a, b keyLookup) int { return cmp.Compare(a.runIndex, b.runIndex) })
	return located, nil
}

// locateBlock advances lookup to the next block that may have its key.
func (s *sstableSet) locateBlock(lookup *keyLookup, getIndex func(*sstableReader) (*blockIndex, error)) (found bool, err error) {
	for ; lookup.runIndex < len(s.runs); lookup.runIndex++ {
		run := s.runs[lookup.runIndex]
		// An upper bound can be exclusive, and then equals the next sstable's lower bound.
		table := &run[sort.Search(len(run)-1, func(index int) bool { return bytes.Compare(run[index+1].smallest, lookup.key) > 0 })]
		if !table.mayContain(lookup.key) {
			continue
		}
		blocks, err := getIndex(table)
		if blocks == nil {
			return false, err
		}
		if handle, found := blocks.findBlock(lookup.key); found {
			lookup.block = blockLocation{table: table, handle: handle}
			return true, nil
		}
	}
	return false, nil
}

// startBlockReads starts to load the blocks of located into the page cache, except the first, which is read next.
func startBlockReads(located []keyLookup) {
	for index := 1; index < len(located); index++ {
		if location := located[index].block; location != located[index-1].block {
			location.startRead()
		}
	}
}

// startRead ignores errors, which the later read reports.
func (l blockLocation) startRead() {
	_ = l.table.file.Prefetch(int64(l.handle.Offset), int64(l.handle.Length+block.TrailerLen))
}

// startRead is blockLocation.startRead for the first block that may have a Pebble key, if the index of that block is in memory.
func (s *Store) startRead(key []byte) {
	if set := s.sstables.startLookup(); set != nil {
		defer set.lookups.Done()
		lookup := keyLookup{key: key}
		getLoadedBlockIndex := func(table *sstableReader) (*blockIndex, error) { return table.blockIndex.Load(), nil }
		if found, _ := set.locateBlock(&lookup, getLoadedBlockIndex); found {
			lookup.block.startRead()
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
	for _, lookup := range located {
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

// openBlock makes buffers.rows read the block at location. It adds nothing to the block cache, because a data block is rarely read twice.
func (s *Store) openBlock(location blockLocation, buffers *blockBuffers) error {
	schema, comparer := s.writerOptions.KeySchema, s.writerOptions.Comparer
	decodeMetadata := func(metadata *block.Metadata, data []byte) error {
		return colblk.InitDataBlockMetadata(schema, metadata, data)
	}
	data, err := location.table.reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: buffers.pool}, nil, location.handle, blockkind.SSTableData, decodeMetadata)
	if err != nil {
		return err
	}
	buffers.rows.InitOnce(schema, comparer, nil) // The store has no value blocks.
	return buffers.rows.InitHandle(comparer, data, block.NoTransforms)
}
