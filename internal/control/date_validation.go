package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// A record accounts for every date that its cluster has seen. While the peer may have given other dates, only one that the peer
// itself issued or confirms is valid, whatever the clocks show. The margins serve only for dates that no record accounts for any more.

const (
	// clockOffsetMargin exceeds the offset between any two wall clocks. It follows from the offset at which a node refuses signatures.
	clockOffsetMargin = object.MaxDateLead*time.Millisecond + time.Minute
	// lateDateMargin bounds how far the dates of earlier writes are after an event. It covers the clock offset, the delay of a write and the lead of a key.
	lateDateMargin = clockOffsetMargin + time.Minute + object.MaxDateLead*time.Millisecond
)

// DateValidator decides whether a client's date can only have been given for the content that a read returned.
type DateValidator struct {
	Configuration *Configuration // From before the read.
	Cluster       topology.Site  // That served the read.
	// IsEpochActive reports whether Configuration.Epoch was still active after the read.
	IsEpochActive bool
	// PredecessorDate is that of the key's Bucket.
	PredecessorDate int64
	// SelectsAmongVersions is set for a read of the current version in a versioned bucket.
	SelectsAmongVersions bool
	// ReadPrimary repeats the read on the primary. It returns nil if that fails.
	ReadPrimary func() *object.Record
}

// IdentifiesContent reports whether seconds is not before the date of record, and was not given for another content of its key.
func (v *DateValidator) IdentifiesContent(record *object.Record, seconds int64) bool {
	c, issued, date := v.Configuration, record.GetDate(), time.Unix(seconds, 0)
	isExact := seconds == issued.Time/1000
	switch {
	case seconds < issued.Time/1000, isExact && issued.IsShared, seconds <= max(issued.Conflict/1000, v.PredecessorDate),
		v.SelectsAmongVersions && v.mayBelongToOtherVersion(record, date, isExact),
		!isExact && c.mayHaveLostAnyDate(), c.mayLackCollectedDate(issued.Epoch, date), c.mayHaveLostDate(issued.Epoch, date):
		return false
	case isExact && topology.GetOwner(issued.Epoch) != v.Cluster: // The issuer of a date has seen its own cluster's earlier ones.
		return true
	case slices.ContainsFunc(c.Epochs, v.isUndrainedPeerEpoch):
		return false
	case c.GetPrimary() != v.Cluster:
		return isExact && haveSameContentAndDate(record, v.ReadPrimary())
	}
	return v.IsEpochActive
}

func (v *DateValidator) isUndrainedPeerEpoch(epoch EpochRecord) bool {
	return epoch.State == EpochUndrained && (epoch.Reason == ReasonSkipped || topology.GetOwner(epoch.Epoch) != v.Cluster)
}

// mayHaveLostAnyDate reports whether a write-off, a forced failover, a rebuild or a restore may have lost a date, which can be arbitrarily far ahead.
func (c *Configuration) mayHaveLostAnyDate() bool {
	for _, cluster := range c.Clusters {
		if cluster.hasCopiedShards() {
			return true
		}
	}
	return slices.ContainsFunc(c.Epochs, func(epoch EpochRecord) bool { return epoch.State == EpochAbandoned || epoch.Reason == ReasonSkipped })
}

// hasCopiedShards reports whether c, which may be nil, was ever rebuilt or had a shard restored.
func (c *Cluster) hasCopiedShards() bool {
	return c != nil && (c.Incarnation > 1 || len(c.Restores) > 0)
}

// mayHaveLostDate reports whether date, a record's own, may belong to an object of an abandoned epoch, or of a bucket
// that only a replaced control group knew by this name. issuer is the epoch that issued it.
func (c *Configuration) mayHaveLostDate(issuer object.Epoch, date time.Time) bool {
	for index, epoch := range c.Epochs {
		if epoch.State == EpochAbandoned && epoch.Epoch != issuer && c.mayHaveIssued(index, date) {
			return true
		}
		followsSkipped := index > 0 && c.Epochs[index-1].Reason == ReasonSkipped
		if followsSkipped && epoch.isNearActivation(date) {
			return true
		}
	}
	return false
}

// isNearActivation reports whether writes before and after the activation of e can both have date.
func (e *EpochRecord) isNearActivation(date time.Time) bool {
	offset := date.Sub(e.ActivatedAt)
	return -clockOffsetMargin <= offset && offset <= lateDateMargin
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
	if !c.Clusters[topology.GetOwner(epoch)].hasCopiedShards() {
		return false
	}
	for index, record := range c.Epochs {
		if (record.Epoch == epoch && !date.After(record.ActivatedAt.Add(clockOffsetMargin))) || c.mayRepeatDate(index, epoch, date) {
			return true
		}
	}
	return false
}

// mayRepeatDate reports whether Epochs[index] precedes issuer, and may have had date. Until its drain, it may have had any
// date, and issuer knows those only if it has the same shards.
func (c *Configuration) mayRepeatDate(index int, issuer object.Epoch, date time.Time) bool {
	switch epoch := &c.Epochs[index]; {
	case epoch.Epoch >= issuer:
		return false
	case epoch.State == EpochActive:
		return true
	case epoch.State == EpochUndrained:
		return topology.GetOwner(epoch.Epoch) != topology.GetOwner(issuer) || epoch.Reason == ReasonSkipped || c.Epochs[index+1].Reason == ReasonRestore
	default:
		return date.Unix() <= epoch.LatestDate
	}
}

func haveSameContentAndDate(record, other *object.Record) bool {
	return other != nil && other.Content.Version == record.Content.Version && other.GetDate() == record.GetDate()
}

// mayBelongToOtherVersion reports whether another version than the current one may have date. A deleted version had a later
// date. Around a failover, both clusters date versions without knowing of each other's, and no merge compares those.
func (v *DateValidator) mayBelongToOtherVersion(record *object.Record, date time.Time, isExact bool) bool {
	if !isExact {
		return true
	}
	if record.ExplicitDate != nil && record.GetVersionID() == object.NullVersionID { // A merge may have issued it, at any time.
		return true
	}
	c, issuer := v.Configuration, record.GetDate().Epoch
	for previous, epoch := range c.Epochs[1:] {
		if epoch.Reason == ReasonSwitchover || epoch.Reason == ReasonAborted {
			continue
		}
		isAfterEnd := epoch.Epoch > issuer && epoch.Reason != ReasonSkipped && date.After(epoch.ActivatedAt) // The issuer's clock was ahead.
		// Even in the issuer's own cluster, only the drain bounds the dates of the versions that a later epoch has covered.
		isUnbounded := c.Epochs[previous].Epoch < issuer && c.Epochs[previous].State == EpochUndrained
		if isAfterEnd || isUnbounded || epoch.isNearActivation(date) || c.mayRepeatDate(previous, issuer, date) {
			return true
		}
	}
	return !v.IsEpochActive
}
