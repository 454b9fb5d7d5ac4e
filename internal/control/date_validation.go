package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// A record accounts for every date that its cluster has seen. But a client may hold a date from
// an epoch that has not drained into that cluster, and two clocks can give the same second at different times.

const (
	// clockOffsetMargin is twice the tolerated offset between any two wall clocks.
	clockOffsetMargin = time.Minute
	// lateDateMargin bounds how far an epoch's dates are after its end. It covers the clock offset, the delay of a write and the lead of a key.
	lateDateMargin = 2*time.Minute + object.MaxDateLead*time.Millisecond
)

// DateValidator decides whether a client's date can only have been given for the content that a read returned.
type DateValidator struct {
	Configuration *Configuration // From before the read.
	Cluster       topology.Site  // That served the read.
	Now           time.Time
	// IsEpochActive reports whether Configuration.Epoch was still active after the read.
	// Otherwise a later epoch may have begun at any time since ConfirmedAt.
	IsEpochActive bool
	ConfirmedAt   time.Time
	// SelectsAmongVersions is set for a read of the current version in a versioned bucket.
	SelectsAmongVersions bool
	// ReadPrimary repeats the read on the primary. It returns nil if that fails.
	ReadPrimary func() *object.Record
}

// IdentifiesContent reports whether seconds is not before the date of record, and was not given for another content of its key.
func (v *DateValidator) IdentifiesContent(record *object.Record, seconds int64) bool {
	c, issued, date := v.Configuration, record.GetDate(), time.Unix(seconds, 0)
	isExact := seconds == issued.Time/1000
	if seconds < issued.Time/1000 || seconds <= issued.Conflict/1000 || v.SelectsAmongVersions && v.mayBelongToOtherVersion(record, date, isExact) {
		return false
	}
	if c.mayLackCollectedDate(issued.Epoch, date) {
		return false
	}
	// The issuer of a date has seen its own cluster's earlier ones.
	isFromPeer := isExact && topology.GetOwner(issued.Epoch) != v.Cluster
	for index, epoch := range c.Epochs {
		isLost := epoch.State == EpochAbandoned && (!isExact || epoch.Epoch != issued.Epoch)
		isUnseen := epoch.State != EpochDrained && topology.GetOwner(epoch.Epoch) != v.Cluster && !isFromPeer
		if (isLost || isUnseen) && c.mayHaveIssued(index, date) {
			return isExact && epoch.State == EpochActive && haveSameContentAndDate(record, v.ReadPrimary())
		}
	}
	return isFromPeer || !v.mayBelongToUnknownEpoch(date)
}

func (v *DateValidator) mayBelongToUnknownEpoch(date time.Time) bool {
	return !v.IsEpochActive && !date.Before(v.ConfirmedAt.Add(-clockOffsetMargin))
}

// mayHaveIssued reports whether date is within the period of Epochs[index]. A skipped epoch lies anywhere between its neighbors.
func (c *Configuration) mayHaveIssued(index int, date time.Time) bool {
	first, next := index, index+1
	if c.Epochs[first].Reason == ReasonSkipped {
		first--
	}
	if next < len(c.Epochs) && c.Epochs[next].Reason == ReasonSkipped {
		next++
	}
	hadEnded := next < len(c.Epochs) && date.After(c.Epochs[next].ActivatedAt.Add(lateDateMargin))
	return !hadEnded && !date.Before(c.Epochs[first].ActivatedAt.Add(-clockOffsetMargin))
}

// mayLackCollectedDate reports whether the owner of epoch may not know that a deleted object had date.
// A cluster or shard that was copied from the peer lacks the dates of the tombstones that the peer had collected.
func (c *Configuration) mayLackCollectedDate(epoch object.Epoch, date time.Time) bool {
	owner := c.Clusters[topology.GetOwner(epoch)]
	return owner != nil && (owner.Incarnation > 1 || len(owner.Restores) > 0) && slices.ContainsFunc(c.Epochs, func(record EpochRecord) bool {
		return record.Epoch == epoch && !date.After(record.ActivatedAt.Add(clockOffsetMargin))
	})
}

func haveSameContentAndDate(record, other *object.Record) bool {
	return other != nil && other.Content.Version == record.Content.Version && other.GetDate() == record.GetDate()
}

// mayBelongToOtherVersion reports whether another version than the current one may have date. A deleted version had a later
// date. Around a failover, both clusters date versions without knowing of each other's, and no merge compares those.
func (v *DateValidator) mayBelongToOtherVersion(record *object.Record, date time.Time, isExact bool) bool {
	if !isExact {
		return date.Sub(v.Now) <= clockOffsetMargin
	}
	if record.ExplicitDate != nil && record.GetVersionID() == object.NullVersionID { // A merge may have issued it, at any time.
		return true
	}
	return v.mayBelongToUnknownEpoch(date) || slices.ContainsFunc(v.Configuration.Epochs[1:], func(epoch EpochRecord) bool {
		offset := date.Sub(epoch.ActivatedAt)
		return epoch.Reason != ReasonSwitchover && epoch.Reason != ReasonAborted && -clockOffsetMargin <= offset && offset <= lateDateMargin
	})
}
