package shard

import "time"

// GetBacklogAge returns the age of the oldest unshipped change, or zero if there is none.
// now must be a wall clock of the shard's own cluster, because the clusters' clocks may differ.
func (s *Status) GetBacklogAge(now time.Time) time.Duration {
	if s.OldestChange.Time == 0 {
		return 0
	}
	return max(0, now.Sub(time.UnixMilli(s.OldestChange.Time)))
}
