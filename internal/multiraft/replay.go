package multiraft

import (
	"fmt"
	"hash/crc32"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// CommandBody describes bytes of a command that the state machine stores as a rowstore.Body without reading them.
type CommandBody struct {
	Length int64
	CRC    uint32
}

// iterateBodies yields the offset of each body in the data of an entry of group id. data may be damaged.
func (o *Options) iterateBodies(id GroupID, data []byte) iter.Seq2[int, CommandBody] {
	return func(yield func(int, CommandBody) bool) {
		for input := (decoder{remaining: data}); len(input.remaining) > 0 && o.ListBodies != nil; {
			command := input.readBytes()
			bodies := o.ListBodies(id, command)
			offset, unusedLength := len(data)-len(input.remaining), int64(len(command))
			for _, body := range bodies {
				if body.Length < 0 || body.Length > unusedLength {
					return
				}
				offset, unusedLength = offset-int(body.Length), unusedLength-body.Length
			}
			for _, body := range bodies {
				if !yield(offset, body) {
					return
				}
				offset += int(body.Length)
			}
		}
	}
}

// storedReplica is the result of replaying one group's records.
type storedReplica struct {
	hardState raftpb.HardState
	state     persistentState
	log       entryLog // Its base may have no term until reconcileWithTable.
	salvage   salvage
	hasGap    bool
	// isAfterGap means that records, possibly of this group, were lost after its last entry.
	isAfterGap bool
	// recordedLast is the last entry according to recordLastEntries, unknownEntry after a gap, or zero after an append.
	recordedLast EntryID
	unproven     EntryID // The result of findUnprovenEntry; only reopenReplica sets it.
}

func newStoredReplica(initialVoters []topology.NodeID) *storedReplica {
	return &storedReplica{state: persistentState{initialVoters: slices.Clone(initialVoters)}}
}

// replayer rebuilds the replicas from the log. It implements segmentlog.Visitor.
type replayer struct {
	options  Options
	replicas map[GroupID]*storedReplica // Nil for one that was destroyed.
	hasGap   bool
}

// replayLog returns the replicas that the records from segment start onward describe.
func replayLog(options Options, start uint32) (map[GroupID]*storedReplica, error) {
	p := &replayer{options: options, replicas: map[GroupID]*storedReplica{}}
	if err := options.Log.Replay(start, p); err != nil {
		return nil, fmt.Errorf("replay the log from segment %d: %w", start, err)
	}
	return p.replicas, p.matchTables()
}

// matchTables drops the tables and the replicas that are useless without the other.
func (p *replayer) matchTables() error {
	store := p.options.Store
	for _, id := range store.ListTables() {
		if _, hasRecords := p.replicas[GroupID(id)]; !hasRecords && p.hasGap {
			p.openReplica(GroupID(id)) // All its records may have been in the gap.
		}
	}
	for id, stored := range p.replicas {
		hasMembership := stored != nil && len(stored.state.initialVoters) > 0
		if stored != nil && !hasMembership {
			var err error
			if _, hasMembership, err = loadAppliedState(store.OpenTable(uint32(id))); err != nil {
				return err
			}
		}
		if !hasMembership {
			delete(p.replicas, id)
		}
	}
	for _, id := range store.ListTables() {
		if p.replicas[GroupID(id)] == nil { // A crash interrupted its removal.
			store.DropTable(id)
		}
	}
	return nil
}

func (p *replayer) openReplica(id GroupID) *storedReplica {
	if p.replicas[id] == nil {
		p.replicas[id] = &storedReplica{hasGap: p.hasGap, isAfterGap: p.hasGap}
		if p.hasGap {
			p.replicas[id].recordedLast = unknownEntry
		}
	}
	return p.replicas[id]
}

func (p *replayer) VisitGap(cause error) {
	p.options.Logger.Error("skipping damaged records of the log", "error", cause)
	p.options.Store.RequestScrub()
	p.hasGap = true
	for _, stored := range p.replicas {
		if stored != nil {
			stored.hasGap, stored.isAfterGap, stored.recordedLast = true, true, unknownEntry
		}
	}
}

func (p *replayer) VisitEntry(entry segmentlog.Entry) error {
	decoded, err := decodeRecord(entry.Kind, entry.Payload)
	switch {
	case entry.IsIntact && err != nil:
		return fmt.Errorf("record of kind %d at %v, which a later release may have written: %w", entry.Kind, entry.Location, err)
	case entry.IsIntact:
	case err == nil && p.isIntactOutsideBodies(&decoded, entry):
		p.options.Logger.Warn("replaying an entry with a damaged body", "group", decoded.group, "location", entry.Location)
		p.options.Store.RequestScrub()
	default:
		p.VisitGap(fmt.Errorf("%w: the record at %v fails its checksum", segmentlog.ErrCorrupt, entry.Location))
		return nil
	}
	if entry.Kind == recordLastEntries {
		for id, last := range decoded.lastEntries {
			p.openReplica(id).recordedLast = last
		}
		return nil
	}
	if entry.Kind == recordDestroy {
		p.replicas[decoded.group] = nil
		return nil
	}
	stored := p.openReplica(decoded.group)
	stored.hardState = decoded.hardState
	switch entry.Kind {
	case recordAppend, recordUnlinkedAppend:
		stored.replayEntry(&decoded.entry, decoded.previousTerm, getSuffix(entry.Location, len(decoded.entry.Data)))
		stored.log.getEntry(decoded.entry.Index).hasDamagedBody = !entry.IsIntact
	case recordState:
		stored.state = decoded.state
	case recordReset:
		stored.detachEntries(EntryID{})
	}
	return nil
}

// isIntactOutsideBodies reports whether a record would match its checksum if its bodies matched theirs. Such
// an entry is applied as it is, and the row store repairs the bodies.
//
// A CRC is linear: replacing the last bytes of a message changes its CRC exactly as it changes theirs.
func (p *replayer) isIntactOutsideBodies(decoded *record, entry segmentlog.Entry) bool {
	table, dataOffset := crc32.MakeTable(crc32.Castagnoli), len(entry.Payload)-len(decoded.entry.Data)
	crc, checkedLength := uint32(0), 0
	for offset, body := range p.options.iterateBodies(decoded.group, decoded.entry.Data) {
		end := dataOffset + offset + int(body.Length)
		crc = crc32.Update(crc, table, entry.Payload[checkedLength:end]) ^ object.ComputeCRC(entry.Payload[dataOffset+offset:end]) ^ body.CRC
		checkedLength = end
	}
	return crc32.Update(crc, table, entry.Payload[checkedLength:]) == entry.CRC
}

// replayEntry appends entry, which followed an entry of previousTerm. Zero means that its record does not say.
func (s *storedReplica) replayEntry(entry *raftpb.Entry, previousTerm uint64, location segmentlog.Location) {
	previous := EntryID{Term: previousTerm, Index: entry.Index - 1}
	var isConnected bool
	switch {
	case previousTerm != 0:
		isConnected = s.log.contains(previous)
	case s.isAfterGap: // A lost record may have replaced the previous entry.
		isConnected = s.log.contains(EntryID{Term: entry.Term, Index: previous.Index})
	default:
		isConnected = s.log.base.Index <= previous.Index && previous.Index <= s.log.getLastIndex()
	}
	if s.isAfterGap = false; !isConnected {
		s.detachEntries(previous)
	}
	s.recordedLast = EntryID{}
	s.log.discardFrom(entry.Index)
	replayed := newLogEntry(entry, location)
	replayed.data = nil // The payload is valid only during the replay.
	s.log.appendEntry(replayed)
}

// detachEntries moves the log's entries to the salvage, and continues the log after base.
func (s *storedReplica) detachEntries(base EntryID) {
	s.copyEntriesToSalvage()
	s.log.reset(base)
}

func (s *storedReplica) copyEntriesToSalvage() {
	if s.salvage.entries == nil {
		s.salvage.entries = detachedEntries{}
	}
	previous := s.log.base
	for _, entry := range s.log.entries {
		s.salvage.entries[previous.Index+1] = detachedEntry{logEntry: entry, previousTerm: previous.Term}
		previous = EntryID{Term: entry.term, Index: previous.Index + 1}
	}
}

// reattachEntries extends the log with the detached entries that follow it, for as long as their locations ascend.
func (s *storedReplica) reattachEntries() {
	for position := uint64(0); ; {
		entry, found := s.salvage.entries.findSuccessor(s.log.getLast())
		if !found || entry.location.GetEndPosition() <= position {
			return
		}
		position = entry.location.GetEndPosition()
		s.log.appendEntry(entry)
	}
}

// reconcileWithTable joins the replayed entries to the table, which reflects the entries through applied.
func (s *storedReplica) reconcileWithTable(applied EntryID) {
	log, lastWritten := &s.log, s.log.getLast()
	isDisconnected := log.base.Index > applied.Index || s.hardState.Commit > max(applied.Index, lastWritten.Index)
	s.salvage.isLastKnown = len(log.entries) > 0 && !s.isAfterGap && !s.state.isDamaged
	s.state.isDamaged = s.state.isDamaged || s.isAfterGap || isDisconnected
	if s.hasGap || s.state.isDamaged {
		s.copyEntriesToSalvage() // Peers may need even those that this replica has applied.
	} else {
		s.salvage.entries = nil
	}
	switch {
	case isDisconnected:
		log.reset(applied)
		s.reattachEntries()
	case log.base.Index == applied.Index && (log.base.Term == 0 || log.base == applied):
		log.base = applied
	case log.contains(applied):
		if log.base.Term == 0 {
			log.discardThrough(log.base.Index + 1) // The first entry supplies the base's term.
		}
	default: // A snapshot replaced the entries.
		log.reset(applied)
	}
	if s.hardState.Term < applied.Term {
		s.hardState = raftpb.HardState{Term: applied.Term}
	}
	s.hardState.Commit = max(applied.Index, min(s.hardState.Commit, log.getLastIndex()))
	for index := applied.Index + 1; index <= s.hardState.Commit; index++ {
		log.getEntry(index).hasDamagedBody = false
	}
	if s.state.isDamaged {
		s.hardState.Commit = applied.Index // Lost records may have replaced the entries above it.
		s.salvage.last, s.salvage.isPending = s.salvage.entries.findLast(), true
		if findLater(log.getLast(), s.salvage.last).isBefore(s.recordedLast) {
			s.salvage.lostLast = s.recordedLast
		}
	}
}
