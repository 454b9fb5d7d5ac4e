package admin

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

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

type rateSample struct {
	takenAt         time.Time
	countersByEpoch countersByEpoch
}

// fillBacklog sets the backlog fields of status, which stay unknown unless every shard has reported.
func fillBacklog(status *ClusterStatus, recent []*snapshot, cluster topology.Site) {
	status.BacklogByEpoch = []EpochBacklog{}
	if len(status.UnknownShards) > 0 {
		return
	}
	taken := recent[len(recent)-1]
	shards := taken.shards[cluster]
	oldestComplete := recent[slices.IndexFunc(recent, func(s *snapshot) bool { return len(s.shards[cluster]) == len(shards) })]
	earlier := rateSample{takenAt: oldestComplete.takenAt, countersByEpoch: sumCounters(oldestComplete.shards[cluster])}
	current := rateSample{takenAt: taken.takenAt, countersByEpoch: sumCounters(shards)}

	shipped := object.Epoch(math.MaxUint32).GetEndVersion()
	age, ageByEpoch := 0.0, map[object.Epoch]float64{}
	for _, state := range shards {
		shipped = object.MinVersion(shipped, state.Status.Shipped)
		age = max(age, state.BacklogAgeSeconds)
		if oldest := state.Status.OldestChange; oldest.Time != 0 {
			ageByEpoch[oldest.Version.Epoch] = max(ageByEpoch[oldest.Version.Epoch], state.BacklogAgeSeconds)
		}
	}
	status.ShippedThroughEpoch = new(shipped.GetLastEndedEpoch())

	epochs := slices.Sorted(maps.Keys(current.countersByEpoch))
	status.Backlog = measureBacklog(earlier, current, epochs...)
	status.BacklogAgeSeconds = &age
	for _, epoch := range epochs {
		if counters := current.countersByEpoch[epoch]; counters.BacklogObjects > 0 {
			entry := EpochBacklog{Epoch: epoch, Backlog: measureBacklog(earlier, current, epoch), SettledObjects: counters.SettledObjects}
			if age, found := ageByEpoch[epoch]; found {
				entry.BacklogAgeSeconds = &age
			}
			status.BacklogByEpoch = append(status.BacklogByEpoch, entry)
		}
	}
}

// measureBacklog sums the given epochs, and derives rates from the change since earlier.
func measureBacklog(earlier, current rateSample, epochs ...object.Epoch) Backlog {
	var objects, bytes, settledObjects, settledBytes, shrunkObjects, shrunkBytes int64
	for _, epoch := range epochs {
		before, after := earlier.countersByEpoch[epoch], current.countersByEpoch[epoch]
		objects += after.BacklogObjects
		bytes += after.BacklogBytes
		settledObjects += max(0, after.SettledObjects-before.SettledObjects)
		settledBytes += max(0, after.SettledBytes-before.SettledBytes)
		shrunkObjects += before.BacklogObjects - after.BacklogObjects
		shrunkBytes += before.BacklogBytes - after.BacklogBytes
	}
	backlog := Backlog{BacklogObjects: &objects, BacklogBytes: &bytes}
	seconds := current.takenAt.Sub(earlier.takenAt).Seconds()
	if seconds > 0 {
		backlog.ObjectsPerSecond = new(float64(settledObjects) / seconds)
		backlog.BytesPerSecond = new(float64(settledBytes) / seconds)
	}
	switch {
	case objects == 0:
		backlog.SecondsLeft = new(0.0)
	case shrunkObjects > 0:
		// Small objects overtake large ones, so the slower measure decides.
		secondsLeft := float64(objects) / float64(shrunkObjects) * seconds
		if shrunkBytes > 0 {
			secondsLeft = max(secondsLeft, float64(bytes)/float64(shrunkBytes)*seconds)
		}
		backlog.SecondsLeft = &secondsLeft
	}
	return backlog
}
