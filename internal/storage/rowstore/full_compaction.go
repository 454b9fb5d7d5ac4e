package rowstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/compaction"
)

// GetRetentionFloor returns the last value of SetRetentionFloor.
func (s *Store) GetRetentionFloor() uint32 { return s.retentionFloor.Load() }

// CompactLog removes every segment below the retention floor, whatever its live share.
func (s *Store) CompactLog(ctx context.Context) error {
	if err := s.waitUntilBodiesListed(ctx); err != nil {
		return err
	}
	// The rows of an aborted import miss every later delete.
	if err := s.discardExpiredStaging(time.Now().Add(stagingLifetime)); err != nil {
		return err
	}
	// No removal of a segment prunes the list of absent bodies, which may name deleted rows.
	pruneError := segmentIndex{s}.VisitBodies(ctx, absentSegment, func(uint32) bool { return true })
	return errors.Join(pruneError, s.compactor.RemoveAll(ctx), s.log.SyncRemovals())
}

// EraseIndex removes every row that has been deleted or overwritten from the files of the index.
func (s *Store) EraseIndex(ctx context.Context) error {
	for haveEnded := (segmentIndex{s}).WatchSnapshots(); !haveEnded(); {
		if err := wait.Sleep(ctx, compaction.PollInterval); err != nil {
			return err
		}
	}
	if space := s.log.GetSpace(); space.AvailableBytes < space.IndexBytes {
		return fmt.Errorf("rewriting the index needs %d free bytes, and the disk has %d", space.IndexBytes, space.AvailableBytes)
	}
	return s.trees.Erase(ctx)
}
