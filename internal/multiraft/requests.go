package multiraft

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochstore/epochstore/internal/scheduler/stage"
)

// maxEntryBytes bounds an entry of several commands.
const maxEntryBytes = 1 << 20

// proposedEntry holds the proposals whose commands form the entry id.
type proposedEntry struct {
	id        EntryID
	proposals []proposal
	userBytes int           // Zero for background commands.
	tick      int           // When it was proposed, or when its leadership ended.
	uptime    time.Duration // When it was proposed.
}

// readBatch holds the reads that share one read index.
type readBatch struct {
	sequence uint64
	index    uint64 // Zero until a quorum has confirmed the leader.
	reads    []func(error)
}

// canPropose reports whether the replica leads and is not transferring its leadership.
func (r *replica) canPropose() bool {
	return !r.snapshot.isInstalling && r.isLeading() && r.node.BasicStatus().LeadTransferee == raft.None
}

// submitReads passes the queued reads to Raft.
func (r *replica) submitReads() {
	if !r.isLeading() {
		return
	}
	isControl := r.group.id.IsControl()
	batches := r.leader.readBatches
	if reads := r.group.takeReads(!isControl && len(batches) > 0 && batches[len(batches)-1].index == 0); reads != nil {
		r.leader.readSequence++
		r.leader.readBatches = append(r.leader.readBatches, readBatch{sequence: r.leader.readSequence, reads: reads})
		r.node.ReadIndex(appendUvarints(nil, r.leader.term, r.leader.readSequence))
		r.group.host.counters.readIndexes.Add(1)
	}
}

// entryCounts counts the entries of users' commands and of background commands.
type entryCounts struct {
	user, background int
	freeBytes        int // The part of the writeWindow that the users' entries leave. It may be negative.
}

// countEntriesInFlight counts the proposed entries that further ones should wait for. Control
// groups cross slow links and have little traffic, so they wait for none.
func (r *replica) countEntriesInFlight() (counts entryCounts) {
	if r.group.id.IsControl() {
		return entryCounts{freeBytes: math.MaxInt}
	}
	commitIndex := r.node.BasicStatus().Commit
	counts.freeBytes = r.leader.window.getSize()
	for _, proposed := range r.proposed {
		counts.freeBytes -= proposed.userBytes
		switch {
		case proposed.id.Term != r.leader.term || proposed.id.Index <= commitIndex:
		case isUserEntry(proposed.proposals):
			counts.user++
		default:
			counts.background++
		}
	}
	return counts
}

func (r *replica) proposeCommands(proposals []proposal) {
	host := r.group.host
	if len(proposals) > 0 && host.options.Log.GetPendingBytes() > maxUnsyncedBytes {
		host.counters.overloadRefusals.Add(uint64(len(proposals)))
		r.refuseProposals(proposals, ErrOverloaded)
		return
	}
	if len(proposals) > 0 && r.isWholeShardHandingOff() {
		r.refuseProposals(proposals, ErrNotLeader)
		return
	}
	for len(proposals) > 0 {
		data, count := encodeCommands(proposals)
		if r.node.Propose(data) != nil {
			r.refuseProposals(proposals, ErrNotLeader)
			return
		}
		r.leader.lastIndex++
		id := EntryID{Term: r.leader.term, Index: r.leader.lastIndex}
		proposed := proposedEntry{id: id, proposals: proposals[:count], tick: r.loop.tick, uptime: host.getUptime()}
		if isUserEntry(proposals) {
			proposed.userBytes = sumCommandBytes(proposed.proposals)
		}
		r.proposed = append(r.proposed, proposed)
		r.group.endStage(proposals[:count], stage.Queue)
		proposals = proposals[count:]
		host.counters.proposedEntries.Add(1)
		host.counters.proposedCommands.Add(uint64(count))
	}
}

// refuseProposals fails proposals that were taken from the queue but started no
// entry, and arranges another round for those queued since.
func (r *replica) refuseProposals(proposals []proposal, err error) {
	r.group.failProposals(proposals, err)
	r.loop.inbox.wake()
}

// encodeCommands returns the data of an entry that holds the first count proposals.
func encodeCommands(proposals []proposal) (data []byte, count int) {
	size := 0
	for count < len(proposals) && (count == 0 || size+len(proposals[count].data) <= maxEntryBytes) {
		size += binary.MaxVarintLen32 + len(proposals[count].data)
		count++
	}
	data = make([]byte, 0, size)
	for _, next := range proposals[:count] {
		data = appendBytes(data, next.data)
	}
	return data, count
}

// takeProposals returns the proposals that await the committed entry id. It fails
// those whose entry another leader replaced.
func (r *replica) takeProposals(id EntryID) []proposal {
	var taken []proposal
	var proposedAt time.Duration
	r.proposed = slices.DeleteFunc(r.proposed, func(proposed proposedEntry) bool {
		switch {
		case proposed.id == id:
			taken, proposedAt = proposed.proposals, proposed.uptime
			if r.leader != nil {
				r.leader.window.addCommitted(proposed.userBytes)
			}
		case proposed.id.Index == id.Index || (proposed.id.Index > id.Index && proposed.id.Term < id.Term):
			// No log can hold both entries, and id is committed.
			r.group.failProposals(proposed.proposals, ErrNotLeader)
		default:
			return false
		}
		return true
	})
	if taken != nil && !r.group.id.IsControl() {
		r.loop.entryPacer.observeReplication(r.group.host.getUptime() - proposedAt)
	}
	r.group.endStage(taken, stage.Replication)
	return taken
}

// abandonProposals fails every proposal that is in the log but not known to be committed.
func (r *replica) abandonProposals() {
	for _, proposed := range r.proposed {
		r.group.failProposals(proposed.proposals, ErrOutcomeUnknown)
	}
	r.proposed = nil
}

// completeReadIndexes queues each confirmed batch behind the entries that it must observe.
func (r *replica) completeReadIndexes(states []raft.ReadState) {
	leader := r.leader
	for _, state := range states {
		input := decoder{remaining: state.RequestCtx}
		term, sequence := input.readUvarint(), input.readUvarint()
		for index := range leader.readBatches {
			if batch := &leader.readBatches[index]; term == leader.term && batch.sequence == sequence {
				batch.index = state.Index
			}
		}
	}
	// Raft gives a sole voter its commit index at once. Until an entry of this term commits, that is the stored one, which can precede acknowledged entries.
	if r.log.getID(r.applyingIndex).Term != leader.term {
		return
	}
	leader.readBatches = slices.DeleteFunc(leader.readBatches, func(batch readBatch) bool {
		isReady := batch.index != 0 && batch.index <= r.applyingIndex
		if isReady {
			r.applier.enqueue(applyTask{reads: batch.reads}, true)
		}
		return isReady
	})
}
