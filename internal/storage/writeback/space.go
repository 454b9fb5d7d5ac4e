package writeback

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// A lack of space never stops the store. A flush waits for space. A compaction fails, which
// frees its output, and Pebble starts it again.
const (
	flushRetryDelay      = 100 * time.Millisecond
	compactionRetryDelay = 5 * time.Second
)

// waitingFile repeats a write that fails with ENOSPC until the store stops.
type waitingFile struct {
	vfs.File
	store *Store
}

func (f waitingFile) Write(data []byte) (totalLength int, err error) {
	err = f.store.retryWhileNoSpace(func() error {
		length, err := f.File.Write(data[totalLength:])
		totalLength += length
		return err
	})
	return totalLength, err
}

func (s *Store) retryWhileNoSpace(write func() error) error {
	for {
		if err := write(); !errors.Is(err, syscall.ENOSPC) || wait.Sleep(s.lifetime, flushRetryDelay) != nil {
			return err
		}
	}
}

// yieldingFile fails a write of a compaction once Options.MayCompact is false.
type yieldingFile struct {
	vfs.File
	store *Store
}

func (f yieldingFile) Write(data []byte) (int, error) {
	if mayCompact := f.store.options.MayCompact; mayCompact != nil && !mayCompact() {
		return 0, fmt.Errorf("the remaining space is kept for the log: %w", syscall.ENOSPC)
	}
	return f.File.Write(data)
}

// wrapCompactionFile adapts an output of a compaction. It first waits if the previous one lacked space.
func (s *Store) wrapCompactionFile(file vfs.File) vfs.File {
	if s.hasCompactionFailed.Swap(false) {
		_ = wait.Sleep(s.lifetime, compactionRetryDelay) // Pebble ends the compaction of a store that stops.
	}
	return newPausingFile(yieldingFile{File: file, store: s}, s.pauseCompaction)
}

func (s *Store) handleBackgroundError(err error) {
	if !errors.Is(err, syscall.ENOSPC) {
		s.fail(err)
	} else if !s.hasCompactionFailed.Swap(true) {
		s.options.Logger.Warn("a compaction of the index lacks space", "error", err)
	}
}

// Compact rewrites the whole store without its deleted rows. It needs as much free space as the store occupies.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.Flush(); err != nil {
		return err
	}
	s.manualCompactionCount.Add(1)
	defer s.manualCompactionCount.Add(-1)
	return s.database.Compact(ctx, []byte{treeNamespace}, catalogKey, false)
}
