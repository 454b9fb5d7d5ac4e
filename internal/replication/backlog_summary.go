package replication

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// backlogSummaryInterval is the time without a settled entry after which a drain counts as stalled.
	backlogSummaryInterval = 3 * time.Second
	// backlogSummaryPauseFactor is the ratio of the pause after a scan to the time for which that scan worked.
	backlogSummaryPauseFactor = 100
)

// backlogSummarizer lists the keys that remain in a stalled drain, so that the control
// group can permit DeleteBucket and expiry for all others. A drain that advances is not scanned.
type backlogSummarizer struct {
	*worker
	previousCount int64 // Of the entries of ended epochs and of a complete copy, at the previous call of summarizeStalledBacklog.
	nextScanAt    time.Time
}

func (s *backlogSummarizer) summarizeStalledBacklog(ctx context.Context) error {
	status, err := s.Shard.GetStatus()
	if err != nil {
		return err
	}
	var entryCount int64
	for _, counters := range status.Counters {
		if (counters.Epoch > 0 || status.IsCopying) && counters.Epoch < status.Version.Epoch {
			entryCount += counters.BacklogObjects
		}
	}
	isStalled := entryCount == s.previousCount
	s.previousCount = entryCount
	configuration := s.options.GetConfiguration()
	switch {
	case !configuration.HasUndrainedEpoch() || status.Shipped.GetLastEndedEpoch()+1 >= status.Version.Epoch:
		s.Shard.SetBacklogSummary(nil)
	case isStalled && s.isReconciled() && configuration.ClusterVersion >= release.VersionKeyUnits && time.Now().After(s.nextScanAt):
		return s.scanBacklog(scheduler.WithClass(ctx, scheduler.ClassDrain), status.Version.Epoch-1)
	}
	return nil
}

// scanBacklog publishes the summary of the epochs up to through. The shard must have logged a later epoch.
func (s *backlogSummarizer) scanBacklog(ctx context.Context, through object.Epoch) error {
	copyProgress := s.Shard.GetCopyProgress() // Before the cursor opens, so that the cursor has every entry of this copy.
	if copyProgress.IsScanning {
		return nil // The peer may lack records that have no entry yet.
	}
	cursor, err := s.Shard.OpenBacklogCursor()
	if err != nil {
		return err
	}
	summary := &object.BacklogSummary{Through: through, PeerIncarnation: copyProgress.PeerIncarnation}
	addEntry := func(entry *shard.DirtyEntry) {
		if entry.GetEpoch() <= through { // The entries of a copy have epoch 0.
			summary.Keys.AddKey(entry.Key)
		}
	}
	var workDuration time.Duration
	for err == nil && cursor.HasMore() && !summary.Keys.IsOversized() {
		err = s.options.Scheduler.RunSlice(ctx, func() error {
			defer func(start time.Time) { workDuration += time.Since(start) }(time.Now())
			return cursor.VisitEntries(filterStepLength, addEntry)
		})
	}
	s.nextScanAt = time.Now().Add(backlogSummaryPauseFactor * workDuration)
	if err = errors.Join(err, cursor.Close()); err == nil && !summary.Keys.IsOversized() {
		s.Shard.SetBacklogSummary(summary)
	}
	return err
}
