package fragments

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
)

// cyclePause is the time between two cycles of a layoutOptimizer.
const cyclePause = 10 * time.Second

// layoutOptimizer cycles through the packs of a shard. It re-encodes those for which the cluster
// now permits a cheaper code, and moves fragments from full disks to empty ones.
type layoutOptimizer struct {
	*worker
	nextNumber  uint64
	nextCycleAt time.Time
	hasChanged  atomic.Bool // A pack of the current page was improved.
}

// improveLayouts visits pages of packs until one needs no change.
func (o *layoutOptimizer) improveLayouts(ctx context.Context) error {
	if o.options.Scheduler.IsDraining() {
		return nil
	}
	for time.Until(o.nextCycleAt) <= 0 {
		if dependents, err := o.ListDependentReplicas(ctx); err != nil || len(dependents) > 0 {
			return err // The replaced fragments could not be deleted.
		}
		var layouts []*pack.Layout
		err := o.options.Scheduler.RunSlice(ctx, func() error {
			return o.Shard.ScanPackLayouts(o.nextNumber, func(layout *pack.Layout) bool {
				layouts = append(layouts, layout)
				return len(layouts) < pageSize
			})
		})
		if len(layouts) == pageSize {
			o.nextNumber = layouts[pageSize-1].ID.Number + 1
		} else {
			o.nextNumber, o.nextCycleAt = 0, time.Now().Add(cyclePause)
		}
		group := o.newRewriteGroup(o.layoutBudget)
		for ; len(layouts) > 0 && err == nil; layouts = layouts[1:] {
			err = group.startRewrite(ctx, layouts[0], o.planImprovement)
		}
		group.running.Wait()
		if err := errors.Join(err, group.takeFailure()); !o.hasChanged.Swap(false) || err != nil {
			return err
		}
	}
	return nil
}

func (o *layoutOptimizer) planImprovement(view *packstore.View, layout *pack.Layout) (packstore.Plan, func(), bool) {
	if view.CountSpareFragments(layout) < layout.GetParityCount() {
		return packstore.Plan{}, nil, false
	}
	counter := &o.reencodedPacks
	plan, found := view.PlanEncoding(layout)
	if !found {
		counter = &o.movedFragments
		plan, found = view.PlanMove(layout)
	}
	return plan, func() {
		counter.Add(1)
		o.hasChanged.Store(true)
	}, found
}
