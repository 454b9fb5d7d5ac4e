package control

import (
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

// Backlog measures the changes that the other cluster had yet to merge at the time of a report.
type Backlog struct {
	Objects int64         `json:"objects,omitempty"`
	Bytes   int64         `json:"bytes,omitempty"`
	Age     time.Duration `json:"age,omitempty"` // Of the oldest change.
	// SilentSince is when the reports stopped, on the control leader's wall clock, or zero while they arrive.
	SilentSince time.Time `json:"silent_since,omitzero"`
}

// Backlogs holds the last reported Backlog of every shard. It changes every second, so it is
// replicated beside the Configuration. It outlives a control leader that fails with the primary.
type Backlogs struct {
	Sequence uint64                      `json:"sequence"` // Rises with every change.
	Shards   map[topology.Site][]Backlog `json:"shards"`
	// Peaks holds the highest Objects and Bytes of each cluster since its Age was last
	// below SteadyBacklogAge. The progress of a drain is measured against them.
	Peaks map[topology.Site]Backlog `json:"peaks,omitempty"`
}

// SteadyBacklogAge is the Age below which replication keeps up with the writes.
const SteadyBacklogAge = 2 * time.Second

// ComputePeaks returns the Peaks of b, given those of its predecessor.
func (b Backlogs) ComputePeaks(previous map[topology.Site]Backlog) map[topology.Site]Backlog {
	peaks := map[topology.Site]Backlog{}
	for cluster := range b.Shards {
		total, _ := b.GetTotal(cluster)
		var peak Backlog
		if total.Age >= SteadyBacklogAge {
			peak = previous[cluster]
		}
		peaks[cluster] = Backlog{Objects: max(peak.Objects, total.Objects), Bytes: max(peak.Bytes, total.Bytes)}
	}
	return peaks
}

// GetTotal returns the sum of the backlogs of cluster, with the highest Age and the latest
// SilentSince. It reports false if this control group has never had reports from all of its shards.
func (b Backlogs) GetTotal(cluster topology.Site) (total Backlog, isKnown bool) {
	for _, backlog := range b.Shards[cluster] {
		total.Objects += backlog.Objects
		total.Bytes += backlog.Bytes
		total.Age = max(total.Age, backlog.Age)
		if backlog.SilentSince.After(total.SilentSince) {
			total.SilentSince = backlog.SilentSince
		}
	}
	return total, len(b.Shards[cluster]) > 0
}

// GetBacklogs returns what a replica of the control group has applied. group may be nil.
func GetBacklogs(group *multiraft.Group) Backlogs {
	if group == nil {
		return Backlogs{}
	}
	return GetState(group).backlogs
}
