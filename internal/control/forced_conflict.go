package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// ForcedConflict records two forced failovers of which neither knew the other. No message has passed
// between them, so the order of their epochs need not be the order in which their writes were acknowledged.
type ForcedConflict struct {
	LosingEpoch  object.Epoch `json:"losing_epoch"`
	WinningEpoch object.Epoch `json:"winning_epoch"`
	MergedAt     time.Time    `json:"merged_at"`
}

func isForced(record EpochRecord) bool { return record.Reason == ReasonForced }

// recordForcedConflicts records each forced epoch of replaced that c skipped without knowing it.
func (c *Configuration) recordForcedConflicts(replaced *Configuration, now time.Time) {
	if c.ClusterVersion < release.VersionSettledKeys {
		return
	}
	own := slices.Clone(c.Epochs)
	if c.Pending != nil {
		own = append(own, *c.Pending)
	}
	for _, lost := range replaced.Epochs {
		next := slices.IndexFunc(own, func(record EpochRecord) bool { return isForced(record) && record.Epoch >= lost.Epoch })
		isUnknown := isForced(lost) && next >= 0 && own[next].Epoch != lost.Epoch
		isRecorded := slices.ContainsFunc(c.ForcedConflicts, func(conflict ForcedConflict) bool { return conflict.LosingEpoch == lost.Epoch })
		if isUnknown && !isRecorded {
			c.ForcedConflicts = append(c.ForcedConflicts, ForcedConflict{LosingEpoch: lost.Epoch, WinningEpoch: own[next].Epoch, MergedAt: now})
		}
	}
}
