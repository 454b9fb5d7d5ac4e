package shard

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// SetBacklogSummary stores the result of a scan of this replica's backlog in memory. summary may be nil.
func (s *Shard) SetBacklogSummary(summary *object.BacklogSummary) { s.backlogSummary.Store(summary) }

// GetBacklogSummary returns the argument of the last SetBacklogSummary, or nil.
func (s *Shard) GetBacklogSummary() *object.BacklogSummary { return s.backlogSummary.Load() }

// GetCopyProgress returns the state of the shard's last complete copy.
func (s *Shard) GetCopyProgress() CopyProgress { return s.published.Load().Copy }

// GetBacklogAge returns the age of the oldest unshipped change, or zero if there is none.
// now must be a wall clock of the shard's own cluster, because the clusters' clocks may differ.
func (s *Status) GetBacklogAge(now time.Time) time.Duration {
	if s.OldestChange.Time == 0 {
		return 0
	}
	return max(0, now.Sub(time.UnixMilli(s.OldestChange.Time)))
}
