package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Reason says why an epoch began.
type Reason string

// The reasons for an epoch.
const (
	ReasonInitial    Reason = "initial"
	ReasonFailover   Reason = "failover"
	ReasonAutomatic  Reason = "automatic-failover"
	ReasonForced     Reason = "forced-failover"
	ReasonSwitchover Reason = "switchover"
	ReasonAborted    Reason = "aborted-switchover"
	ReasonRestore    Reason = "shard-restore"
	ReasonRecovery   Reason = "control-recovery"
	// ReasonSkipped marks a record that stands for all the epochs of its owner up to the next
	// record. The control group that a forced failover replaced may have activated any of them.
	ReasonSkipped Reason = "skipped"
)

// EpochState says whether the changes of an epoch have reached the other cluster.
type EpochState string

// The states of an epoch.
const (
	EpochPending   EpochState = "pending"
	EpochActive    EpochState = "active"
	EpochUndrained EpochState = "undrained"
	EpochDrained   EpochState = "drained"
	// EpochAbandoned is an undrained epoch that an operator wrote off, with its cluster or on some shards.
	EpochAbandoned EpochState = "abandoned"
)

// EpochRecord describes one epoch. Its times are wall-clock data and order nothing.
type EpochRecord struct {
	Epoch       object.Epoch `json:"epoch"`
	Reason      Reason       `json:"reason"`
	State       EpochState   `json:"state"`
	ActivatedAt time.Time    `json:"activated_at,omitzero"`
	DrainedAt   time.Time    `json:"drained_at,omitzero"`
	// AbandonedAt is set from release.VersionSettledKeys.
	AbandonedAt time.Time `json:"abandoned_at,omitzero"`
	// WrittenOffShards lists the shards that were restored while the epoch was undrained.
	WrittenOffShards []topology.ShardID `json:"written_off_shards,omitempty"`
	// LatestDate, in Unix seconds, bounds the dates that the owner had seen by the end of the epoch. The drain sets it, from release.VersionKeyUnits.
	LatestDate int64 `json:"latest_date,omitempty"`
}

// HasUndrainedEpoch reports whether an epoch before Epoch is still undrained.
func (c *Configuration) HasUndrainedEpoch() bool { return c.DrainedThrough+1 < c.Epoch }

// HasUndrainedSkippedEpoch reports whether a forced failover has skipped epochs whose changes may still be unknown.
func (c *Configuration) HasUndrainedSkippedEpoch() bool {
	for index := len(c.Epochs) - 1; index >= 0 && c.Epochs[index].Epoch > c.DrainedThrough; index-- {
		if c.Epochs[index].Reason == ReasonSkipped {
			return true
		}
	}
	return false
}

// FindEpochAt returns the epoch that was active at date, or the first one that c lists.
func (c *Configuration) FindEpochAt(date time.Time) (epoch object.Epoch) {
	for _, record := range slices.Backward(c.Epochs) {
		if epoch = record.Epoch; record.Reason != ReasonSkipped && !record.ActivatedAt.After(date) {
			break
		}
	}
	return epoch
}

// FindStaleEpoch returns the first epoch of the primary that was undrained while the other cluster was the primary, at some time after date. It returns zero if there is none.
func (c *Configuration) FindStaleEpoch(date time.Time) object.Epoch {
	firstEpoch := c.FindEpochAt(date)
	if firstEpoch == c.Epoch {
		return 0
	}
	for index, record := range c.Epochs {
		wasUndrainedAt := func(date time.Time) bool {
			return record.State == EpochUndrained || record.DrainedAt.After(date) || record.AbandonedAt.After(date)
		}
		isStalePeerEpoch := func(later EpochRecord) bool {
			return later.Epoch >= firstEpoch && topology.GetOwner(later.Epoch) != c.GetPrimary() && wasUndrainedAt(later.ActivatedAt)
		}
		if topology.GetOwner(record.Epoch) == c.GetPrimary() && wasUndrainedAt(date) && slices.ContainsFunc(c.Epochs[index+1:], isStalePeerEpoch) {
			return record.Epoch
		}
	}
	return 0
}

// ListEpochs returns the activated epochs that are in the given state, in order.
func (c *Configuration) ListEpochs(state EpochState) []object.Epoch {
	epochs := []object.Epoch{}
	for _, record := range c.Epochs {
		if record.State == state {
			epochs = append(epochs, record.Epoch)
		}
	}
	return epochs
}

// IsSwitchingOver reports whether the pending epoch is a switchover.
func (c *Configuration) IsSwitchingOver() bool {
	return c.Pending != nil && c.Pending.Reason == ReasonSwitchover
}

// getNextEpoch returns the lowest unused epoch that cluster owns.
func (c *Configuration) getNextEpoch(cluster topology.Site) object.Epoch {
	epoch := c.Epoch + 1
	if c.Pending != nil {
		epoch = c.Pending.Epoch + 1
	}
	if topology.GetOwner(epoch) != cluster {
		epoch++
	}
	return epoch
}

func (c *Configuration) activateEpoch(epoch object.Epoch, reason Reason, now time.Time) {
	c.Epochs[len(c.Epochs)-1].State = EpochUndrained
	if c.SkipsEpochs {
		// The record of c.Epoch covers the skipped epochs of its own cluster.
		c.Epochs = append(c.Epochs, EpochRecord{Epoch: c.Epoch + 1, Reason: ReasonSkipped, State: EpochUndrained})
	}
	c.Epochs = append(c.Epochs, EpochRecord{Epoch: epoch, Reason: reason, State: EpochActive, ActivatedAt: now})
	c.Epoch, c.Pending, c.Forwarding, c.SkipsEpochs = epoch, nil, false, false
	c.abortBucketDeletions()
	c.updateDrainedThrough()
}

// ListDrainable returns the indexes in Epochs of the undrained epochs of cluster
// that are drained once all of its shards have shipped through the end of the
// given epoch. The numbers skipped after an epoch count as part of it: a
// control group that a forced failover replaced may have activated them.
func (c *Configuration) ListDrainable(cluster topology.Site, through object.Epoch) []int {
	var indexes []int
	for index, record := range c.Epochs {
		if record.State == EpochUndrained && topology.GetOwner(record.Epoch) == cluster && c.getLastCoveredEpoch(index) <= through {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// getLastCoveredEpoch returns the number before the first activated epoch after Epochs[index].
func (c *Configuration) getLastCoveredEpoch(index int) object.Epoch {
	if c.Epochs[index+1].Reason == ReasonSkipped {
		index++
	}
	return c.Epochs[index+1].Epoch - 1
}

// DrainDates has EpochRecord.LatestDate for the epochs that one command drains.
type DrainDates struct {
	LatestDate   int64                  `json:",omitempty"` // Of every epoch that is not in EarlierDates.
	EarlierDates map[object.Epoch]int64 `json:",omitempty"`
}

// ComputeDrainDates returns the dates of the epochs of ListDrainable, and of the one that a switchover ends.
// getLatestDate bounds the dates seen by the end of an epoch. Each epoch gets its own bound, because no date up to it validates in a later epoch.
func (c *Configuration) ComputeDrainDates(cluster topology.Site, through object.Epoch, getLatestDate func(object.Epoch) int64) (dates DrainDates) {
	if c.IsSwitchingOver() && cluster == c.GetPrimary() && through >= c.Epoch {
		dates.LatestDate = getLatestDate(through)
	}
	for _, index := range slices.Backward(c.ListDrainable(cluster, through)) {
		date := getLatestDate(c.getLastCoveredEpoch(index))
		if dates.LatestDate = max(dates.LatestDate, date); date < dates.LatestDate {
			if dates.EarlierDates == nil {
				dates.EarlierDates = map[object.Epoch]int64{}
			}
			dates.EarlierDates[c.Epochs[index].Epoch] = date
		}
	}
	return dates
}

// settleEpochs gives the epochs of ListDrainable their final state.
func (c *Configuration) settleEpochs(cluster topology.Site, through object.Epoch, state EpochState, dates DrainDates, now time.Time) {
	for _, index := range c.ListDrainable(cluster, through) {
		c.Epochs[index].LatestDate = dates.LatestDate
		if date, found := dates.EarlierDates[c.Epochs[index].Epoch]; found {
			c.Epochs[index].LatestDate = date
		}
		if record := &c.Epochs[index]; state == EpochDrained && len(record.WrittenOffShards) == 0 {
			record.State, record.DrainedAt = EpochDrained, now
		} else {
			record.State = EpochAbandoned
			if c.ClusterVersion >= release.VersionSettledKeys {
				record.AbandonedAt = now
			}
		}
	}
	if len(c.ListDrainable(cluster, c.Epoch)) == 0 {
		delete(c.BacklogSummaries, cluster)
	}
	c.updateDrainedThrough()
}

func (c *Configuration) updateDrainedThrough() {
	c.DrainedThrough = c.Epoch - 1
	if undrained := c.ListEpochs(EpochUndrained); len(undrained) > 0 {
		c.DrainedThrough = undrained[0] - 1
	}
}

// checkPromotable returns an error if cluster must not become the primary.
func (c *Configuration) checkPromotable(cluster topology.Site) error {
	switch {
	case c.Clusters[cluster] == nil:
		return newInvalidError("site %q is not a cluster", cluster)
	case c.Clusters[cluster].Rebuilding:
		return newInvalidError("cluster %s is being rebuilt and has no complete copy yet", cluster)
	}
	return nil
}

// BeginEpoch starts to make a cluster the primary. It changes nothing if the
// cluster is the primary or is about to be, so it can be repeated.
type BeginEpoch struct {
	Cluster topology.Site
	Reason  Reason
	// ExpectedEpoch, if not zero, must be the active epoch, with none pending.
	ExpectedEpoch object.Epoch
}

func (b BeginEpoch) apply(c *Configuration, now time.Time) error {
	if err := c.checkPromotable(b.Cluster); err != nil {
		return err
	}
	if err := c.checkWatermarksComplete(b.Cluster); err != nil {
		return err
	}
	if b.ExpectedEpoch != 0 && (b.ExpectedEpoch != c.Epoch || c.Pending != nil) {
		return fmt.Errorf("%w: epoch %d is ending or has ended", ErrConflict, b.ExpectedEpoch)
	}
	switch {
	case c.Pending != nil && c.Pending.Reason == ReasonRecovery:
		return fmt.Errorf("%w: the leases of the replaced control group have yet to expire", ErrConflict)
	case c.Pending != nil && topology.GetOwner(c.Pending.Epoch) == b.Cluster:
		if c.IsSwitchingOver() {
			c.Pending.Reason = b.Reason // A failover does not wait for the drain.
		}
	case c.GetPrimary() != b.Cluster:
		c.Pending = &EpochRecord{Epoch: c.getNextEpoch(b.Cluster), Reason: b.Reason, State: EpochPending}
	case c.Pending != nil:
		// The pending epoch granted no lease, so every outstanding lease is for
		// this cluster's shards and none has to expire.
		c.activateEpoch(c.getNextEpoch(b.Cluster), b.Reason, now)
	}
	return nil
}

// ActivateEpoch activates the pending epoch. The sender must know that every
// lease of the active epoch has expired or been voided.
type ActivateEpoch struct {
	Epoch object.Epoch
	// IsDrained states that the old primary has shipped through its seals.
	IsDrained  bool
	DrainDates // Set only with IsDrained.
}

func (a ActivateEpoch) apply(c *Configuration, now time.Time) error {
	if c.Pending == nil || c.Pending.Epoch != a.Epoch {
		return fmt.Errorf("%w: epoch %d is not pending", ErrConflict, a.Epoch)
	}
	oldPrimary, reason := c.GetPrimary(), c.Pending.Reason
	if reason == ReasonSwitchover && !a.IsDrained {
		reason = ReasonFailover
	}
	c.activateEpoch(a.Epoch, reason, now)
	if a.IsDrained {
		c.settleEpochs(oldPrimary, a.Epoch-1, EpochDrained, a.DrainDates, now)
		c.Forwarding = true
	}
	return nil
}

// AbortSwitchover keeps the primary. Its shards may have sealed the active
// epoch, so it takes a fresh one.
type AbortSwitchover struct {
	Epoch object.Epoch // The pending epoch.
}

func (a AbortSwitchover) apply(c *Configuration, now time.Time) error {
	if !c.IsSwitchingOver() || c.Pending.Epoch != a.Epoch {
		return fmt.Errorf("%w: epoch %d is not a pending switchover", ErrConflict, a.Epoch)
	}
	return BeginEpoch{Cluster: c.GetPrimary(), Reason: ReasonAborted}.apply(c, now)
}

// EndForwarding clears Forwarding, if Epoch is still active.
type EndForwarding struct {
	Epoch object.Epoch
}

func (e EndForwarding) apply(c *Configuration, _ time.Time) error {
	c.Forwarding = c.Forwarding && c.Epoch != e.Epoch
	return nil
}

// RecordShipped states that every shard of a cluster has shipped through the end of an epoch.
type RecordShipped struct {
	Cluster topology.Site
	Through object.Epoch
	DrainDates
}

func (r RecordShipped) apply(c *Configuration, now time.Time) error {
	c.settleEpochs(r.Cluster, r.Through, EpochDrained, r.DrainDates, now)
	return nil
}

// RecordServing sets HasServed.
type RecordServing struct{}

func (RecordServing) apply(c *Configuration, _ time.Time) error {
	c.HasServed = true
	return nil
}
