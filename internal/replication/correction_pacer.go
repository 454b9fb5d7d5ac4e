package replication

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/scheduler"
)

// The primary serves deleted objects and revoked grants until a drain's passRecords has merged, so that pass has a deadline.
// It is elastic while it is on schedule, and otherwise bypasses the primary's governor at a bounded rate (journal/first-seconds.md).

const (
	// correctionDeadline is the age of a round at which passRecords should be durable. It is wholly elastic afterwards.
	correctionDeadline = 5 * time.Second
	// correctionSchedule is the age at which the pass should have read its last entry. The rest is for the restart and the last answers.
	correctionSchedule = 3 * time.Second
	// urgentCorrectionsPerThread is the rate of urgent records, per second. Merging them takes about a seventh of the primary's threads.
	urgentCorrectionsPerThread = 4000
	// maxElasticCorrectionBatches bounds the batches that wait for the primary's governor. They take 0.6 s at its highest slowdown.
	maxElasticCorrectionBatches = 16
	correctionPollInterval      = 10 * time.Millisecond
)

// newUrgentCorrectionLimiter returns a node's budget of urgent batches.
func newUrgentCorrectionLimiter() *rate.Limiter {
	batchRate := float64(urgentCorrectionsPerThread*runtime.GOMAXPROCS(0)) / batchLength
	return rate.NewLimiter(rate.Limit(batchRate), 1+int(2*batchRate*correctionPollInterval.Seconds()))
}

// admitCorrections waits until a standby may read the batch of passRecords that starts at position, and returns the batch's class.
// scheduler.ClassRepair lets it overtake the later passes of other shards.
func (w *worker) admitCorrections(ctx context.Context, r *round, position uint64) (scheduler.Class, error) {
	for {
		age := time.Since(r.startedAt)
		r.elasticCorrections = slices.DeleteFunc(r.elasticCorrections, (*offerBatch).isAnswered)
		if age >= correctionDeadline {
			return scheduler.ClassRepair, nil
		}
		hasElasticSlot := len(r.elasticCorrections) < maxElasticCorrectionBatches
		isLate := float64(position-r.from)/float64(r.to-r.from) < age.Seconds()/correctionSchedule.Seconds()
		if isLate && (!hasElasticSlot || w.options.Scheduler.IsDelayingOffers()) && w.urgentCorrections.Allow() {
			return scheduler.ClassUrgent, nil
		}
		if hasElasticSlot {
			return scheduler.ClassRepair, nil
		}
		select {
		case <-r.elasticCorrections[0].answered:
		case <-time.After(correctionPollInterval):
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

// isBacklogClass reports whether offers in class are the elastic part of a backlog.
func isBacklogClass(class scheduler.Class) bool {
	return class == scheduler.ClassDrain || class == scheduler.ClassRepair
}
