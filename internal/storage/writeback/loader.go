package writeback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// loadFilePrefix starts the name of the sstable that a Loader is building.
const loadFilePrefix = "load-"

func isLoadFile(name string) bool { return strings.HasPrefix(name, loadFilePrefix) }

// Loader fills a new tree with sorted rows. It writes each row once, into an sstable of the lowest level
// that has room for it, and bypasses the memtables and the row cache. It is not safe for concurrent use.
//
// Until Close, batches and lookups may use only keys that the loader is not given.
// A crash keeps any prefix of the loaded rows.
type Loader struct {
	tree   *Tree
	adder  filterAdder // For the tree's nextFilter.
	path   string
	writer *sstable.Writer // Nil between two sstables.
	key    []byte
}

// NewLoader returns a loader for t, which must never have been written or read. It sizes the key filter for expectedKeyCount.
func (t *Tree) NewLoader(ctx context.Context, expectedKeyCount int64) (*Loader, error) {
	s := t.store
	l := &Loader{tree: t, adder: filterAdder{filter: newKeyFilter(expectedKeyCount)}, path: s.options.FS.PathJoin(s.options.Directory, fmt.Sprint(loadFilePrefix, t.generation))}
	s.flushLock <- struct{}{}
	t.nextFilter = l.adder.filter
	t.filter.Store(newSaturatedKeyFilter(expectedKeyCount))
	<-s.flushLock
	err := s.FlushUrgently() // It precedes any row that the stored filter would lack.
	if err == nil && s.isSpannedBelowLevel0(t.generation.makeKey(kindRow, nil)) {
		defer s.HurryCompactions()()
		err = s.database.Compact(ctx, t.generation.makeKey(kindRow, nil), t.generation.makeKey(kindLimit, nil), false)
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// isSpannedBelowLevel0 reports whether the bounds of an sstable keep loaded rows from the Pebble key on out of its level. A compaction splits it.
// That is so for the first flush of a store, and for the compactions of earlier releases.
func (s *Store) isSpannedBelowLevel0(key []byte) bool {
	levels, err := s.database.SSTables()
	return err == nil && slices.ContainsFunc(slices.Concat(levels[1:]...), func(table pebble.SSTableInfo) bool {
		return bytes.Compare(table.Smallest.UserKey, key) <= 0 && bytes.Compare(key, table.Largest.UserKey) < 0
	})
}

// AddRow adds a row whose key exceeds those since the last Commit.
func (l *Loader) AddRow(key, value []byte) (err error) {
	s := l.tree.store
	if l.writer == nil {
		options := s.pebbleOptions.MakeWriterOptions(len(s.pebbleOptions.Levels)-1, s.database.TableFormat())
		options.FilterPolicy = filterPolicy // The sstable may not reach the last level.
		if l.writer, err = s.createSSTable(l.path, options, func() { s.pauseWork(0) }); err != nil {
			return err
		}
	}
	l.adder.addHash(s.hashKey(key))
	l.key = l.tree.generation.appendKey(l.key[:0], kindRow, key)
	return l.writer.Set(l.key, value)
}

// IsFull reports whether the rows since the last Commit fill an sstable.
func (l *Loader) IsFull() bool {
	return l.writer != nil && l.writer.Raw().EstimatedSize() >= sstableSize
}

// Commit adds the rows so far to the tree.
func (l *Loader) Commit() error {
	writer, s := l.writer, l.tree.store
	if l.writer = nil; writer == nil {
		return nil
	}
	if err := writer.Close(); err != nil {
		return err
	}
	s.flushLock <- struct{}{}
	defer func() { <-s.flushLock }()
	if err := context.Cause(s.lifetime); err != nil {
		return err
	}
	if l.tree.view.Load() == nil { // A flush may already have deleted the rows of its generation.
		return ErrClosed
	}
	defer s.waitForCompactions()
	return s.ingestFile(l.path)
}

// Close discards the rows since the last Commit, and makes the tree an ordinary one.
func (l *Loader) Close() error {
	s := l.tree.store
	if l.writer != nil {
		_ = l.writer.Close() // The file is not used.
	}
	l.adder.flushHashes()
	s.flushLock <- struct{}{}
	l.tree.nextFilter = nil
	l.tree.filter.Store(l.adder.filter)
	<-s.flushLock
	return s.options.FS.RemoveAll(l.path)
}
