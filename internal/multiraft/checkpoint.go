package multiraft

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

const (
	replayStartKey = "multiraft/replay-start"
	// maxReplayBytes bounds the replay of a node that has lost its checkpoint with its index.
	maxReplayBytes = 2 << 30

	// Besides Options.CheckpointBytes, these trigger a checkpoint.
	checkpointEntries = 128 << 10
	checkpointTicks   = int(30 * time.Second / tickInterval)
	// A full disk needs the segments that a checkpoint releases.
	checkpointTicksWhenFull = int(2 * time.Second / tickInterval)
	// Throttled uploads wait for those segments.
	checkpointTicksWhenThrottling = int(500 * time.Millisecond / tickInterval)
	// A checkpoint takes space itself, so fewer bytes than this do not hasten one that releases no segment.
	minCheckpointBytesWhenFull = 16 << 10
)

// checkpointer is the Raft loop's checkpoint state. A checkpoint flushes the row
// store and advances the segment from which the next start replays the log.
type checkpointer struct {
	isRunning   bool
	isRequested bool
	lastTick    int
	// replayStarts holds the replay starts of the latest checkpoints, oldest first.
	replayStarts []uint32
	// retainsForPeers says that the latest checkpoint kept segments before its replay start. Only another checkpoint releases them.
	retainsForPeers bool
}

func loadReplayStart(log *segmentlog.Log, store *rowstore.Store) (uint32, error) {
	if value, found := store.GetMetadata(replayStartKey); found {
		input := decoder{remaining: value}
		return uint32(input.readUvarint()), input.err
	}
	byteCount := 0
	for _, segment := range slices.Backward(log.ListSegments()) {
		if byteCount += int(segment.Size); byteCount > maxReplayBytes {
			return segment.ID, nil
		}
	}
	return 0, nil
}

// RequestCheckpoint starts a checkpoint soon. It takes several to release a segment.
func (h *Host) RequestCheckpoint() {
	h.loop.inbox.postTask(func() { h.loop.checkpointer.isRequested = true })
}

func (l *loop) isCheckpointDue() bool {
	c, records := &l.checkpointer, &l.records
	if c.isRunning {
		return false
	}
	if c.isRequested || records.writtenBytes >= l.host.options.CheckpointBytes || records.writtenEntries >= checkpointEntries {
		return true
	}
	elapsedTicks := l.tick - c.lastTick
	if elapsedTicks < checkpointTicksWhenThrottling {
		return false
	}
	// An idle node checkpoints until it retains nothing before its active segment.
	retainsSegments := c.retainsForPeers || c.replayStarts[0] < records.log.GetActiveSegment()
	if elapsedTicks >= checkpointTicks {
		return retainsSegments || records.writtenBytes > 0
	}
	space := records.log.GetSpace()
	isFull := space.GetShortage() != segmentlog.ShortageNone
	return (retainsSegments || records.writtenBytes >= minCheckpointBytesWhenFull) && (space.IsThrottling() || (isFull && elapsedTicks >= checkpointTicksWhenFull))
}

func (l *loop) startCheckpointIfDue() {
	if !l.isCheckpointDue() {
		return
	}
	// The replay must find each group's state and every entry that its table may lack.
	replayStart := l.records.log.GetActiveSegment()
	// It also covers the entries that a peer lacks, within retainedCheckpoints, so that a restart causes no snapshot.
	peerStart := replayStart
	for _, replica := range l.replicas {
		l.records.writeState(replica)
		if needed := replica.log.getEntry(replica.heartbeat.progress.matchIndex + 1); needed != nil && needed.location.Segment >= l.checkpointer.replayStarts[0] {
			peerStart = min(peerStart, needed.location.Segment)
		}
		if unapplied := replica.log.getEntry(replica.applied.entry.Index + 1); unapplied != nil {
			replayStart = min(replayStart, unapplied.location.Segment)
		}
		for index, detached := range replica.salvage.entries {
			if index > replica.log.getLastIndex() && !replica.salvage.isSuperseded {
				replayStart = min(replayStart, detached.location.Segment)
			}
		}
	}
	l.recordLastEntries() // The next replay may start after the gap that caused a lost tail.
	l.records.writtenBytes, l.records.writtenEntries = 0, 0
	l.checkpointer.isRunning, l.checkpointer.isRequested, l.checkpointer.lastTick = true, false, l.tick
	savedStart := min(replayStart, peerStart)
	l.host.workers.start(func() {
		if err := saveReplayStart(l.host.options.Store, savedStart); err != nil {
			l.host.fail(fmt.Errorf("checkpoint at segment %d: %w", replayStart, err))
			return
		}
		l.inbox.postTask(func() { l.finishCheckpoint(replayStart, savedStart) })
	})
}

// saveReplayStart relies on the store to make its writes durable in order, and
// only after every earlier record of the log.
func saveReplayStart(store *rowstore.Store, segment uint32) error {
	store.SetMetadata(replayStartKey, appendUvarints(nil, uint64(segment)))
	return store.Flush()
}

// finishCheckpoint truncates the replicas' logs and releases the segments that they no longer need.
func (l *loop) finishCheckpoint(replayStart, savedStart uint32) {
	c := &l.checkpointer
	c.isRunning = false
	c.replayStarts = append(c.replayStarts, replayStart)
	c.replayStarts = c.replayStarts[max(0, len(c.replayStarts)-retainedCheckpoints):]
	retentionFloor := savedStart
	for _, replica := range l.replicas {
		replica.truncateLog(c.replayStarts)
		if len(replica.log.entries) > 0 {
			retentionFloor = min(retentionFloor, replica.log.entries[0].location.Segment)
		}
	}
	c.retainsForPeers = retentionFloor < replayStart
	l.host.options.Store.SetRetentionFloor(retentionFloor)
	l.host.counters.checkpoints.Add(1)
}
