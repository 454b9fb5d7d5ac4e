package multiraft

import (
	"cmp"
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// Damage to the log or the table can leave a replica with intact entries that do not connect to
// its table. They may be the only copies of committed entries, so the replica keeps them as
// detached entries. It fetches the missing ones from any replica that has them, which needs no
// leader. docs/replicas.md has the argument.

const (
	// salvageIntervalTicks is the time without a leader before each attempt to extend the log.
	salvageIntervalTicks = 5
	// salvageRetentionTicks is the time for which a replica offers its detached entries to its peers, even under a leader.
	salvageRetentionTicks = 300
	maxSalvageBytes       = 4 << 20
)

// detachedEntry is an entry that is not part of the replica's Raft log.
type detachedEntry struct {
	logEntry
	previousTerm uint64 // Of the entry before it; zero if unknown.
}

// detachedEntries holds, for each index, the entry that was written last.
type detachedEntries map[uint64]detachedEntry

// findSuccessor returns the entry that follows previous in some leader's log. Consecutive entries of one term always do.
func (d detachedEntries) findSuccessor(previous EntryID) (logEntry, bool) {
	entry, found := d[previous.Index+1]
	return entry.logEntry, found && cmp.Or(entry.previousTerm, entry.term) == previous.Term
}

func (d detachedEntries) findLast() (last EntryID) {
	for index, entry := range d {
		last = findLater(last, EntryID{Term: entry.term, Index: index})
	}
	return last
}

func findLater(a, b EntryID) EntryID {
	if a.isBefore(b) {
		return b
	}
	return a
}

// salvage is what a replica retains beyond the damage in its log.
type salvage struct {
	entries detachedEntries
	last    EntryID // The latest of entries at the start.
	// lostLast is the end of the replica's lost tail: zero if it has none, and possibly unknownEntry.
	lostLast EntryID
	// isLastKnown means that no lost record can have held an entry after last.
	isLastKnown bool
	// isPending keeps Raft's messages out until the log cannot be extended further. A snapshot
	// would replace the detached entries, whose bodies may be damaged on the leader.
	isPending  bool
	isFetching bool
	// isRepairingAppend means that a worker holds an append from the leader.
	isRepairingAppend bool
	// isSuperseded means that checkpoints no longer keep the entries, because a leader has every committed one.
	isSuperseded bool
}

// tickSalvage runs on a confirmed replica.
func (r *replica) tickSalvage() {
	r.finishSalvageIfCaughtUp()
	if r.salvage.isPending || r.isSalvageDue() {
		r.startSalvageFetch()
	} else if r.leaderID != 0 && r.loop.tick-r.confirmation.confirmedTick > salvageRetentionTicks {
		if r.salvage.isSuperseded = true; !r.state.isDamaged {
			r.salvage.entries = nil
		}
	}
}

func (r *replica) isSalvageDue() bool {
	return r.leaderlessTicks%salvageIntervalTicks == salvageIntervalTicks-1
}

func (r *replica) finishSalvageIfCaughtUp() {
	if r.state.isDamaged && !r.log.getLast().isBefore(r.confirmation.voteFloor) {
		r.logger.Info("replica has replaced its damaged entries", "last", r.log.getLast())
		r.state.isDamaged, r.salvage.isPending, r.salvage.last, r.salvage.lostLast = false, false, EntryID{}, EntryID{}
		r.saveState()
		r.publishStatus()
	}
}

// listSalvageSources returns the replicas, possibly this one, that hold entries beyond its log, the most
// up to date first. It returns none unless some are detached: an election then needs no help.
func (r *replica) listSalvageSources() (sources []topology.NodeID) {
	last, detachedLast := r.log.getLast(), r.salvage.last
	reaches := map[topology.NodeID]EntryID{r.self: r.salvage.last}
	for peer, reply := range r.confirmation.replies {
		reaches[peer], detachedLast = findLater(reply.last, reply.detachedLast), findLater(detachedLast, reply.detachedLast)
	}
	for node, reach := range reaches {
		if last.isBefore(reach) && last.isBefore(detachedLast) {
			sources = append(sources, node)
		}
	}
	slices.SortFunc(sources, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(reaches[b].Term, reaches[a].Term), cmp.Compare(reaches[b].Index, reaches[a].Index), cmp.Compare(a, b))
	})
	return sources
}

func (r *replica) startSalvageFetch() {
	sources, previous := r.listSalvageSources(), r.log.getLast()
	r.salvage.isPending = r.salvage.isPending && len(sources) > 0
	if r.salvage.isFetching || len(sources) == 0 {
		return
	}
	r.salvage.isFetching = true
	r.group.workers.start(func() {
		entries := r.fetchSuccessors(sources, previous)
		r.repairBodies(previous, entries)
		r.loop.inbox.postTask(func() {
			entries = r.truncateAtUnprovenEntry(entries)
			r.salvage.isFetching, r.salvage.isPending = false, r.salvage.isPending && len(entries) > 0
			r.appendSalvaged(previous, entries)
		})
	})
}

// fetchSuccessors returns the entries after previous from the first source that has any. It uses only the replica's immutable fields.
func (r *replica) fetchSuccessors(sources []topology.NodeID, previous EntryID) []raftpb.Entry {
	host, request := r.group.host, appendUvarints(nil, uint64(r.group.id), previous.Term, previous.Index)
	for _, source := range sources {
		reply, err := host.fetchGroupData(r.ctx, r.group.id, source, methodReadSuccessors, request)
		input := decoder{remaining: reply}
		if entries := input.readEntries(previous.Index + 1); errors.Join(err, input.err) == nil && len(entries) > 0 {
			return entries
		}
	}
	return nil
}

func (r *replica) acceptsEntries() bool {
	return r.ctx.Err() == nil && !r.state.isStale && !r.snapshot.isInstalling
}

// appendSalvaged extends the log, if it still ends at previous, by an append that names no leader.
func (r *replica) appendSalvaged(previous EntryID, entries []raftpb.Entry) {
	status := r.node.BasicStatus()
	if len(entries) == 0 || !r.acceptsEntries() || status.Lead != raft.None || r.log.getLast() != previous {
		return
	}
	r.logger.Warn("extending the log with salvaged entries", "previous", previous, "count", len(entries))
	term := max(status.Term, entries[len(entries)-1].Term)
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgApp, Term: term, LogTerm: previous.Term, Index: previous.Index, Entries: entries})
	r.loop.inbox.postTask(r.startSalvageFetch) // The next round sees the longer log.
}

// listSuccessors returns consecutive entries that follow previous, from the log or else from the detached entries.
func (r *replica) listSuccessors(previous EntryID) (entries []logEntry) {
	for size := 0; size < maxSalvageBytes; {
		entry, found := r.salvage.entries.findSuccessor(previous)
		if logged := r.log.getEntry(previous.Index + 1); logged != nil && r.log.contains(previous) {
			entry, found = *logged, true
		}
		if !found {
			break
		}
		entries, size = append(entries, entry), size+int(entry.location.Length)
		previous = EntryID{Term: entry.term, Index: previous.Index + 1}
	}
	return entries
}

// readSuccessors takes a group ID and an entry ID, and returns the readable entries that follow it.
func (h *Host) readSuccessors(payload []byte) ([]byte, error) {
	input := decoder{remaining: payload}
	id, previous := GroupID(input.readUvarint()), input.readEntryID()
	if input.err != nil {
		return nil, input.err
	}
	var sources []logEntry
	err := h.runOnLoop(func() {
		if r := h.loop.replicasByID[id]; r != nil {
			sources = r.listSuccessors(previous)
		}
	})
	if err != nil {
		return nil, err
	}
	var entries []raftpb.Entry
	for _, source := range sources {
		data, err := source.loadData(h.options.Log)
		if err != nil {
			break // The caller asks another replica for this entry.
		}
		entries = append(entries, raftpb.Entry{Term: source.term, Type: source.entryType, Data: data})
	}
	var reply partWriter
	reply.writeEntries(entries)
	return slices.Concat(reply.finishParts()...), nil
}
