package packing

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// maxPostponedAges is the number of pack ages by which a drain can postpone packing and reclaiming. So a
	// short drain has the network and the disks to itself, and a long one cannot fill them.
	maxPostponedAges = 3
	// After a drain, packing exceeds the rate of uploads by 1/catchUpDivisor until it has caught up.
	catchUpDivisor = 4
)

// logAges tracks the position of the log before which bodies are old enough to be packed.
type logAges struct {
	samples      []logSample   // Not yet aged, oldest first.
	agedPosition uint64        // Of the latest sample that has aged.
	postponement time.Duration // Caused by drains.
}

// logSample dates a position of the log by the leader's monotonic clock.
type logSample struct {
	takenAt  time.Time
	position uint64
}

// advanceAgedPosition adds a sample at endPosition, and consumes those that have reached packAge plus the postponement.
func (a *logAges) advanceAgedPosition(endPosition uint64, packAge time.Duration, isDraining bool) {
	if len(a.samples) > 0 {
		if elapsed := time.Since(a.samples[len(a.samples)-1].takenAt); isDraining {
			a.postponement = min(a.postponement+elapsed, maxPostponedAges*packAge)
		} else {
			a.postponement = max(a.postponement-elapsed/catchUpDivisor, 0)
		}
	}
	for len(a.samples) > 0 && time.Since(a.samples[0].takenAt) >= packAge+a.postponement {
		a.agedPosition, a.samples = a.samples[0].position, a.samples[1:]
	}
	a.samples = append(a.samples, logSample{takenAt: time.Now(), position: endPosition})
}

// trackLogAges updates agedPosition until ctx ends. It runs whether or not
// the node leads a shard, so that a change of leader does not postpone packing.
func (s *Service) trackLogAges(ctx context.Context) {
	var ages logAges
	var backlogBytes int64
	var backlogShrankAt time.Time
	for {
		previousBytes := backlogBytes
		if backlogBytes = s.sumBacklogBytes(); backlogBytes < previousBytes {
			backlogShrankAt = time.Now()
		}
		isTransferring := s.options.Scheduler.IsDraining() || time.Since(backlogShrankAt) < s.getRoundInterval()
		ages.advanceAgedPosition(s.options.Log.GetEndPosition(), s.options.PackAge, isTransferring && s.options.GetConfiguration().HasUndrainedEpoch())
		s.agedPosition.Store(ages.agedPosition)
		if wait.Sleep(ctx, s.getCheckInterval()) != nil {
			return
		}
	}
}

// sumBacklogBytes returns the unshipped bytes of the shards that the node leads.
func (s *Service) sumBacklogBytes() (byteCount int64) {
	for _, group := range s.options.Host.ListGroups() {
		if !group.GetID().IsControl() && group.GetStatus().IsLeader {
			byteCount += group.GetStateMachine().(*shard.Shard).GetBacklogBytes()
		}
	}
	return byteCount
}
