package writeback

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
)

// A lack of space never stops the store. A flush waits for space. A compaction fails, which
// frees its output, and Pebble starts it again.
const compactionRetryDelay = 5 * time.Second

// getWaitingFS returns the file system of flushes and of the manifest.
func (s *Store) getWaitingFS() vfs.FS {
	return retryfs.FS{FS: s.options.FS, ShouldRetry: func(waited time.Duration) bool {
		if waited == 0 {
			s.options.Logger.Warn("a write of the index waits for free space", "directory", s.options.Directory)
		}
		return s.lifetime.Err() == nil
	}}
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

// createCompactionFile returns an output of a compaction. It first waits if the previous one lacked space.
func (s *Store) createCompactionFile(name string) (vfs.File, error) {
	if s.hasCompactionFailed.Swap(false) {
		_ = wait.Sleep(s.lifetime, compactionRetryDelay) // Pebble ends the compaction of a store that stops.
	}
	file, err := s.options.FS.Create(name, compactionCategory)
	if err != nil {
		return nil, err
	}
	return newPausingFile(yieldingFile{File: file, store: s}, s.pauseCompaction), nil
}

func (s *Store) handleBackgroundError(err error) {
	if !errors.Is(err, syscall.ENOSPC) {
		s.fail(err)
	} else if !s.hasCompactionFailed.Swap(true) {
		s.options.Logger.Warn("a compaction of the index lacks space", "error", err)
	}
}
