package multiraft

import (
	"math"

	"github.com/epochstore/epochstore/internal/topology"
)

// A gap in the log does not tell which groups lost entries in it. So the host follows its records with the last
// entry of every replica, in every sync. A replica has a lost tail if that record names an entry which it
// lacks, or if no such record follows the gap. An entry in the lost tails of a quorum may have been acknowledged.

// unknownEntry is the end of a lost tail that no record bounds. It is after every entry.
var unknownEntry = EntryID{Term: math.MaxUint64, Index: math.MaxUint64}

// recordLastEntries precedes each sync, so the record is durable before any entry that it names is acknowledged.
func (l *loop) recordLastEntries() {
	if !l.records.needsLastEntries || !l.host.hasExtendedFormats() {
		return
	}
	for _, r := range l.replicas {
		last := findLater(findLater(r.log.getLast(), r.salvage.last), r.salvage.lostLast)
		l.records.writer.writeUvarints(uint64(r.group.id), last.Term, last.Index)
	}
	if len(l.replicas) > 0 {
		l.records.log.Append(recordLastEntries, l.records.writer.finishParts()...)
		l.records.writer.reset()
	}
	l.records.needsLastEntries = false
}

func (d *decoder) readLastEntries() map[GroupID]EntryID {
	lastEntries := map[GroupID]EntryID{}
	for len(d.remaining) > 0 && d.err == nil {
		id := GroupID(d.readUvarint())
		lastEntries[id] = d.readEntryID()
	}
	return lastEntries
}

// mayLackCommittedTail reports whether a quorum may have stored an entry that no voter which replied still has.
func (r *replica) mayLackCommittedTail(summary replySummary) bool {
	held := findLater(summary.last, r.salvage.last)
	for _, voter := range summary.membership.voters {
		reply := r.confirmation.replies[voter]
		if reply.isLeader && reply.term == summary.term {
			return false
		}
		held = findLater(held, reply.detachedLast)
	}
	hasLostTail := func(voter topology.NodeID) bool {
		return (voter == r.self && held.isBefore(r.salvage.lostLast)) || held.isBefore(r.confirmation.replies[voter].lostLast)
	}
	if countNodes(summary.membership.voters, hasLostTail) == 0 || !r.group.host.hasExtendedFormats() {
		return false
	}
	return summary.membership.hasQuorum(func(voter topology.NodeID) bool {
		if voter == r.self {
			return hasLostTail(voter) || r.isRecovering() || r.confirmation.isEmpty
		}
		reply, hasReplied := r.confirmation.replies[voter]
		return hasLostTail(voter) || !hasReplied || reply.isRecovering || findLater(reply.last, reply.detachedLast) == initialEntry
	})
}
