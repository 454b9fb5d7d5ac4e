package rowstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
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
	return errors.Join(s.pruneListsWithoutSegment(ctx), s.compactor.RemoveAll(ctx), s.log.SyncRemovals())
}

// pruneListsWithoutSegment removes the keys of deleted rows from the body lists that no removal
// of a segment visits: that of absentSegment, and those of segments whose file is missing.
func (s *Store) pruneListsWithoutSegment(ctx context.Context) error {
	listed := map[uint32]bool{}
	for _, table := range s.getTables() {
		for _, tree := range table.getTrees() {
			if err := s.options.Scheduler.RunSlice(ctx, func() error { return addListedSegments(listed, tree) }); ignoreClosed(err) != nil {
				return err
			}
		}
	}
	for _, segment := range s.log.ListSegments() {
		delete(listed, segment.ID)
	}
	for segment := range listed {
		if err := (segmentIndex{s}).VisitBodies(ctx, segment, func(uint32) bool { return true }); err != nil {
			return err
		}
	}
	return nil
}

// EraseIndex removes every row that has been deleted or overwritten from the files of the index. It pauses for about maxPauseTotal at most.
func (s *Store) EraseIndex(ctx context.Context, maxPauseTotal time.Duration) error {
	for haveEnded := (segmentIndex{s}).WatchSnapshots(); !haveEnded(); {
		if err := wait.Sleep(ctx, compaction.PollInterval); err != nil {
			return err
		}
	}
	if space := s.log.GetSpace(); space.AvailableBytes < space.IndexBytes {
		return fmt.Errorf("rewriting the index needs %d free bytes, and the disk has %d", space.IndexBytes, space.AvailableBytes)
	}
	return s.trees.Erase(ctx, maxPauseTotal)
}

// HurryCompactions is writeback.Store.HurryCompactions.
func (s *Store) HurryCompactions() (end func()) { return s.trees.HurryCompactions() }
