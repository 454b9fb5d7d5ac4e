package fragments

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/pack"
	"github.com/epochstore/epochstore/internal/storage/pack/packstore"
)

const (
	// maxRewriteBytes is the capacity of each of a Service's semaphores.
	maxRewriteBytes = 96 << 20
	// minRewriteBytes is charged for a smaller pack, which bounds the number of concurrent rewrites.
	minRewriteBytes = 4 << 20
)

// rewriteGroup changes the layouts of several packs concurrently.
type rewriteGroup struct {
	*worker
	memory  *semaphore.Weighted
	running sync.WaitGroup

	mutex         sync.Mutex
	failedNumbers []uint64
	lastFailure   error
}

// planFunc plans the change of one pack. onCommit runs once the change is committed.
type planFunc func(*packstore.View, *pack.Layout) (plan packstore.Plan, onCommit func(), found bool)

// startRewrite waits for memory, and then plans from the current view and starts the change.
func (g *rewriteGroup) startRewrite(ctx context.Context, layout *pack.Layout, makePlan planFunc) error {
	size := min(max(layout.Size, minRewriteBytes), maxRewriteBytes)
	if err := g.memory.Acquire(ctx, size); err != nil {
		return err
	}
	plan, onCommit, found := makePlan(g.options.Packs.GetView(), layout)
	if !found {
		g.memory.Release(size)
		return nil
	}
	g.running.Go(func() {
		defer g.memory.Release(size)
		isCommitted, err := g.rewritePack(ctx, layout, plan)
		if isCommitted {
			onCommit()
		} else if current, _ := g.Shard.GetPackLayout(layout.ID.Number); err != nil && current != nil { // A dropped pack is no failure.
			g.mutex.Lock()
			defer g.mutex.Unlock()
			g.failedNumbers, g.lastFailure = append(g.failedNumbers, layout.ID.Number), err
		}
	})
	return nil
}

// waitForRewrites returns the last failure.
func (g *rewriteGroup) waitForRewrites() error {
	g.running.Wait()
	return g.lastFailure
}

// rewritePack writes new fragments under a reservation, commits their layout, and only then deletes the old ones.
func (w *worker) rewritePack(ctx context.Context, layout *pack.Layout, plan packstore.Plan) (isCommitted bool, err error) {
	reservation, err := w.writer.Reserve(ctx)
	if err != nil {
		return false, err
	}
	rewritten, err := w.options.Packs.Repair(ctx, layout, plan, reservation)
	if err != nil {
		return false, errors.Join(err, w.Commit(ctx, &shard.ReleasePacks{Numbers: []uint64{reservation}}))
	}
	result, err := w.CommitPackCommand(ctx, &shard.ReplaceLayout{Layout: rewritten, PreviousRevision: layout.Revision})
	if err != nil || result.IsRefused {
		return false, err
	}
	w.options.Packs.DeleteReplaced(layout, &rewritten)
	return true, nil
}
