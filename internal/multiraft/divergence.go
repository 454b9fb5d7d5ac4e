package multiraft

import "go.etcd.io/raft/v3/raftpb"

// stopIfDiverged stops the replica, and reports true, if message shows that its leader lacks an entry which the replica knows to be
// committed. Raft would acknowledge such an append unchecked. The replica keeps its data if the entries held commands.
func (r *replica) stopIfDiverged(message *raftpb.Message) bool {
	status := r.node.BasicStatus()
	if message.Term < status.Term {
		return false
	}
	commitIndex := min(status.Commit, r.hardState.Commit, r.log.getLastIndex())
	for index := max(message.Index, r.log.base.Index); index <= min(commitIndex, message.Index+uint64(len(message.Entries))); index++ {
		term := message.LogTerm
		if index > message.Index {
			term = message.Entries[index-message.Index-1].Term
		}
		if own := r.log.getID(index); own.Term != term {
			r.logger.Error("stopping the replica: its leader lacks a committed entry", "entry", own, "leader_term", term, "commit_index", commitIndex)
			r.state.hasLostWrites = r.mayHoldCommands(index, r.log.getLastIndex())
			r.markStale()
			r.saveState()
			r.publishStatus()
			return true
		}
	}
	return false
}

// mayHoldCommands reports whether an entry from firstIndex through lastIndex has data or is no longer retained.
func (r *replica) mayHoldCommands(firstIndex, lastIndex uint64) bool {
	for index := firstIndex; index <= lastIndex; index++ {
		if entry := r.log.getEntry(index); entry == nil || entry.location.Length > 0 {
			return true
		}
	}
	return false
}
