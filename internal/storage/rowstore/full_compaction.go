package rowstore

import (
	"context"
	"fmt"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// GetRetentionFloor returns the last value of SetRetentionFloor.
func (s *Store) GetRetentionFloor() uint32 { return s.retentionFloor.Load() }

// CompactLog removes every segment below the retention floor, whatever its live share.
func (s *Store) CompactLog(ctx context.Context) error {
	c := s.compactor
	if err := s.waitUntilBodiesListed(ctx); err != nil {
		return err
	}
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	c.limiter.SetLimit(rate.Inf) // Each cycle sets its own limit.
	for floor := s.GetRetentionFloor(); ; {
		if err := c.step(ctx); err != nil {
			return err
		}
		if len(c.emptied) > 0 { // An export still refers to them.
			if err := wait.Sleep(ctx, compactionPollInterval); err != nil {
				return err
			}
			continue
		}
		segments := s.log.ListSegments()
		if len(segments) == 1 || segments[0].ID >= floor {
			return nil
		}
		if err := c.emptySegment(ctx, segments[0].ID); err != nil {
			return err
		}
	}
}

func (c *compactor) emptySegment(ctx context.Context, segment uint32) error {
	const attemptCount = 3 // A batch can move a body behind the walk.
	for range attemptCount {
		if err := c.relocateSegment(ctx, segment); err != nil {
			return err
		}
		if err := c.markEmptied(ctx, []uint32{segment}); err != nil || len(c.emptied) > 0 {
			return err
		}
	}
	return fmt.Errorf("segment %d of the log: %w", segment, ErrBodyCorrupt)
}

// CompactIndex rewrites the index without its deleted and overwritten rows.
func (s *Store) CompactIndex(ctx context.Context) error {
	if space := s.log.GetSpace(); space.AvailableBytes < space.IndexBytes {
		return fmt.Errorf("rewriting the index needs %d free bytes, and the disk has %d", space.IndexBytes, space.AvailableBytes)
	}
	return s.trees.Compact(ctx)
}
