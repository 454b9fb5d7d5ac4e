package packstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxRepairCharge is the most memory that one repair counts as, which is about a whole pack.
const maxRepairCharge = 64 << 20

// Repair carries out plan under a reservation of the pack's shard, and returns the new layout
// once its fragments are durable. It deletes no fragment of layout: the caller commits the
// result and then calls DeleteReplaced. The result may replace only some of the planned fragments.
func (s *Store) Repair(ctx context.Context, layout *pack.Layout, plan Plan, reservation uint64) (pack.Layout, error) {
	if node, found := s.GetView().selectDelegate(layout, plan); found {
		return s.delegateRepair(ctx, node, layout, plan, reservation)
	}
	return s.executePlan(ctx, layout, plan, reservation)
}

// executePlan is Repair on this node.
func (s *Store) executePlan(ctx context.Context, layout *pack.Layout, plan Plan, reservation uint64) (pack.Layout, error) {
	indexes, memory := plan.indexes, s.layoutMemory
	if layout.IsAppendable() && len(indexes) == 0 {
		return pack.Layout{}, fmt.Errorf("pack %s is appendable, and cannot be encoded anew", layout.ID)
	}
	if len(indexes) == 0 {
		indexes = listIndexes(int(layout.DataCount))
	}
	if scheduler.GetClass(ctx) == scheduler.ClassRepair {
		memory = s.repairMemory
	}
	size := layout.CellSize * int64(len(indexes))
	if err := memory.Acquire(ctx, min(size, maxRepairCharge)); err != nil {
		return pack.Layout{}, err
	}
	defer memory.Release(min(size, maxRepairCharge))
	buffer := cellBuffers.Get(int(size))
	defer cellBuffers.Put(buffer)

	cells, targets := make([][]byte, len(layout.Fragments)), make([]cellTarget, len(indexes))
	for number, index := range indexes {
		cells[index] = slices.Clip(buffer[int64(number)*layout.CellSize:][:layout.CellSize])
		targets[number] = cellTarget{index, cells[index]}
	}
	var damagedOffsets map[int][]int64
	err := s.readCells(ctx, layout, 0, targets)
	if plan.isSalvage && errors.Is(err, ErrUnavailable) {
		damagedOffsets, err = s.salvageCells(ctx, layout, targets)
	}
	if err != nil {
		return pack.Layout{}, err
	}
	if len(plan.indexes) == 0 {
		return s.writePack(ctx, layout.ID, buffer[:layout.Size], writeOptions{reservation: reservation, keepsHeadroom: plan.keepsHeadroom})
	}
	repaired := *layout
	repaired.Revision, repaired.Fragments = reservation, slices.Clone(layout.Fragments)
	d := distribution{store: s, layout: &repaired, cells: cells, placement: plan.placement, failures: map[topology.NodeID]error{}, damagedOffsets: damagedOffsets}
	d.sendFragments(ctx, plan.indexes)

	// The placement has ignored the old fragments. One that remains may now share a node or
	// exceed the limit of a failure domain, so it must be replaced even if its disk recovers.
	for index, holders := range plan.placement.holders {
		if !d.isWritten(index) && (len(holders) == 0 || slices.Contains(plan.indexes, index)) {
			repaired.Fragments[index].IsDamaged = !repaired.Fragments[index].IsMissing()
		}
	}
	if !slices.ContainsFunc(plan.indexes, d.isWritten) {
		return pack.Layout{}, fmt.Errorf("repair pack %s: %w%s", layout.ID, ErrUnavailable, formatFailures(d.failures))
	}
	return repaired, nil
}
