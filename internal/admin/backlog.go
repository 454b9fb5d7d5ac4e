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

// accounts holds the sums of a cluster's shard accounts, by epoch.
type accounts map[object.Epoch]shard.Account

func sumAccounts(shards map[topology.ShardID]shardState) accounts {
	sums := accounts{}
	for _, state := range shards {
		for _, account := range state.Status.Accounts {
			sum := sums[account.Epoch]
			sum.BacklogObjects += account.BacklogObjects
			sum.BacklogBytes += account.BacklogBytes
			sum.SettledObjects += account.SettledObjects
			sum.SettledBytes += account.SettledBytes
			sum.SupersededObjects += account.SupersededObjects
			for index := range object.RegisterCount {
				sum.Applied[index] += account.Applied[index]
				sum.Superseded[index] += account.Superseded[index]
			}
			sums[account.Epoch] = sum
		}
	}
	return sums
}

type rateSample struct {
	takenAt  time.Time
	accounts accounts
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
	earlier := rateSample{takenAt: oldestComplete.takenAt, accounts: sumAccounts(oldestComplete.shards[cluster])}
	current := rateSample{takenAt: taken.takenAt, accounts: sumAccounts(shards)}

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

	epochs := slices.Sorted(maps.Keys(current.accounts))
	status.Backlog = measureBacklog(earlier, current, epochs...)
	status.BacklogAgeSeconds = &age
	for _, epoch := range epochs {
		if account := current.accounts[epoch]; account.BacklogObjects > 0 {
			entry := EpochBacklog{Epoch: epoch, Backlog: measureBacklog(earlier, current, epoch), SettledObjects: account.SettledObjects}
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
		before, after := earlier.accounts[epoch], current.accounts[epoch]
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
