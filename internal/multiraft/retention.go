package multiraft

import (
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A replica keeps entries for an absent peer for this many checkpoints.
	retainedCheckpoints = 8
	// streamingTicks is how long a follower counts as receiving entries after it has acknowledged one, or lacked none.
	// Heartbeats do not show that: an overloaded follower misses them, and one with a hung disk answers them.
	streamingTicks = 50
	lagSampleTicks = 10
	// Limits on the applied entries that one replica indexes, at 56 bytes each.
	maxRetainedEntries        = 32 << 10
	maxRetainedEntriesForPeer = 512 << 10
)

// groupProgress tells which entries the replicas of a group still need. The leader sends it with
// each heartbeat, because any follower may lead next and must then supply those entries.
type groupProgress struct {
	// matchIndex is the last entry that every replica is known to store. It is zero if one needs a
	// snapshot. Otherwise each restart of a follower would extend its replay by retainedCheckpoints.
	matchIndex uint64
	// streamingIndex is the same for the replicas that are receiving entries.
	streamingIndex uint64
	// snapshotIndex is the applied index of the oldest snapshot that a replica is copying.
	snapshotIndex uint64
}

// lagTrend samples how many entries a streaming follower lacks, once in lagSampleTicks.
type lagTrend struct {
	nextTick  int
	lastIndex uint64 // Of the leader, at the previous sample.
	// initialCount is the number of entries that the follower lacked when it began to stream, or was last less than a sample behind.
	initialCount uint64
	isGrowing    bool // It lacks more than that.
}

func (l *lagTrend) observeProgress(tick int, matchIndex, lastIndex uint64) {
	if tick < l.nextTick {
		return
	}
	entryCount := lastIndex - min(lastIndex, matchIndex)
	if matchIndex >= l.lastIndex {
		l.initialCount = entryCount
	}
	l.nextTick, l.lastIndex, l.isGrowing = tick+lagSampleTicks, lastIndex, entryCount > l.initialCount
}

// updateGroupProgress runs on the leader, after refreshProgress.
func (r *replica) updateGroupProgress() {
	current := groupProgress{matchIndex: math.MaxUint64, streamingIndex: math.MaxUint64, snapshotIndex: r.group.host.exports.getOldestIndex(r.group.id)}
	for _, node := range slices.Concat(r.applied.membership.voters, r.applied.membership.learners) {
		peer := r.leader.getFollower(node)
		match := peer.progress.Match
		if r.loop.tick >= peer.streamingEndTick || peer.lastMatch < r.log.base.Index { // Its lag counts from its return, or from the end of its snapshot.
			peer.lag = lagTrend{}
		}
		if match > peer.lastMatch || (r.isActive(node) && match == r.log.getLastIndex()) {
			peer.lastMatch, peer.streamingEndTick = match, r.loop.tick+streamingTicks
		}
		if current.matchIndex = min(current.matchIndex, match); match < r.log.base.Index {
			current.matchIndex = 0
		}
		peer.lag.observeProgress(r.loop.tick, match, r.log.getLastIndex())
		switch {
		case (peer.lag.isGrowing || (match > 0 && match < r.log.base.Index)) && r.group.IsLogFillingDisk(): // It counts as absent, and gets a snapshot later.
		case r.loop.tick < peer.streamingEndTick:
			current.streamingIndex = min(current.streamingIndex, match)
		case match == 0 && r.loop.tick < r.leader.startTick+streamingTicks: // The previous leader's value holds until the peer answers.
			current.streamingIndex = min(current.streamingIndex, r.heartbeat.progress.streamingIndex)
		}
		if node != r.self && r.loop.tick < peer.heartbeatTick+streamingTicks && peer.exportIndex != 0 {
			current.snapshotIndex = min(current.snapshotIndex, peer.exportIndex)
		}
	}
	r.heartbeat.progress = current
}

// truncateLog discards the applied entries that precede the previous checkpoint, unless another replica needs them.
func (r *replica) truncateLog(replayStarts []uint32) {
	if r.isLeading() {
		r.refreshProgress()
		r.updateGroupProgress()
	}
	appliedIndex, progress := r.applied.entry.Index, r.heartbeat.progress
	getIndexBefore := func(count uint64) uint64 { return appliedIndex - min(appliedIndex, count) }
	index := max(r.log.findLastIndexBefore(replayStarts[len(replayStarts)-2]), getIndexBefore(maxRetainedEntries))
	index = min(index, max(progress.matchIndex, r.log.findLastIndexBefore(replayStarts[0])))
	// Without a leader, progress is not being updated. One entry of the control group keeps every later segment, and its snapshot is small.
	if r.leaderID != 0 && (!r.group.id.IsControl() || !r.group.host.options.Log.IsFillingDisk()) {
		index = min(index, progress.streamingIndex, progress.snapshotIndex)
	}
	index = min(index, r.group.host.exports.getOldestIndex(r.group.id))
	r.log.discardThrough(min(appliedIndex, max(index, getIndexBefore(maxRetainedEntriesForPeer))))
}

// canSupplyFollowers reports whether node retains every entry that the streaming followers of this leader lack.
// A replica that has just installed a snapshot may not.
func (r *replica) canSupplyFollowers(node topology.NodeID) bool {
	return r.leader.getFollower(node).baseIndex <= r.heartbeat.progress.streamingIndex
}
