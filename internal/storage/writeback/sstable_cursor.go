package writeback

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/zeebo/xxh3"
)

// maxSelectedSSTables bounds the blocks that one seek reads, and the files that an iterator keeps open.
const maxSelectedSSTables = 8

// One in selectionsPerAdmission selections adds its blocks to the block cache. That soon admits the
// index blocks, while a data block is rarely read twice and costs more to admit than to read.
const selectionsPerAdmission = 16

// sstableSelection reads a range within one directory from the few sstables whose filter has that
// directory. Pebble's iterator would open every sublevel, and cache blocks that are rarely read again.
type sstableSelection struct {
	tree      *Tree
	upper     []byte           // A Pebble key.
	cursors   []*sstableCursor // Newest first.
	buffers   *blockBuffers    // Nil if the blocks enter the block cache.
	keyBuffer []byte
	err       error // The first error.
}

// selectSSTables returns the flushed rows in [lower, upper) as of the read point. It returns nil if the range
// exceeds one directory or maxSelectedSSTables, or if a flush may have added later rows to the sstables.
// A range without a directory has an empty selection if no sstable has a key with its first byte.
func (p readPoint) selectSSTables(lower, upper []byte) *sstableSelection {
	t := p.tree
	value, isFirstByte := findRangeFirstByte(lower, upper)
	hasDirectory := len(findRangeDirectory(lower, upper)) > 0
	if !isFirstByte && !hasDirectory {
		return nil
	}
	set := t.store.sstables.startLookup()
	if set == nil {
		return nil
	}
	defer set.lookups.Done()
	if !hasDirectory {
		if set.mayHaveRows(firstByte{t.generation, value}) || t.view.Load() != p.view {
			return nil
		}
		return &sstableSelection{tree: t}
	}
	lowerKey, upperKey := t.generation.appendKey(make([]byte, 0, 128), kindRow, lower), t.generation.makeKey(kindRow, upper)
	tables := set.appendCandidates(make([]*sstableReader, 0, maxSelectedSSTables), lowerKey, upperKey)
	if len(tables) > maxSelectedSSTables || t.view.Load() != p.view {
		return nil
	}
	s := &sstableSelection{tree: t, upper: upperKey}
	for _, table := range tables {
		table.referenceCount.Add(1)
		s.cursors = append(s.cursors, &sstableCursor{selection: s, table: table})
	}
	if len(tables) > 0 && rand.N(selectionsPerAdmission) != 0 {
		s.buffers = blockBufferPool.Get().(*blockBuffers)
	}
	return s
}

// appendCandidates appends the sstables that may have a Pebble key in [lower, upper), which is within one directory.
func (s *sstableSet) appendCandidates(tables []*sstableReader, lower, upper []byte) []*sstableReader {
	filter := prefixFilter(xxh3.Hash(findRangeDirectory(lower, upper)))
	for _, run := range s.runs {
		first := sort.Search(len(run), func(index int) bool { return bytes.Compare(run[index].largest, lower) >= 0 })
		for index := first; index < len(run) && bytes.Compare(run[index].smallest, upper) < 0; index++ {
			if filter.mayMatch(run[index].directories) {
				tables = append(tables, &run[index])
			}
		}
	}
	return tables
}

func (s *sstableSelection) appendCursors(cursors []cursor) []cursor {
	for _, c := range s.cursors {
		cursors = append(cursors, c)
	}
	return cursors
}

func (s *sstableSelection) getError() error { return s.err }

func (s *sstableSelection) close() {
	for _, c := range s.cursors {
		if c.rows != nil {
			s.err = cmp.Or(s.err, c.rows.Close())
		}
		c.table.release()
	}
	if s.buffers != nil {
		blockBufferPool.Put(s.buffers)
	}
	if pebble.IsCorruptionError(s.err) {
		s.tree.store.fail(s.err)
	}
}

// sstableCursor reads one sstable of a selection. It returns the versions of a key from the
// newest to the oldest. It ignores range deletions, which cover only dropped trees.
type sstableCursor struct {
	selection *sstableSelection
	table     *sstableReader
	rows      sstable.Iterator // Nil until the first seek.
}

func (c *sstableCursor) seek(key []byte) (entry, bool) {
	s := c.selection
	if c.rows == nil {
		var blocks *block.BufferPool
		if s.buffers != nil {
			blocks = s.buffers.pool
		}
		rows, err := c.table.newIterator(blocks)
		if err != nil {
			return s.endCursor(err)
		}
		c.rows = rows
	}
	s.keyBuffer = s.tree.generation.appendKey(slices.Grow(s.keyBuffer[:0], keyPrefixSize+len(key)), kindRow, key)
	if row := c.rows.SeekGE(s.keyBuffer, 0); row != nil {
		return s.makeEntry(row.K, row.LazyValue())
	}
	return s.endCursor(c.rows.Error())
}

func (c *sstableCursor) next() (entry, bool) {
	if row := c.rows.Next(); row != nil {
		return c.selection.makeEntry(row.K, row.LazyValue())
	}
	return c.selection.endCursor(c.rows.Error())
}

func (s *sstableSelection) makeEntry(key pebble.InternalKey, lazyValue pebble.LazyValue) (entry, bool) {
	value, _, err := lazyValue.Value(nil)
	if err != nil || bytes.Compare(key.UserKey, s.upper) >= 0 {
		return s.endCursor(err)
	}
	return entry{key: key.UserKey[keyPrefixSize:], value: value, isDeletion: isDeletionKind(key.Kind())}, true
}

// endCursor records err, which may be nil, and returns what a cursor returns at its end.
func (s *sstableSelection) endCursor(err error) (entry, bool) {
	s.err = cmp.Or(s.err, err)
	return entry{}, false
}
