package multiraft

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const backfillQueueLength = 256

// backfill is an append for a lagging follower whose data must be read from the log.
type backfill struct {
	replica *replica
	peer    *follower
	message raftpb.Message
	sources []logEntry // One per entry of message; zero if the entry has its data.
}

// backfiller sends backfills on its own goroutine, which keeps disk reads off the Raft loop.
type backfiller struct {
	host  *Host
	queue chan backfill
}

// backfillIfNeeded takes over message, and reports true, if it lacks entry data
// or would overtake an earlier message that did. It drops a message that adds nothing to the queued ones.
func (r *replica) backfillIfNeeded(peer *follower, message *raftpb.Message) bool {
	if peer.backfillCount > 0 && (len(message.Entries) == 0 || message.Index < peer.backfillIndex) {
		// Raft repeats an unanswered append with every heartbeat, which can outpace the disk.
		return true
	}
	var sources []logEntry
	for offset := range message.Entries {
		entry := &message.Entries[offset]
		if len(entry.Data) > 0 || entry.Index > r.log.getLastIndex() {
			continue
		}
		stored := r.log.getEntry(entry.Index)
		if stored == nil || stored.term != entry.Term {
			return true // Discarded since Raft built the message, which is therefore dropped.
		}
		if stored.location.Length > 0 {
			if sources == nil {
				sources = make([]logEntry, len(message.Entries))
			}
			sources[offset] = *stored
		}
	}
	if sources == nil && peer.backfillCount == 0 {
		return false
	}
	select {
	case r.loop.backfiller.queue <- backfill{replica: r, peer: peer, message: *message, sources: sources}:
		peer.backfillCount++
		peer.backfillIndex = message.Index + uint64(len(message.Entries))
	default: // Raft repeats a lost append.
	}
	return true
}

func (b *backfiller) run() {
	var frame partWriter
	for {
		select {
		case next := <-b.queue:
			if b.loadEntries(&next) {
				id := next.replica.group.id
				frame.writeMessage(id, &next.message)
				b.host.sendFrame(getDestination(id, topology.NodeID(next.message.To)), &frame)
			}
			peer := next.peer
			b.host.loop.inbox.enqueue(func() { peer.backfillCount-- })
		case <-b.host.ctx.Done():
			return
		}
	}
}

// loadEntries fills in the entry data of next.message and reports whether it succeeded.
func (b *backfiller) loadEntries(next *backfill) bool {
	entries := slices.Clone(next.message.Entries)
	next.message.Entries = entries
	for offset, source := range next.sources {
		if source.location.Length == 0 {
			continue
		}
		data, err := source.loadData(b.host.options.Log)
		if errors.Is(err, segmentlog.ErrClosed) {
			return false
		}
		if err != nil {
			// Without the entry, the follower gets a snapshot, whose bodies can be repaired.
			r, index := next.replica, entries[offset].Index
			r.logger.Warn("cannot read back a Raft entry", "index", index, "error", err)
			b.host.loop.inbox.postTask(func() { r.log.discardThrough(min(index, r.applied.entry.Index)) })
			return false
		}
		entries[offset].Data = data
		b.host.counters.backfilledBytes.Add(uint64(len(data)))
	}
	return true
}
