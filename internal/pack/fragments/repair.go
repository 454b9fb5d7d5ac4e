package fragments

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/topology"
)

// A scan is repeated after scanPauseFactor times its cost, so that a new loss soon goes first. While it has
// candidates left, it is repeated after as many times its duration, during which no repair starts.
const scanPauseFactor = 10

// repairer restores the redundancy of a shard's packs, and moves their fragments off evacuating
// disks. Every node leads some shards and every pack has its own sources and targets, so all
// nodes share the work.
type repairer struct {
	*rewriteGroup               // Its rewrites continue across scans.
	scanCost      time.Duration // Of the last scan, without its waits for the scheduler.
	nextScanAt    time.Time
}

type repairCandidate struct {
	number     uint64
	spareCount int
}

func (r *repairer) repairPacks(ctx context.Context) error {
	for time.Until(r.nextScanAt) <= 0 {
		start := time.Now()
		r.scanCost = 0
		candidates, err := r.scanPacks(ctx)
		r.nextScanAt = time.Now().Add(scanPauseFactor*r.scanCost + taskInterval)
		if err != nil {
			return err
		}
		slices.SortStableFunc(candidates, func(x, y repairCandidate) int { return cmp.Compare(x.spareCount, y.spareCount) })
		if err := r.startRepairs(ctx, candidates, time.Now().Add(scanPauseFactor*time.Since(start)+taskInterval)); err != nil {
			return err
		}
	}
	return r.takeFailure()
}

// runScanSlice adds the time that work takes to scanCost.
func (r *repairer) runScanSlice(ctx context.Context, work func() error) error {
	return r.options.Scheduler.RunSlice(ctx, func() error {
		defer func(start time.Time) { r.scanCost += time.Since(start) }(time.Now())
		return work()
	})
}

// startRepairs starts candidates in order, until deadline.
func (r *repairer) startRepairs(ctx context.Context, candidates []repairCandidate, deadline time.Time) (err error) {
	for ; len(candidates) > 0 && err == nil && time.Until(deadline) > 0; candidates = candidates[1:] {
		var layout *pack.Layout
		if layout, err = r.Shard.GetPackLayout(candidates[0].number); layout != nil {
			err = r.startRewrite(ctx, layout, r.planRepair)
		}
	}
	return err
}

func (r *repairer) planRepair(view *packstore.View, layout *pack.Layout) (packstore.Plan, func(), bool) {
	plan, found := view.PlanRepair(layout)
	return plan, func() {
		r.repairedPacks.Add(1)
		r.repairedBytes.Add(uint64(layout.Size))
	}, found
}

// scanPacks publishes the counts of the packs that need attention, and returns those that can be repaired now.
func (r *repairer) scanPacks(ctx context.Context) (candidates []repairCandidate, err error) {
	view, counts := r.options.Packs.GetView(), new(PackCounts)
	numbers, err := r.listAffectedPacks(ctx, view)
	if err != nil {
		return nil, err
	}
	for page := range slices.Chunk(numbers, pageSize) {
		err := r.runScanSlice(ctx, func() error {
			return visitLayouts(r.Shard, page, func(layout *pack.Layout) {
				spareCount := view.CountSpareFragments(layout)
				counts.addPack(layout, spareCount)
				if _, found := view.PlanRepair(layout); found && r.canStart(layout.ID.Number) {
					candidates = append(candidates, repairCandidate{layout.ID.Number, spareCount})
				}
			})
		})
		if err != nil {
			return nil, err
		}
	}
	r.counts.Store(counts)
	return candidates, nil
}

// listAffectedPacks returns the packs that are incomplete or have a fragment on a disk that is not sound.
func (r *repairer) listAffectedPacks(ctx context.Context, view *packstore.View) (numbers []uint64, err error) {
	disks, err := r.Shard.ListPackDisks()
	disks = slices.DeleteFunc(disks, func(id topology.DiskID) bool { return view.GetCondition(id) == packstore.ConditionSound })
	for from := uint64(0); len(disks) > 0 && err == nil; {
		err = r.runScanSlice(ctx, func() error {
			page, err := r.Shard.ListPacksOnDisk(disks[0], from, pageSize)
			if numbers = append(numbers, page...); len(page) == pageSize {
				from = page[pageSize-1] + 1
			} else {
				disks, from = disks[1:], 0
			}
			return err
		})
	}
	slices.Sort(numbers)
	return slices.Compact(numbers), err
}
