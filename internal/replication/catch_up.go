package replication

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/scheduler"
)

// When the old primary returns, both clusters have a backlog, and the two compete for the same nodes. Only the
// old primary's makes users' reads stale. So the primary's catch-up yields to the drain, but its backlog still shrinks.

const (
	// yieldingCatchUpPercent is the rate of a yielding catch-up, in percent of the rate of new dirty entries.
	yieldingCatchUpPercent = 115
	// drainStartTimeout is how long a catch-up yields to a drain of which nothing has arrived.
	// A restart on shared cores takes up to 3 s.
	drainStartTimeout = 4 * time.Second
	// maxYieldDuration bounds what a long drain adds to the time for which the primary's changes are in one cluster only.
	maxYieldDuration  = 30 * time.Second
	yieldPollInterval = 20 * time.Millisecond
)

// admitBatch waits until r may read the batch that starts at position, and returns the batch's class.
// A backlog must not grow, so only the offers that exceed the entries added since the start of r are a drain's.
func (w *worker) admitBatch(ctx context.Context, r *round, current pass, position uint64) (scheduler.Class, error) {
	if current == passRecords && r.to-r.from > maxSteadyRoundLength && w.options.GetConfiguration().GetPrimary() != w.cluster {
		return w.admitCorrections(ctx, r, position)
	}
	for {
		_, _, tail := w.Shard.GetDirtyRange()
		addedCount := tail - r.to
		switch {
		case r.to-r.from <= maxSteadyRoundLength || r.offeredCount < addedCount:
			return scheduler.ClassIngest, nil
		case (current == passRecords && time.Since(r.startedAt) >= correctionDeadline) || !w.yieldsToDrain(r):
			return scheduler.ClassDrain, nil
		case r.offeredCount < maxSteadyRoundLength+addedCount*yieldingCatchUpPercent/100: // The constant covers the offers in flight.
			return scheduler.ClassIngest, nil
		}
		if err := wait.Sleep(ctx, yieldPollInterval); err != nil {
			return 0, err
		}
	}
}

// yieldsToDrain reports whether r is a primary's catch-up of its current epoch, beside a drain that has not stalled.
func (w *worker) yieldsToDrain(r *round) bool {
	age, configuration := time.Since(r.startedAt), w.options.GetConfiguration()
	return w.mayPull(configuration) && w.Shard.GetOldestDirty().Version.Epoch == configuration.Epoch && !w.options.IsShippingUrgent() &&
		age < maxYieldDuration && (age < drainStartTimeout || w.options.Scheduler.IsDraining())
}
