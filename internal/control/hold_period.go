package control

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// HoldDuration is how long removed content is still held after a drain. A client may act that late on what it read before.
const HoldDuration = 24 * time.Hour

// HoldPeriod starts with a failover, after which clients may read stale state. While it is open,
// both clusters keep a held copy of any content from before the failover that a write or a merge removes.
type HoldPeriod struct {
	Epoch     object.Epoch // The number before the epoch that the failover activated. The copies are stored under it.
	StartedAt time.Time
	// SettledAt is when the epochs that the failover ended were drained or abandoned. It is zero until then.
	SettledAt time.Time
}

// IsOpen reports whether removed content is held at now. No period outlasts its copies, so a retention below HoldDuration shortens it.
func (p HoldPeriod) IsOpen(now time.Time, retention time.Duration) bool {
	return p.SettledAt.IsZero() || now.Sub(p.SettledAt) < min(HoldDuration, retention)
}

// GetExpiry returns when the copies are deleted, or zero while that is unknown.
func (p HoldPeriod) GetExpiry(retention time.Duration) time.Time {
	if p.SettledAt.IsZero() {
		return time.Time{}
	}
	return p.SettledAt.Add(retention)
}

// findHoldPeriod returns the period that the activation of records[index] started, if that was a failover. index is positive.
func findHoldPeriod(records []EpochRecord, index int) (period HoldPeriod, found bool) {
	activated, ended := &records[index], records[index-1:index]
	switch {
	case activated.Reason == ReasonSkipped:
		return period, false
	case ended[0].Reason == ReasonSkipped:
		ended = records[max(0, index-2):index]
	case !isFailover(ended[0].Epoch, activated):
		return period, false
	}
	period = HoldPeriod{Epoch: activated.Epoch - 1, StartedAt: activated.ActivatedAt, SettledAt: activated.ActivatedAt}
	for _, record := range ended {
		if record.State == EpochUndrained {
			period.SettledAt = time.Time{}
			break
		}
		for _, settledAt := range [...]time.Time{record.DrainedAt, record.AbandonedAt} {
			if settledAt.After(period.SettledAt) {
				period.SettledAt = settledAt
			}
		}
	}
	return period, true
}

// isFailover reports whether next moves the primary without waiting for the changes of previous.
func isFailover(previous object.Epoch, next *EpochRecord) bool {
	return next.Reason != ReasonSwitchover && topology.GetOwner(previous) != topology.GetOwner(next.Epoch)
}

// SelectHoldPeriods returns the period of the failover that ended epoch, followed by those that started while it was open.
// A removal during several periods is stored under the latest. records is a Configuration's Epochs. The result is empty if no failover ended epoch.
func SelectHoldPeriods(records []EpochRecord, epoch object.Epoch) (periods []HoldPeriod) {
	for index := 1; index < len(records); index++ {
		if records[index].Epoch <= epoch || records[index].Reason == ReasonSkipped {
			continue
		}
		period, found := findHoldPeriod(records, index)
		switch {
		case len(periods) == 0 && !found:
			return nil
		case len(periods) == 0, found && periods[0].IsOpen(period.StartedAt, HoldDuration):
			periods = append(periods, period)
		}
	}
	return periods
}

// GetHoldEpoch returns the Epoch of the latest period that is open at now, or zero. A pending
// failover counts, because a node may learn of its activation after the first stale read.
func (c *Configuration) GetHoldEpoch(now time.Time) object.Epoch {
	if c.ClusterVersion < release.VersionSettledKeys {
		return 0
	}
	if c.Pending != nil && isFailover(c.Epoch, c.Pending) {
		return c.Pending.Epoch - 1
	}
	for index := len(c.Epochs) - 1; index > 0; index-- {
		if period, found := findHoldPeriod(c.Epochs, index); found && period.IsOpen(now, c.Settings.GetRetention()) {
			return period.Epoch
		}
	}
	return 0
}

// HasHoldExpired reports whether the copies that are held under epoch may be deleted at now.
func (c *Configuration) HasHoldExpired(epoch object.Epoch, now time.Time) bool {
	if epoch >= c.Epoch || c.HasUndrainedEpoch() {
		return false
	}
	periods := SelectHoldPeriods(c.Epochs, epoch) // It is empty if a pending failover was never activated.
	return len(periods) == 0 || now.After(periods[0].GetExpiry(c.Settings.GetRetention()))
}
