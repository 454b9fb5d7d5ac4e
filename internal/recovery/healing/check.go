package healing

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

// checkInterval is the time between two searches for unchecked packs.
const checkInterval = 5 * time.Second

// checkPacks verifies the packs that the other cluster has encoded, once their drain has ended, and rewrites those that fail.
func (h *packHealer) checkPacks(ctx context.Context) error {
	ctx = scheduler.WithClass(ctx, scheduler.ClassMaintenance)
	numbers, firstError := h.Shard.ListUncheckedPacks()
	failed := map[uint64]bool{}
	for _, number := range numbers {
		if h.options.Scheduler.IsDraining() || ctx.Err() != nil {
			break
		}
		if err := h.checkPack(ctx, number); errors.Is(err, packstore.ErrParityMismatch) || errors.Is(err, pack.ErrBodyCorrupt) {
			h.Logger.Error("a pack from the other cluster has failed its check", "pack", number, "error", err)
			failed[number] = true
		} else {
			firstError = cmp.Or(firstError, err)
		}
	}
	if len(failed) == 0 {
		return firstError
	}
	// Which fragments are wrong is unknown, so every body moves. A pack that keeps one stays unchecked.
	copier := h.Copier
	copier.PrefersOwnCopies = true
	err := h.replacePacks(scheduler.WithClass(ctx, scheduler.ClassRepair), &copier, func(_ *packstore.View, number uint64) bool { return !failed[number] })
	return cmp.Or(err, wait.Sleep(ctx, h.options.Delay)) // The delay separates two scans of the rows.
}

// checkPack marks a pack as checked if its parity, its manifest and its live bodies are correct. It skips one that awaits a repair.
func (h *packHealer) checkPack(ctx context.Context, number uint64) error {
	layout, err := h.Shard.GetPackLayout(number)
	if layout == nil || h.options.Packs.GetView().CountSpareFragments(layout) < layout.GetParityCount() {
		return err
	}
	usage, err := h.Shard.GetPackUsage(number)
	if err != nil || usage.IsOpen || usage.ReferenceCount == 0 { // An open pack may gain bodies.
		return err
	}
	data, err := h.options.Packs.ReadVerified(ctx, layout)
	if err == nil {
		err = h.Shard.CheckPackedBodies(ctx, &usage, data, h.options.Scheduler.RunSlice)
	}
	if err == nil {
		return h.Commit(ctx, &shard.MarkPackChecked{Number: number})
	}
	if current, lookupError := h.Shard.GetPackLayout(number); current == nil || current.Revision != layout.Revision {
		return lookupError // The pack was dropped or repaired meanwhile, which deleted fragments of layout.
	}
	return err
}
