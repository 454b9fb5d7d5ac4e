package admin

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// objectCostBytes weighs an object against bytes of content, so that progress follows both.
	objectCostBytes = 4 << 10
	stallTimeout    = 15 * time.Second
)

// ShippingState says whether a backlog moves.
type ShippingState string

// The states of a backlog.
const (
	ShippingUnknown ShippingState = "unknown"
	ShippingIdle    ShippingState = "idle" // The backlog is empty.
	ShippingActive  ShippingState = "shipping"
	ShippingBlocked ShippingState = "blocked" // The other cluster does not reply.
	ShippingStalled ShippingState = "stalled" // It replies, but no object or chunk has shipped for stallTimeout.
)

// Backlog measures the changes that the other cluster has yet to merge.
type Backlog struct {
	Shipping          ShippingState `json:"shipping"`
	BacklogObjects    *int64        `json:"backlog_objects"`
	BacklogBytes      *int64        `json:"backlog_bytes"`
	BacklogAgeSeconds *float64      `json:"backlog_age_seconds"` // Of the oldest change.
	// RemainingBytes is BacklogBytes less the chunks that unfinished transfers have delivered.
	RemainingBytes   *int64   `json:"remaining_bytes"`
	ObjectsPerSecond *float64 `json:"objects_per_second"`
	BytesPerSecond   *float64 `json:"bytes_per_second"`
	SecondsLeft      *float64 `json:"seconds_left"` // Unknown while the backlog does not shrink.
	// Progress is the shipped share, from 0 to 1, of a cluster's peak backlog. It is unknown while replication keeps up.
	Progress *float64 `json:"progress"`
}

// EpochBacklog is the part of a backlog that was written in one epoch.
type EpochBacklog struct {
	Epoch object.Epoch `json:"epoch"`
	Backlog
	SettledObjects int64 `json:"settled_objects"`
}

// countersByEpoch holds the sums of a cluster's shard counters, by epoch.
type countersByEpoch map[object.Epoch]shard.EpochCounters

func sumCounters(shards map[topology.ShardID]shardState) countersByEpoch {
	sums := countersByEpoch{}
	for _, state := range shards {
		for _, counters := range state.Status.Counters {
			sum := sums[counters.Epoch]
			sum.BacklogObjects += counters.BacklogObjects
			sum.BacklogBytes += counters.BacklogBytes
			sum.SettledObjects += counters.SettledObjects
			sum.SettledBytes += counters.SettledBytes
			sum.SupersededObjects += counters.SupersededObjects
			for index := range object.RegisterCount {
				sum.Applied[index] += counters.Applied[index]
				sum.Superseded[index] += counters.Superseded[index]
			}
			sums[counters.Epoch] = sum
		}
	}
	return sums
}

// fillBacklog sets the backlog fields of status, which stay unknown unless every shard has reported.
func fillBacklog(status *ClusterStatus, taken *snapshot, cluster topology.Site) {
	status.Shipping, status.BacklogByEpoch, status.SupersededByEpoch = ShippingUnknown, []EpochBacklog{}, map[object.Epoch]int64{}
	if len(status.UnknownShards) > 0 {
		return
	}
	shards := taken.shards[cluster]
	shipped := object.Epoch(math.MaxUint32).GetEndVersion()
	age, ageByEpoch := 0.0, map[object.Epoch]float64{}
	status.DeferredObjects, status.ShippedCorrections = new(int64), new(true)
	for _, state := range shards {
		*status.DeferredObjects += state.Status.DeferredObjects
		*status.ShippedCorrections = *status.ShippedCorrections && state.Status.ShippedCorrections
		if seconds := state.Progress.RoundTrip.Seconds(); seconds > 0 && (status.LinkRoundTripSeconds == nil || seconds < *status.LinkRoundTripSeconds) {
			status.LinkRoundTripSeconds = &seconds
		}
		shipped = object.MinVersion(shipped, state.Status.Shipped)
		age = max(age, state.BacklogAgeSeconds)
		if oldest := state.Status.OldestChange; oldest.Time != 0 {
			ageByEpoch[oldest.Version.Epoch] = max(ageByEpoch[oldest.Version.Epoch], state.BacklogAgeSeconds)
		}
	}
	status.ShippedThroughEpoch = new(shipped.GetLastEndedEpoch())

	sums := sumCounters(shards)
	epochs := slices.Sorted(maps.Keys(sums))
	status.Backlog = measureBacklog(shards, epochs...)
	status.BacklogAgeSeconds = &age
	if peak, found := taken.findBacklogs().Peaks[cluster]; found && *status.BacklogObjects > 0 && age >= control.SteadyBacklogAge.Seconds() {
		remaining := computeCost(*status.BacklogObjects, *status.RemainingBytes)
		status.Progress = new(1 - remaining/max(remaining, computeCost(peak.Objects, peak.Bytes)))
	}
	for _, epoch := range epochs {
		counters := sums[epoch]
		if status.SupersededByEpoch[epoch] = counters.SupersededObjects; counters.BacklogObjects > 0 {
			entry := EpochBacklog{Epoch: epoch, Backlog: measureBacklog(shards, epoch), SettledObjects: counters.SettledObjects}
			if age, found := ageByEpoch[epoch]; found {
				entry.BacklogAgeSeconds = &age
			}
			status.BacklogByEpoch = append(status.BacklogByEpoch, entry)
		}
	}
}

// markBlocked overrides the leaders, which need replication.PeerSilenceLimit to notice that the other cluster is down.
func (s *ClusterStatus) markBlocked() {
	for index := range s.BacklogByEpoch {
		s.BacklogByEpoch[index].Shipping, s.BacklogByEpoch[index].SecondsLeft = ShippingBlocked, nil
	}
	if len(s.BacklogByEpoch) > 0 {
		s.Shipping, s.SecondsLeft = ShippingBlocked, nil
	}
}

func computeCost[Number int64 | float64](objects, bytes Number) float64 {
	return float64(objects*objectCostBytes + bytes)
}

// measureBacklog sums what the shards' leaders report about the given epochs.
func measureBacklog(shards map[topology.ShardID]shardState, epochs ...object.Epoch) Backlog {
	var objects, bytes, remainingBytes int64
	var shipping, shrinkage replication.Rate
	var hasReply, isActive bool
	for _, state := range shards {
		for _, counters := range state.Status.Counters {
			if !slices.Contains(epochs, counters.Epoch) {
				continue
			}
			progress := state.Progress.Epochs[counters.Epoch]
			if counters.Epoch != 0 && counters.Epoch < state.Status.Version.Epoch {
				progress.Shrinkage = progress.Shipping // An ended epoch does not grow, though the window may hold its last writes.
			}
			objects += counters.BacklogObjects
			bytes += counters.BacklogBytes
			remainingBytes += max(0, counters.BacklogBytes-progress.StagedBytes)
			shipping, shrinkage = shipping.Add(progress.Shipping), shrinkage.Add(progress.Shrinkage)
			if counters.BacklogObjects > 0 && state.Progress.PeerSilence < replication.PeerSilenceLimit {
				hasReply, isActive = true, isActive || progress.IdleDuration < stallTimeout
			}
		}
	}
	backlog := Backlog{
		BacklogObjects: &objects, BacklogBytes: &bytes, RemainingBytes: &remainingBytes,
		ObjectsPerSecond: new(max(0, shipping.Objects)), BytesPerSecond: new(max(0, shipping.Bytes)),
	}
	switch {
	case objects == 0:
		backlog.Shipping, backlog.SecondsLeft = ShippingIdle, new(0.0)
	case !hasReply:
		backlog.Shipping = ShippingBlocked
	case !isActive:
		backlog.Shipping = ShippingStalled
	default:
		backlog.Shipping, backlog.SecondsLeft = ShippingActive, estimateSecondsLeft(objects, remainingBytes, shrinkage)
	}
	return backlog
}

func estimateSecondsLeft(objects, bytes int64, shrinkage replication.Rate) *float64 {
	costPerSecond := computeCost(shrinkage.Objects, shrinkage.Bytes)
	// Small objects overtake large ones, so their rate says nothing about a backlog that is mostly content.
	if costPerSecond <= 0 || (shrinkage.Bytes <= 0 && bytes > objects*objectCostBytes) {
		return nil
	}
	seconds := computeCost(objects, bytes) / costPerSecond
	if shrinkage.Bytes > 0 {
		seconds = max(seconds, float64(bytes)/shrinkage.Bytes)
	}
	return &seconds
}
