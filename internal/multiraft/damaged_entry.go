package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// A leader commits its whole log. If that includes a write with a damaged body and no intact copy, the
// write destroys the previous content. So a replica with such an entry leads only on evidence that the
// write may have been acknowledged, and withdraws the entry on evidence that it was not.

// electionDeferralTicks is long enough for the other replicas to elect a leader if they can.
const electionDeferralTicks = 5 * shardElectionTicks

// listDamagedEntries returns the entries of the log that have a damaged body and are not known to be committed.
func (r *replica) listDamagedEntries() (damaged []EntryID) {
	watermark, _ := r.getStoredWatermark()
	for index := r.hardState.Commit + 1; index <= r.log.getLastIndex(); index++ {
		entry := r.log.getEntry(index)
		if id := (EntryID{entry.term, index}); entry.hasDamagedBody && !watermark.reaches(id) {
			damaged = append(damaged, id)
		}
	}
	return damaged
}

// findUnprovenEntry returns the first of listDamagedEntries that no quorum is known to store.
func (r *replica) findUnprovenEntry() (unproven EntryID, found bool) {
	for _, id := range r.listDamagedEntries() {
		if !r.isStoredByQuorum(id) {
			return id, true
		}
	}
	return EntryID{}, false
}

func (r *replica) isStoredByQuorum(id EntryID) bool {
	last := findLater(r.log.getLast(), r.salvage.last)
	return r.applied.membership.hasQuorum(func(voter topology.NodeID) bool {
		reply := r.confirmation.replies[voter]
		// A later leader may have overwritten the entry, and a recovering replica reports entries that it lacks.
		isInLog := reply.last.reaches(id) && reply.last.Term <= max(last.Term, id.Term) && !reply.isRecovering
		return (voter == r.self && last.reaches(id)) || isInLog || reply.detachedLast.reaches(id)
	})
}

// truncateAtUnprovenEntry returns the salvaged entries before the first that findUnprovenEntry would return if it were in the log.
func (r *replica) truncateAtUnprovenEntry(entries []raftpb.Entry) []raftpb.Entry {
	watermark, _ := r.getStoredWatermark()
	for index := range entries {
		entry := &entries[index]
		if id := (EntryID{entry.Term, entry.Index}); !watermark.reaches(id) && !r.isStoredByQuorum(id) && r.hasDamagedBody(entry) {
			return entries[:index]
		}
	}
	return entries
}

// defersElection leaves the election to a replica that has intact copies of the damaged entries, or discards them.
func (r *replica) defersElection() bool {
	_, hasUnprovenEntry := r.findUnprovenEntry()
	return hasUnprovenEntry || (r.leaderlessTicks < electionDeferralTicks && len(r.listDamagedEntries()) > 0)
}

// getReportedLast returns the entry that the replica's peers must reach before they vote. It omits a damaged entry
// that every other voter lacks, and the entries after it. The peers then elect a leader, which overwrites them.
func (r *replica) getReportedLast() EntryID {
	if r.isRecovering() {
		return r.state.recoveryTarget
	}
	last := r.log.getLast()
	unproven, found := r.findUnprovenEntry()
	mayHaveAcknowledged := func(peer topology.NodeID) bool {
		reply := r.confirmation.replies[peer]
		return peer != r.self && (!reply.isConfirmed || reply.isRecovering || reply.last.reaches(unproven))
	}
	if !found || last != r.confirmation.lastAtOpen || countNodes(r.findLatestMembership().voters, mayHaveAcknowledged) > 0 {
		return last
	}
	return r.log.getID(unproven.Index - 1)
}
