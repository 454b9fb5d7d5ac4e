package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple MergeDateBound

// MergeDateBound makes a restored or rebuilt shard issue dates after those of the tombstones that its peer has collected.
// It is idempotent and has no result.
type MergeDateBound struct {
	Date int64 // In Unix milliseconds.
}

// GetClusterVersion implements release.VersionedCommand.
func (*MergeDateBound) GetClusterVersion() release.ClusterVersion {
	return release.VersionRecoveryRules
}

func (c *MergeDateBound) apply(tx *transaction) (any, error) {
	tx.state.Dates.Collected = max(tx.state.Dates.Collected, c.Date)
	return nil, nil
}

// GetDateBound returns MergeDateBound.Date for the peer. It includes the tombstones that are still stored, because the shard may
// collect one before the copy ships it. A date beyond object.MaxDateLead from now is omitted, since no later date follows it.
func (s *Shard) GetDateBound(now int64) int64 {
	dates := &s.published.Load().Dates
	if latest := max(dates.Latest, dates.Collected); !object.ExceedsDateLead(latest, now) {
		return latest
	}
	if !object.ExceedsDateLead(dates.Collected, now) {
		return max(dates.Collected, now)
	}
	return now
}
