package rowstore

import (
	"context"

	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// walkSegment calls visit with the rows of every tree that have a body in segment.
func (s *Store) walkSegment(ctx context.Context, segment uint32, visit func(*Table, *writeback.Tree, []KeyedRow) error) error {
	for _, table := range s.getTables() {
		for _, tree := range table.getTrees() {
			err := table.walkBodyList(ctx, tree, segment, func(rows []KeyedRow) error { return visit(table, tree, rows) })
			if ignoreClosed(err) != nil {
				return ignoreStop(err)
			}
		}
	}
	return nil
}

// measureLiveBytes returns the cost of relocating the bodies in segment. It stops counting above limit.
func (s *Store) measureLiveBytes(ctx context.Context, segment uint32, limit uint64) (liveBytes uint64, err error) {
	minCost := uint32(minRelocationCost)
	if s.log.IsFull() {
		minCost = minRelocationCostWhenFull
	}
	err = s.walkSegment(ctx, segment, func(_ *Table, _ *writeback.Tree, rows []KeyedRow) error {
		for _, row := range rows {
			liveBytes += uint64(max(row.Body.Location.Length, minCost))
		}
		if liveBytes > limit {
			return StopWalk
		}
		return nil
	})
	return liveBytes, err
}

// isSegmentReferenced returns false only if no row has a body in segment, which is below the retention floor.
func (s *Store) isSegmentReferenced(ctx context.Context, segment uint32) (bool, error) {
	if liveBytes, err := s.measureLiveBytes(ctx, segment, 0); err != nil || liveBytes > 0 {
		return true, err
	}
	// A batch may have moved a body to a row or a tree that the walk had passed.
	for _, table := range s.getTables() {
		if hasList, err := table.hasBodyList(segment); err != nil || hasList {
			return true, err
		}
	}
	return false, nil
}
