package packstore

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/storage/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// Repair carries out plan under a reservation of the pack's shard, and returns the new layout
// once its fragments are durable. It deletes no fragment of layout: the caller commits the
// result and then calls DeleteReplaced. The result may replace only some of the planned fragments.
func (s *Store) Repair(ctx context.Context, layout *pack.Layout, plan Plan, reservation uint64) (pack.Layout, error) {
	if len(plan.indexes) == 0 {
		data := make([]byte, layout.Size)
		if err := s.Read(ctx, layout, 0, data); err != nil {
			return pack.Layout{}, err
		}
		return s.writePack(ctx, layout.ID, data, writeOptions{reservation: reservation})
	}
	cells, targets := make([][]byte, len(layout.Fragments)), make([]cellTarget, 0, len(plan.indexes))
	for _, index := range plan.indexes {
		cells[index] = make([]byte, layout.CellSize)
		targets = append(targets, cellTarget{index, cells[index]})
	}
	if err := s.readCells(ctx, layout, 0, targets); err != nil {
		return pack.Layout{}, err
	}
	repaired := *layout
	repaired.Revision, repaired.Fragments = reservation, slices.Clone(layout.Fragments)
	d := distribution{store: s, layout: &repaired, cells: cells, placement: plan.placement, failures: map[topology.NodeID]error{}}
	d.sendFragments(ctx, plan.indexes)

	// The placement has ignored the old fragments. One that remains may now share a node or
	// exceed the limit of a failure domain, so it must be replaced even if its disk recovers.
	for _, index := range plan.indexes {
		repaired.Fragments[index].IsDamaged = !d.isWritten(index) && !repaired.Fragments[index].IsMissing()
	}
	if !slices.ContainsFunc(plan.indexes, d.isWritten) {
		return pack.Layout{}, fmt.Errorf("repair pack %s: %w%s", layout.ID, ErrUnavailable, formatFailures(d.failures))
	}
	return repaired, nil
}
