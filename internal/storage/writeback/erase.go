package writeback

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

// compactionStepBytes is the part of the lowest level that one manual compaction rewrites. It bounds
// the free space that Compact needs, and the time for which Pebble's own compactions wait.
const compactionStepBytes = 512 << 20

// Compact merges all levels into the lowest, which frees the space of deleted rows.
func (s *Store) Compact(ctx context.Context) error {
	defer s.HurryCompactions()()
	if err := s.Flush(); err != nil {
		return err
	}
	return s.compactInSteps(ctx, compactionStepBytes)
}

func (s *Store) compactInSteps(ctx context.Context, stepBytes uint64) error {
	levels, err := s.database.SSTables()
	if err != nil {
		return err
	}
	lower, size := []byte{treeNamespace}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		upper := table.Largest.UserKey
		if size += table.Size; size < stepBytes || slices.Equal(upper, lower) || slices.Equal(upper, catalogKey) {
			continue
		}
		if err := s.database.Compact(ctx, lower, upper, false); err != nil {
			return err
		}
		lower, size = makeSuccessor(upper), 0
	}
	return s.database.Compact(ctx, lower, catalogKey, false)
}

func makeSuccessor(key []byte) []byte { return append(slices.Clip(key), 0) }

// Erase removes from the store's files every key and value that was deleted or overwritten
// before the call. No snapshot that still shows one of them may be open.
//
// It is paced like any compaction, or faster if its pauses would add up to more than maxPauseTotal.
func (s *Store) Erase(ctx context.Context, maxPauseTotal time.Duration) error {
	s.erasurePause.Store(int64(max(maxPauseTotal/time.Duration(s.GetSizeBytes()/writeSize+1), minPause)))
	defer s.erasurePause.Store(0)
	if err := s.Flush(); err != nil {
		return err
	}
	tables, err := s.listSSTables()
	if err != nil {
		return err
	}
	var lastSequence pebble.SeqNum
	for _, table := range tables {
		lastSequence = max(lastSequence, table.LargestSeqNum)
	}
	if err := s.compactInSteps(ctx, compactionStepBytes); err != nil {
		return err
	}
	if err := s.rewriteUnmergedSSTables(ctx, lastSequence); err != nil {
		return err
	}
	return s.removeObsoleteFiles(ctx)
}

func (s *Store) listSSTables() ([]pebble.SSTableInfo, error) {
	levels, err := s.database.SSTables()
	return slices.Concat(levels...), err
}

// rewriteUnmergedSSTables rewrites the sstables that still have a sequence number up to lastSequence. A merge into
// the lowest level zeroes those. So such an sstable was moved there with its deletions, or kept old values for a snapshot.
// It also rewrites those that the current data key does not encrypt.
func (s *Store) rewriteUnmergedSSTables(ctx context.Context, lastSequence pebble.SeqNum) error {
	tables, err := s.listSSTables()
	for _, table := range tables {
		isDue := table.LargestSeqNum > 0 && table.LargestSeqNum <= lastSequence
		if err == nil && !isDue {
			isDue, err = encryptedfs.IsOutdated(s.options.FS, s.options.FS.PathJoin(s.options.Directory, getSSTableName(&table)))
		}
		if err == nil && isDue {
			key := table.Smallest.UserKey
			if err = s.rewriteKey(key); err == nil {
				err = s.database.Compact(ctx, key, makeSuccessor(key), false)
			}
		}
	}
	return err
}

// rewriteKey gives Pebble an sstable that restates the value of key, or its absence.
func (s *Store) rewriteKey(key []byte) error {
	s.flushLock <- struct{}{}
	defer func() { <-s.flushLock }()
	if err := context.Cause(s.lifetime); err != nil {
		return err
	}
	value, found, err := getValue(s.database, key, new([]byte))
	if err != nil {
		return err
	}
	defer s.waitForCompactions()
	return s.ingestSSTable(func(writer *sstable.Writer) error {
		if !found {
			return writer.Delete(key)
		}
		return writer.Set(key, value)
	})
}

// removeObsoleteFiles returns once Pebble has deleted the replaced sstables, and its present manifests, which
// hold the first and last key of each. Only edits make it replace a manifest.
func (s *Store) removeObsoleteFiles(ctx context.Context) error {
	fs, directory := s.options.FS, s.options.Directory
	obsolete, err := fs.List(directory)
	for _, name := range obsolete {
		if isOptionsFile(name) { // Pebble never reads it again, and it may be under an earlier data key.
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		}
	}
	obsolete = slices.DeleteFunc(obsolete, func(name string) bool {
		return name == flushFileName || (!isManifest(name) && !strings.HasSuffix(name, ".sst"))
	})
	for err == nil && len(obsolete) > 0 {
		if err = wait.Sleep(ctx, compactionPollInterval); err == nil && slices.ContainsFunc(obsolete, isManifest) {
			err = s.rewriteKey(catalogKey)
		}
		if err == nil {
			obsolete, err = s.selectObsoleteFiles(obsolete)
		}
	}
	if err == nil {
		err = s.reloadSSTables() // Closes the deleted files.
	}
	if err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fs, directory)
}

// selectObsoleteFiles returns those of names that exist and are not live sstables.
func (s *Store) selectObsoleteFiles(names []string) ([]string, error) {
	existing, err := s.options.FS.List(s.options.Directory)
	if err != nil {
		return nil, err
	}
	isObsolete := map[string]bool{}
	for _, name := range existing {
		isObsolete[name] = true
	}
	tables, err := s.listSSTables()
	for _, table := range tables {
		delete(isObsolete, getSSTableName(&table))
	}
	return slices.DeleteFunc(names, func(name string) bool { return !isObsolete[name] }), err
}
