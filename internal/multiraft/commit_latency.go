package multiraft

import (
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/topology"
)

// A node's elastic transfers delay the commits that pass through that node, and no others. Only a leader
// can time a commit, so it tells each follower how long users' entries took through it (journal/write-tail.md).

// sampleCommitLatency follows an acknowledgement by voter of the entries after previousIndex, through lastIndex.
func (r *replica) sampleCommitLatency(voter topology.NodeID, previousIndex, lastIndex uint64) {
	now, gate := r.group.host.getUptime(), r.getGate(voter)
	for _, proposed := range r.proposed {
		if proposed.id.Index > previousIndex && proposed.id.Index <= lastIndex && isUserEntry(proposed.proposals) {
			gate.latencies.AddSamples(now-proposed.uptime, 1)
		}
	}
}

// reportCommitLatencies runs on a leader in every tick. No user waits for an excluded follower, so that gets no report.
// The leader's own network is part of every follower's latency, so the lowest of them stands for it.
func (r *replica) reportCommitLatencies() {
	options := &r.group.host.options
	var lowest time.Duration
	for _, voter := range r.applied.membership.voters {
		gate := r.getGate(voter)
		latency, hasSamples := gate.latencies.GetRootMeanSquare()
		gate.latencies = scheduler.LatencySamples{}
		if !hasSamples || voter == r.self || gate.isExcluded {
			continue
		}
		if lowest == 0 || latency < lowest {
			lowest = latency
		}
		if options.GetClusterVersion() >= release.VersionSettledKeys {
			r.loop.outbox.getFrame(r.group.id, voter).writeCommitLatency(r.group.id, latency)
		}
	}
	if lowest > 0 {
		options.Scheduler.ObserveCommitLatency(lowest)
	}
}
