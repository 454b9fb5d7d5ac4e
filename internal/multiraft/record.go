package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// The kinds of record that the host writes to the segment log. Every record
// starts with a group ID, and all but recordDestroy continue with the hard state.
const (
	// recordAppend replaces the group's entries from an index onward.
	recordAppend uint8 = 1 + iota
	// recordState holds a persistentState. Each checkpoint writes one per group.
	recordState
	// recordReset discards the group's entries after a snapshot install.
	recordReset
	// recordDestroy ends the replica.
	recordDestroy
)

// initialEntry is the implicit first entry of every group. It establishes
// Assignment.InitialReplicas as the voters.
var initialEntry = EntryID{Term: 1, Index: 1}

// persistentState is what a replica stores besides its hard state and entries.
type persistentState struct {
	initialVoters []topology.NodeID
	// recoveryTarget is the entry that an old or empty disk must reach before it
	// votes. It is zero once the replica has caught up.
	recoveryTarget EntryID
	isStale        bool
}

// storedReplica is the result of replaying one group's records.
type storedReplica struct {
	hardState raftpb.HardState
	state     persistentState
	log       entryLog // Its base has no term until reconcile.
}

func newStoredReplica(initialVoters []topology.NodeID) *storedReplica {
	return &storedReplica{state: persistentState{initialVoters: slices.Clone(initialVoters)}}
}

// recordWriter appends records to the segment log. Only the Raft loop uses it.
type recordWriter struct {
	log    *segmentlog.Log
	writer partWriter
	// Totals since the last checkpoint.
	writtenBytes, writtenEntries int
}

func (w *recordWriter) writeHeader(r *replica) {
	w.writer.writeUvarints(uint64(r.group.id), r.hardState.Term, r.hardState.Vote, r.hardState.Commit)
}

func (w *recordWriter) finishRecord(kind uint8) segmentlog.Location {
	w.writtenBytes += w.writer.getLength()
	defer w.writer.reset()
	return w.log.Append(kind, w.writer.finish()...)
}

// writeEntry logs r's hard state and entry, and returns the location of entry.Data.
func (w *recordWriter) writeEntry(r *replica, entry *raftpb.Entry) segmentlog.Location {
	w.writeHeader(r)
	w.writer.writeUvarints(entry.Index)
	w.writer.writeEntry(entry)
	w.writtenEntries++
	return getSuffix(w.finishRecord(recordAppend), len(entry.Data))
}

func (w *recordWriter) writeState(r *replica) {
	w.writeHeader(r)
	w.writer.writeUvarints(r.state.recoveryTarget.Term, r.state.recoveryTarget.Index, encodeBool(r.state.isStale))
	w.writer.scratch = appendNodes(w.writer.scratch, r.state.initialVoters)
	w.finishRecord(recordState)
}

func (w *recordWriter) writeReset(r *replica) {
	w.writeHeader(r)
	w.finishRecord(recordReset)
}

func (w *recordWriter) writeDestroy(id GroupID) {
	w.writer.writeUvarints(uint64(id))
	w.finishRecord(recordDestroy)
}

func getSuffix(location segmentlog.Location, length int) segmentlog.Location {
	return location.Slice(int(location.Length)-length, length)
}

// replayLog returns the replicas that the records from segment start onward describe.
func replayLog(log *segmentlog.Log, start uint32) (map[GroupID]*storedReplica, error) {
	replicas := map[GroupID]*storedReplica{}
	err := log.Replay(start, func(kind uint8, location segmentlog.Location, payload []byte) error {
		if err := replayRecord(replicas, kind, location, payload); err != nil {
			return fmt.Errorf("%w: record of kind %d at %v: %w", segmentlog.ErrCorrupt, kind, location, err)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("replay the log from segment %d: %w", start, err)
	}
	return replicas, nil
}

func replayRecord(replicas map[GroupID]*storedReplica, kind uint8, location segmentlog.Location, payload []byte) error {
	input := decoder{remaining: payload}
	id := GroupID(input.readUvarint())
	if kind == recordDestroy {
		delete(replicas, id)
		return input.err
	}
	stored := replicas[id]
	if stored == nil {
		stored = &storedReplica{}
		replicas[id] = stored
	}
	stored.hardState = raftpb.HardState{Term: input.readUvarint(), Vote: input.readUvarint(), Commit: input.readUvarint()}
	switch kind {
	case recordAppend:
		entry := input.readEntry(input.readUvarint())
		if input.err != nil || entry.Index == 0 || len(input.remaining) > 0 {
			return errMalformed
		}
		stored.replayEntry(&entry, getSuffix(location, len(entry.Data)))
	case recordState:
		stored.state = persistentState{recoveryTarget: input.readEntryID(), isStale: input.readBool(), initialVoters: input.readNodes()}
	case recordReset:
		stored.log.reset(EntryID{})
	default:
		return errMalformed
	}
	return input.err
}

func (s *storedReplica) replayEntry(entry *raftpb.Entry, location segmentlog.Location) {
	if entry.Index <= s.log.base.Index || entry.Index > s.log.getLastIndex()+1 {
		s.log.reset(EntryID{Index: entry.Index - 1})
	}
	s.log.discardFrom(entry.Index)
	replayed := newLogEntry(entry, location)
	replayed.data = nil // The payload is valid only during the replay.
	s.log.appendEntry(replayed)
}

// reconcile joins the replayed entries to the table, which reflects the entries through applied.
func (s *storedReplica) reconcile(applied EntryID) error {
	log := &s.log
	switch {
	case log.base.Index > applied.Index:
		return fmt.Errorf("%w: the log starts after index %d, but the table ends at index %d",
			segmentlog.ErrCorrupt, log.base.Index, applied.Index)
	case log.base.Index == applied.Index:
		log.base = applied
	case log.contains(applied):
		log.discardThrough(log.base.Index + 1) // The first entry supplies the base's term.
	default: // A snapshot replaced the entries.
		log.reset(applied)
	}
	if s.hardState.Term < applied.Term {
		s.hardState = raftpb.HardState{Term: applied.Term}
	}
	s.hardState.Commit = max(applied.Index, min(s.hardState.Commit, log.getLastIndex()))
	return nil
}

// dropOrphanedTables completes the removals that a crash interrupted.
func dropOrphanedTables(store *rowstore.Store, replicas map[GroupID]*storedReplica) {
	for _, id := range store.ListTables() {
		if replicas[GroupID(id)] == nil {
			store.DropTable(id)
		}
	}
}
