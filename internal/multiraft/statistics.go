package multiraft

import (
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/scheduler/stage"
)

// Statistics holds the counters of a Host, cumulative since Open, and its gauges.
type Statistics struct {
	GroupCount      int
	LeaderCount     int
	RecoveringCount int
	// These are the results of Scheduler.GetSlowdowns.
	ElasticSlowdown, ElasticDiskSlowdown float64

	Rounds             uint64 // Iterations of the Raft loop.
	FramesSent         uint64
	ProposedCommands   uint64
	ProposedEntries    uint64
	AppliedCommands    uint64
	AppliedBatches     uint64
	ReadIndexes        uint64 // Quorum confirmations, each for a batch of reads.
	OverloadRefusals   uint64
	ElectionsWon       uint64
	Checkpoints        uint64
	BackfilledBytes    uint64 // Entry data read back from the log for lagging followers.
	SnapshotsExported  uint64
	SnapshotsInstalled uint64
	Recoveries         uint64 // Replicas that started old or empty.
}

type counters struct {
	rounds, framesSent                    atomic.Uint64
	proposedCommands, proposedEntries     atomic.Uint64
	appliedCommands, appliedBatches       atomic.Uint64
	readIndexes, overloadRefusals         atomic.Uint64
	electionsWon, checkpoints             atomic.Uint64
	backfilledBytes, recoveries           atomic.Uint64
	snapshotsExported, snapshotsInstalled atomic.Uint64
}

// GetStatistics returns the current counters.
func (h *Host) GetStatistics() Statistics {
	c := &h.counters
	statistics := Statistics{
		Rounds:             c.rounds.Load(),
		FramesSent:         c.framesSent.Load(),
		ProposedCommands:   c.proposedCommands.Load(),
		ProposedEntries:    c.proposedEntries.Load(),
		AppliedCommands:    c.appliedCommands.Load(),
		AppliedBatches:     c.appliedBatches.Load(),
		ReadIndexes:        c.readIndexes.Load(),
		OverloadRefusals:   c.overloadRefusals.Load(),
		ElectionsWon:       c.electionsWon.Load(),
		Checkpoints:        c.checkpoints.Load(),
		BackfilledBytes:    c.backfilledBytes.Load(),
		SnapshotsExported:  c.snapshotsExported.Load(),
		SnapshotsInstalled: c.snapshotsInstalled.Load(),
		Recoveries:         c.recoveries.Load(),
	}
	statistics.ElasticSlowdown, statistics.ElasticDiskSlowdown = h.options.Scheduler.GetSlowdowns()
	for _, group := range *h.groups.Load() {
		status := group.GetStatus()
		statistics.GroupCount++
		if status.IsLeader {
			statistics.LeaderCount++
		}
		if status.Recovering {
			statistics.RecoveringCount++
		}
	}
	return statistics
}

// GetStages returns the node's histograms of write stages, of which the host fills its own.
func (h *Host) GetStages() *stage.Histograms { return h.loop.stages }
