package admin

import (
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// CopyStatus counts what a cluster keeps because of failovers, in the shards that have reported.
type CopyStatus struct {
	SupersededCopies int64     `json:"superseded_copies"`
	HeldCopies       int64     `json:"held_copies"`
	HeldBytes        int64     `json:"held_bytes"`
	EvictedCopies    int64     `json:"evicted_copies"`
	EvictedBytes     int64     `json:"evicted_bytes"`
	LastEvictedAt    time.Time `json:"last_evicted_at,omitzero"`
}

func buildCopyStatus(taken *snapshot, cluster topology.Site) (status CopyStatus) {
	for _, state := range taken.shards[cluster] {
		status.SupersededCopies += state.Status.RetainedCopyCount
		for _, hold := range state.Status.Holds {
			status.HeldCopies += hold.CopyCount
			status.HeldBytes += hold.ByteCount
			status.EvictedCopies += hold.EvictedCount
			status.EvictedBytes += hold.EvictedBytes
			if evictedAt := time.UnixMilli(hold.EvictedAt); hold.EvictedAt != 0 && evictedAt.After(status.LastEvictedAt) {
				status.LastEvictedAt = evictedAt
			}
		}
	}
	return status
}
