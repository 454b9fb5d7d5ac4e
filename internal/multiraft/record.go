package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// The kinds of record that the host writes to the segment log. Every record starts with
// a group ID, and all but recordDestroy and recordLastEntries continue with the hard state.
const (
	// recordUnlinkedAppend is recordAppend without the previous term. Release 63c24dd wrote it.
	recordUnlinkedAppend uint8 = 1 + iota
	// recordState holds a persistentState. Each checkpoint writes one per group.
	recordState
	// recordReset discards the group's entries after a snapshot install.
	recordReset
	// recordDestroy ends the replica.
	recordDestroy
	// recordAppend replaces the group's entries from an index onward. It names the term of the
	// previous entry, so a replay can tell whether a damaged record came between the two.
	recordAppend
	// recordLastEntries holds the group ID and the last entry of every replica. It needs release.VersionKeyUnits.
	recordLastEntries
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
	// isDamaged means that the replica may have lost entries with a damaged record or table, and has yet to replace them.
	isDamaged bool
	// baseline is the group's last entry when the replica first took part in Raft without its watermark.
	// It is zero once it has reached that watermark.
	baseline EntryID
	// hasLostWrites means that the replica is stale because it holds committed commands that its group lacks.
	hasLostWrites bool
	// hasStoppedGracefully is set from a graceful stop until the next confirmation.
	hasStoppedGracefully bool
	// isRestored is set from a start with Options.IsDiskRestored, or by inheritRestoredState, until tickRestored finds the replica verified.
	isRestored bool
	// isStaleForRestoredQuorum means that checkRestoredQuorum is the only reason for isStale. It needs release.VersionRecoveryRules.
	isStaleForRestoredQuorum bool
}

// recordWriter appends records to the segment log. Only the Raft loop uses it.
type recordWriter struct {
	log    *segmentlog.Log
	writer partWriter
	// Totals since the last checkpoint.
	writtenBytes, writtenEntries int
	// needsLastEntries means that no recordLastEntries follows the latest record.
	needsLastEntries bool
}

func (w *recordWriter) writeHeader(r *replica) {
	w.writer.writeUvarints(uint64(r.group.id), r.hardState.Term, r.hardState.Vote, r.hardState.Commit)
}

func (w *recordWriter) finishRecord(kind uint8) segmentlog.Location {
	w.writtenBytes += w.writer.getLength()
	w.needsLastEntries = true
	defer w.writer.reset()
	return w.log.Append(kind, w.writer.finishParts()...)
}

// writeEntry logs r's hard state and entry, which follows r's last entry. It returns the location of entry.Data.
func (w *recordWriter) writeEntry(r *replica, entry *raftpb.Entry) segmentlog.Location {
	w.writeHeader(r)
	w.writer.writeUvarints(r.log.getLast().Term, entry.Index)
	w.writer.writeEntry(entry)
	w.writtenEntries++
	return getSuffix(w.finishRecord(recordAppend), len(entry.Data))
}

func (w *recordWriter) writeState(r *replica) {
	w.writeHeader(r)
	w.writer.writeUvarints(r.state.recoveryTarget.Term, r.state.recoveryTarget.Index, encodeBool(r.state.isStale))
	w.writer.scratch = appendNodes(w.writer.scratch, r.state.initialVoters)
	w.writer.writeUvarints(encodeBool(r.state.isDamaged), r.state.baseline.Term, r.state.baseline.Index, encodeBool(r.state.hasLostWrites), encodeBool(r.state.hasStoppedGracefully))
	w.writer.writeUvarints(encodeBool(r.state.isRestored), encodeBool(r.state.isStaleForRestoredQuorum))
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

// record is a decoded record. Its kind selects the fields that are set.
type record struct {
	group        GroupID
	hardState    raftpb.HardState
	entry        raftpb.Entry // Its Data aliases the payload.
	previousTerm uint64
	state        persistentState
	lastEntries  map[GroupID]EntryID
}

func decodeRecord(kind uint8, payload []byte) (decoded record, err error) {
	input := decoder{remaining: payload}
	if kind == recordLastEntries {
		decoded.lastEntries = input.readLastEntries()
		return decoded, input.err
	}
	if decoded.group = GroupID(input.readUvarint()); kind != recordDestroy {
		decoded.hardState = raftpb.HardState{Term: input.readUvarint(), Vote: input.readUvarint(), Commit: input.readUvarint()}
	}
	switch kind {
	case recordAppend:
		decoded.previousTerm = input.readUvarint()
		fallthrough
	case recordUnlinkedAppend:
		if decoded.entry = input.readEntry(input.readUvarint()); decoded.entry.Index == 0 || len(input.remaining) > 0 {
			input.fail()
		}
	case recordState:
		decoded.state = persistentState{recoveryTarget: input.readEntryID(), isStale: input.readBool(), initialVoters: input.readNodes()}
		decoded.state.isDamaged = len(input.remaining) > 0 && input.readBool()
		if len(input.remaining) > 0 {
			decoded.state.baseline = input.readEntryID()
		}
		decoded.state.hasLostWrites = len(input.remaining) > 0 && input.readBool()
		decoded.state.hasStoppedGracefully = len(input.remaining) > 0 && input.readBool()
		decoded.state.isRestored = len(input.remaining) > 0 && input.readBool()
		decoded.state.isStaleForRestoredQuorum = len(input.remaining) > 0 && input.readBool()
	case recordReset, recordDestroy:
	default:
		input.fail()
	}
	return decoded, input.err
}
