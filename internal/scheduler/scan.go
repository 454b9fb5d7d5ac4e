package scheduler

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

// scanDutyDivisor limits a periodic scan to this fraction of one processor while the node has users. A scan has
// hours to finish, so it need not take the latency that the governor would allow it (journal/index-background-work.md).
const scanDutyDivisor = 8

// PauseScan follows a step of a periodic scan that has taken stepDuration.
func (s *Scheduler) PauseScan(ctx context.Context, stepDuration time.Duration) error {
	if !s.MustYield(ctx) {
		return nil
	}
	return wait.Sleep(ctx, (scanDutyDivisor-1)*min(stepDuration, maxSliceCost))
}
