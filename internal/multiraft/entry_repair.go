package multiraft

import (
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// A replay keeps an entry whose bodies are damaged, and its replica may then send it to the others.
// They repair it before they append it, because it may replace the only intact copies.

// iterateDamagedBodies yields the offset of each body in entry that does not match its checksum.
func (r *replica) iterateDamagedBodies(entry *raftpb.Entry) iter.Seq2[int, CommandBody] {
	return func(yield func(int, CommandBody) bool) {
		if entry.Type != raftpb.EntryNormal {
			return
		}
		for offset, body := range r.group.host.options.iterateBodies(r.group.id, entry.Data) {
			if !body.isIntactAt(entry.Data, offset) && !yield(offset, body) {
				return
			}
		}
	}
}

func (b CommandBody) isIntactAt(data []byte, offset int) bool {
	return object.ComputeCRC(data[offset:][:b.Length]) == b.CRC
}

func (r *replica) hasDamagedBody(entry *raftpb.Entry) bool {
	for range r.iterateDamagedBodies(entry) {
		return true
	}
	return false
}

// repairAppendIfNeeded takes over message, and reports true, if one of its entries has a damaged body.
// The entries of the leader's own term have not been through a replay, and are not checked.
func (r *replica) repairAppendIfNeeded(message *raftpb.Message) bool {
	for index := range message.Entries {
		if entry := &message.Entries[index]; entry.Term < message.Term && r.hasDamagedBody(entry) {
			r.startAppendRepair(*message)
			return true
		}
	}
	return false
}

func (r *replica) startAppendRepair(message raftpb.Message) {
	if r.salvage.isRepairingAppend {
		return // Raft repeats a lost append.
	}
	r.salvage.isRepairingAppend = true
	r.group.workers.start(func() {
		r.repairBodies(EntryID{Term: message.LogTerm, Index: message.Index}, message.Entries)
		r.loop.inbox.postTask(func() {
			if r.salvage.isRepairingAppend = false; r.acceptsEntries() {
				r.stepMessage(&message)
			}
		})
	})
}

// repairBodies overwrites the damaged bodies in entries, which follow previous, with the intact
// copies of any replica. It uses only the replica's immutable fields.
func (r *replica) repairBodies(previous EntryID, entries []raftpb.Entry) {
	sources := append([]topology.NodeID{r.self}, removeNode(r.group.GetStatus().Voters, r.self)...)
	for index := range entries {
		entry := &entries[index]
		repairFromSource := func(source topology.NodeID) bool { return r.repairEntryFrom(source, previous, entry) }
		switch {
		case !r.hasDamagedBody(entry):
		case slices.ContainsFunc(sources, repairFromSource):
			r.logger.Warn("repaired the bodies of a received entry", "index", entry.Index)
		default: // A replica that has discarded the entry may still have the body in a row.
			r.logger.Warn("appending an entry with a damaged body", "index", entry.Index)
			r.group.host.options.Store.RequestScrub()
		}
		previous = EntryID{Term: entry.Term, Index: entry.Index}
	}
}

// repairEntryFrom takes the damaged bodies of entry from the copy at source, and reports whether all are then intact.
func (r *replica) repairEntryFrom(source topology.NodeID, previous EntryID, entry *raftpb.Entry) bool {
	copies := r.fetchSuccessors([]topology.NodeID{source}, previous)
	if len(copies) == 0 || copies[0].Term != entry.Term || len(copies[0].Data) != len(entry.Data) {
		return false
	}
	for offset, body := range r.iterateDamagedBodies(entry) {
		copy(entry.Data[offset:], copies[0].Data[offset:][:body.Length])
	}
	return !r.hasDamagedBody(entry)
}
