package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// unsyncedResponses are messages that may be delivered only after a sync.
type unsyncedResponses struct {
	sync     uint64
	tick     int // When the sync was requested.
	messages []raftpb.Message
}

// runRound runs the replica's part of a round.
func (r *replica) runRound(completedSyncs uint64) {
	if r.snapshot.isInstalling {
		return
	}
	for len(r.unsynced) > 0 && r.unsynced[0].sync <= completedSyncs {
		r.deliverResponses(r.unsynced[0].messages)
		r.unsynced[0].messages = nil
		r.unsynced = r.unsynced[1:]
	}
	r.advanceGracePeriods()
	for !r.snapshot.isInstalling {
		r.submitReads()
		if !r.node.HasReady() {
			if !r.offerSnapshot() {
				return
			}
			continue
		}
		r.handleReady()
	}
}

func (r *replica) handleReady() {
	ready := r.node.Ready()
	// Leadership is settled first: the rest of this Ready may belong to a new term.
	if ready.SoftState != nil || ready.Term > r.hardState.Term {
		r.updateLeadership()
	}
	for index := range ready.Messages {
		switch message := &ready.Messages[index]; message.To {
		case raft.LocalAppendThread:
			r.handleStorageAppend(message)
		case raft.LocalApplyThread:
			r.handleStorageApply(message)
		default:
			r.sendMessage(message)
		}
	}
	if r.leader != nil {
		r.completeReadIndexes(ready.ReadStates)
	}
}

func (r *replica) handleStorageAppend(message *raftpb.Message) {
	if message.Snapshot != nil {
		r.beginSnapshotInstall(message)
		return
	}
	needsSave, commitIndex := false, r.hardState.Commit
	if message.Term != 0 {
		needsSave, commitIndex = message.Term != r.hardState.Term || message.Vote != r.hardState.Vote, message.Commit
		r.hardState.Term, r.hardState.Vote = message.Term, message.Vote
	}
	if len(message.Entries) > 0 {
		r.appendEntries(message.Entries, commitIndex)
	}
	// A new commit index alone is not written: the next record carries it. A control replica
	// writes it, because a forced failover reads its watermarks after a restart without a leader.
	needsSave = needsSave || (r.group.id.IsControl() && commitIndex > r.hardState.Commit)
	r.hardState.Commit = commitIndex
	if needsSave {
		r.saveState()
	}
	r.finishRecoveryIfCaughtUp()
	r.respondAfterSync(message.Responses)
}

func (r *replica) appendEntries(entries []raftpb.Entry, commitIndex uint64) {
	r.log.discardFrom(entries[0].Index)
	for index := range entries {
		entry := &entries[index]
		// A crash can keep this record and lose the next, so it covers no later entry.
		r.hardState.Commit = min(commitIndex, entry.Index)
		r.log.appendEntry(newLogEntry(entry, r.loop.records.writeEntry(r, entry)))
	}
	if r.leader != nil {
		r.leader.lastIndex = max(r.leader.lastIndex, r.log.getLastIndex())
	}
	r.lastSync = r.loop.requestSync()
}

// respondAfterSync holds votes and acknowledgements, the leader's own included,
// until the replica's records are durable.
//
// MsgStorageAppendResp is exempt. It only lets Raft read the entries from
// raftStorage and apply those that a quorum has synced, and the row store never
// flushes ahead of the log. A leader with a slow disk therefore commits and
// applies at the pace of its followers.
func (r *replica) respondAfterSync(responses []raftpb.Message) {
	if last := len(responses) - 1; last >= 0 && responses[last].Type == raftpb.MsgStorageAppendResp {
		r.stepMessage(&responses[last])
		responses = responses[:last]
	}
	switch {
	case len(responses) == 0:
	case len(r.unsynced) == 0 && r.lastSync <= r.loop.completedSyncs.Load():
		r.deliverResponses(responses)
	default:
		r.unsynced = append(r.unsynced, unsyncedResponses{sync: r.lastSync, tick: r.loop.tick, messages: responses})
	}
}

func (r *replica) deliverResponses(responses []raftpb.Message) {
	for index := range responses {
		if response := &responses[index]; response.To == uint64(r.self) {
			r.stepMessage(response)
		} else {
			r.sendMessage(response)
		}
	}
}

func (r *replica) handleStorageApply(message *raftpb.Message) {
	task := applyTask{entries: make([]committedEntry, len(message.Entries)), responses: message.Responses}
	for offset := range message.Entries {
		index := message.Entries[offset].Index
		entry := r.log.getEntry(index)
		task.entries[offset] = committedEntry{logEntry: *entry, index: index, proposals: r.takeProposals(EntryID{entry.term, index})}
		r.applyingIndex = index
	}
	task.hasSuccessor = r.applyingIndex < r.hardState.Commit
	r.applier.enqueue(task, r.leader != nil || r.group.id.IsControl())
}

// finishApply runs after the applier has committed the entries through applied.
func (r *replica) finishApply(applied appliedState, changes []raftpb.ConfChangeV2, responses []raftpb.Message) {
	r.applied = applied
	for _, change := range changes {
		r.node.ApplyConfChange(change)
	}
	r.deliverResponses(responses)
	if len(changes) > 0 {
		if r.leader != nil {
			r.leader.hasUnrecordedChange = true
			r.resetGatesOfNonMembers()
		}
		r.group.readLeaseExpiry.Store(0) // The next response renews it from the new voters.
		r.logger.Info("membership changed", "voters", applied.membership.voters, "learners", applied.membership.learners)
		r.publishStatus()
	}
}
