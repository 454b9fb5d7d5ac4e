package receiver

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/shard"
)

// flushPollInterval also separates the batches that resume after a flush, which together could fill the memtables again.
const flushPollInterval = 4 * time.Millisecond

// waitForFlush keeps a backlog's merges from taking the part of the memtables that users' writes need until a flush ends.
func (w *Worker) waitForFlush(ctx context.Context) error {
	if admission.GetClass(ctx) != admission.ClassDrain || !w.Shard.IsFlushBehind() {
		return nil
	}
	if err := wait.AcquireSlot(ctx, w.flushWaitLock); err != nil {
		return err
	}
	defer func() { <-w.flushWaitLock }()
	for {
		if err := wait.Sleep(ctx, flushPollInterval); err != nil || !w.Shard.IsFlushBehind() {
			return err
		}
	}
}

// proposeMerge commits batch. Only one slow merge is in the log at a time, so that users' writes wait for no more than one.
func (w *Worker) proposeMerge(ctx context.Context, batch *receivedBatch) (any, error) {
	if err := w.waitForFlush(ctx); err != nil {
		return nil, err
	}
	isSlow, err := w.Shard.HasManyKeyEdits(batch.merge)
	if err != nil {
		return nil, err
	}
	if isSlow && !batch.merge.IsPull {
		if err := wait.AcquireSlot(ctx, w.slowMergeLock); err != nil {
			return nil, err
		}
		defer func() { <-w.slowMergeLock }()
	}
	return w.Propose(ctx, shard.EncodeCommand(batch.merge, batch.bodies...))
}
