package healing

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
)

// checkInterval is the time between two searches for unchecked packs.
const checkInterval = 5 * time.Second

// checkPacks checks the packs that the other cluster has encoded, once their drain has ended.
func (h *packHealer) checkPacks(ctx context.Context) error {
	ctx = admission.WithClass(ctx, admission.ClassMaintenance)
	numbers, firstError := h.Shard.GetPackTable().ListUnchecked()
	var failed []uint64
	for _, number := range numbers {
		if h.Scheduler.IsDraining() || ctx.Err() != nil {
			break
		}
		switch err := h.checkPack(ctx, number); {
		case errors.Is(err, packstore.ErrParityMismatch) || errors.Is(err, pack.ErrBodyCorrupt):
			h.Logger.Error("a pack from the other cluster has failed its check", "pack", number, "error", err)
			failed = append(failed, number)
		case firstError == nil:
			firstError = err
		}
	}
	if len(failed) == 0 {
		return firstError
	}
	// Which fragments are wrong is unknown, so the packs are rewritten. One that keeps a body stays unchecked.
	rewriter := h.Copier
	rewriter.PrefersOwnCopies = true
	err := rewriter.ReplacePacks(admission.WithClass(ctx, admission.ClassRepair), failed, func() bool { return true })
	return cmp.Or(err, wait.Sleep(ctx, h.options.Delay)) // The delay separates two scans of the rows.
}

// checkPack marks a pack as checked if its parity, its manifest and its live bodies are correct. It skips one that awaits a repair.
func (h *packHealer) checkPack(ctx context.Context, number uint64) error {
	layout, err := h.Shard.GetPackTable().GetLayout(number)
	if layout == nil || h.options.Packs.GetView().CountSpareFragments(layout) < layout.GetParityCount() {
		return err
	}
	usage, err := h.Shard.GetPackTable().GetUsage(number)
	if err != nil || usage.IsOpen || usage.ReferenceCount == 0 { // An open pack may gain bodies.
		return err
	}
	data, err := h.options.Packs.ReadVerified(ctx, layout)
	if err == nil {
		err = h.Shard.CheckPackedBodies(ctx, &usage, data, h.Scheduler.RunSlice)
	}
	if err == nil {
		return h.Commit(ctx, &shard.MarkPackChecked{Number: number})
	}
	if current, lookupError := h.Shard.GetPackTable().GetLayout(number); current == nil || current.Revision != layout.Revision {
		return lookupError // The pack was dropped or repaired meanwhile, which deleted fragments of layout.
	}
	return err
}
