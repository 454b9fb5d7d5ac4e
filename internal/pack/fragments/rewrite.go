package fragments

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// maxRewriteBytes is the capacity of each of a Service's semaphores. It admits four whole packs, so
	// that some are read while others are written, synced and committed.
	maxRewriteBytes = 288 << 20
	// minRewriteBytes is charged for a smaller pack, which bounds the number of concurrent rewrites.
	minRewriteBytes = 12 << 20
	// retryDelay keeps a pack that cannot be rewritten from delaying the others.
	retryDelay = 5 * time.Second
)

// rewriteGroup changes the layouts of several packs concurrently.
type rewriteGroup struct {
	*worker
	budget  *semaphore.Weighted
	running sync.WaitGroup

	mutex       sync.Mutex
	isRunning   map[uint64]bool      // By pack number.
	retryAt     map[uint64]time.Time // By pack number.
	lastFailure error
}

func (w *worker) newRewriteGroup(budget *semaphore.Weighted) *rewriteGroup {
	return &rewriteGroup{worker: w, budget: budget, isRunning: map[uint64]bool{}, retryAt: map[uint64]time.Time{}}
}

// canStart reports false while a pack is being rewritten, and for retryDelay after a failure.
func (g *rewriteGroup) canStart(number uint64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return !g.isRunning[number] && time.Until(g.retryAt[number]) <= 0
}

// planFunc plans the change of one pack. onCommit runs once the change is committed.
type planFunc func(*packstore.View, *pack.Layout) (plan packstore.Plan, onCommit func(), found bool)

// startRewrite waits for the budget, and then plans from the current view and starts the change.
func (g *rewriteGroup) startRewrite(ctx context.Context, layout *pack.Layout, makePlan planFunc) error {
	number, size := layout.ID.Number, min(max(layout.Size, minRewriteBytes), maxRewriteBytes)
	if err := g.budget.Acquire(ctx, size); err != nil {
		return err
	}
	plan, onCommit, found := makePlan(g.options.Packs.GetView(), layout)
	if !found {
		g.budget.Release(size)
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isRunning[number] = true
	g.running.Go(func() {
		defer g.budget.Release(size)
		isCommitted, err := g.rewritePack(ctx, layout, plan)
		if isCommitted {
			onCommit()
		} else if current, _ := g.Shard.GetPackLayout(number); current == nil {
			err = nil // A dropped pack is no failure.
		}
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if delete(g.isRunning, number); err != nil {
			g.retryAt[number], g.lastFailure = time.Now().Add(retryDelay), err
		}
	})
	return nil
}

// takeFailure returns the last failure since the previous call.
func (g *rewriteGroup) takeFailure() (failure error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	maps.DeleteFunc(g.retryAt, func(_ uint64, retryAt time.Time) bool { return time.Until(retryAt) <= 0 })
	failure, g.lastFailure = g.lastFailure, nil
	return failure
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
	if result.IsRefused {
		w.writer.DiscardReservations()
	}
	if err != nil || result.IsRefused {
		return false, err
	}
	return true, w.deleteReplacedFragments(ctx, layout, &rewritten)
}
