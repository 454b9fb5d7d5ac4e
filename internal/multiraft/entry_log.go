package multiraft

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// maxCachedBytes bounds the entry data that one replica keeps in memory.
const maxCachedBytes = 8 << 20

// logEntry locates the data of one Raft entry in the segment log.
type logEntry struct {
	term      uint64
	location  segmentlog.Location
	crc       uint32
	entryType raftpb.EntryType
	// hasDamagedBody is set by the replay, unless a record shows that the entry is committed.
	hasDamagedBody bool
	data           []byte // Nil once evicted.
}

func newLogEntry(entry *raftpb.Entry, location segmentlog.Location) logEntry {
	return logEntry{term: entry.Term, location: location, crc: object.ComputeCRC(entry.Data), entryType: entry.Type, data: entry.Data}
}

func (e *logEntry) isEvicted() bool { return len(e.data) != int(e.location.Length) }

// loadData returns the entry's data, from log if it was evicted.
func (e *logEntry) loadData(log *segmentlog.Log) ([]byte, error) {
	if !e.isEvicted() {
		return e.data, nil
	}
	data, err := log.ReadReplayed(e.location)
	if err == nil && object.ComputeCRC(data) != e.crc {
		err = fmt.Errorf("%w: Raft entry at %v fails its checksum", segmentlog.ErrCorrupt, e.location)
	}
	return data, err
}

// entryLog indexes the retained entries of one replica. It does no I/O.
type entryLog struct {
	base    EntryID // The entry before entries[0].
	entries []logEntry
	// No entry at or below evictedIndex has data in memory.
	evictedIndex uint64
	cachedBytes  int
}

func (l *entryLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *entryLog) getLast() EntryID { return l.getID(l.getLastIndex()) }

// getID requires that index is that of base or of a retained entry.
func (l *entryLog) getID(index uint64) EntryID {
	if index == l.base.Index {
		return l.base
	}
	return EntryID{Term: l.getEntry(index).term, Index: index}
}

// getEntry returns the entry at index, or nil if it is not retained.
func (l *entryLog) getEntry(index uint64) *logEntry {
	if index <= l.base.Index || index > l.getLastIndex() {
		return nil
	}
	return &l.entries[index-l.base.Index-1]
}

func (l *entryLog) contains(id EntryID) bool {
	entry := l.getEntry(id.Index)
	return id == l.base || (entry != nil && entry.term == id.Term)
}

// findLastMembershipChange returns the index of the last retained membership change at or below maxIndex, or zero.
func (l *entryLog) findLastMembershipChange(maxIndex uint64) uint64 {
	for index := min(maxIndex, l.getLastIndex()); index > l.base.Index; index-- {
		if l.getEntry(index).entryType == raftpb.EntryConfChangeV2 {
			return index
		}
	}
	return 0
}

func (l *entryLog) appendEntry(entry logEntry) {
	l.entries = append(l.entries, entry)
	l.cachedBytes += len(entry.data)
	for l.cachedBytes > maxCachedBytes {
		l.evictThrough(l.evictedIndex + 1)
	}
}

// evictThrough releases the data of the entries at or below index.
func (l *entryLog) evictThrough(index uint64) {
	for l.evictedIndex < min(index, l.getLastIndex()) {
		l.evictedIndex++
		entry := l.getEntry(l.evictedIndex)
		l.cachedBytes -= len(entry.data)
		entry.data = nil
	}
}

// discardFrom removes the entries at or above index, which must exceed base.Index.
func (l *entryLog) discardFrom(index uint64) {
	count := int(index - l.base.Index - 1)
	for _, discarded := range l.entries[count:] {
		l.cachedBytes -= len(discarded.data)
	}
	l.entries = slices.Delete(l.entries, count, len(l.entries))
	l.evictedIndex = min(l.evictedIndex, index-1)
}

// discardThrough removes the entries at or below index, if it is retained.
func (l *entryLog) discardThrough(index uint64) {
	last := l.getEntry(index)
	if last == nil {
		return
	}
	l.evictThrough(index)
	l.entries, l.base = slices.Clone(l.entries[index-l.base.Index:]), EntryID{Term: last.term, Index: index}
}

// reset removes every entry and continues the log after base.
func (l *entryLog) reset(base EntryID) { *l = entryLog{base: base, evictedIndex: base.Index} }

// findLastIndexBefore returns the index of the last entry in a segment below
// segment, or base.Index if there is none.
func (l *entryLog) findLastIndexBefore(segment uint32) uint64 {
	count, _ := slices.BinarySearchFunc(l.entries, segment, func(entry logEntry, segment uint32) int {
		return int(entry.location.Segment) - int(segment)
	})
	return l.base.Index + uint64(count)
}

// raftStorage implements raft.Storage without I/O, so that a slow disk cannot
// stall the Raft loop. An evicted entry is returned without its data. The Raft
// library only passes stored data through, and the applier and the backfiller
// load it on their own goroutines.
type raftStorage struct{ replica *replica }

func (s raftStorage) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return s.replica.hardState, s.replica.applied.membership.toConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.replica.log.base.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.replica.log.getLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	log := &s.replica.log
	switch {
	case index < log.base.Index:
		return 0, raft.ErrCompacted
	case index == log.base.Index:
		return log.base.Term, nil
	case index > log.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return log.getEntry(index).term, nil
}

func (s raftStorage) Entries(lower, upper, maxBytes uint64) ([]raftpb.Entry, error) {
	const entryOverheadBytes = 64
	log := &s.replica.log
	if lower <= log.base.Index {
		return nil, raft.ErrCompacted
	}
	if upper > log.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []raftpb.Entry
	for index, size := lower, uint64(0); index < upper; index++ {
		entry := log.getEntry(index)
		if size += uint64(entry.location.Length) + entryOverheadBytes; size > maxBytes && index > lower {
			break
		}
		entries = append(entries, raftpb.Entry{Term: entry.term, Index: index, Type: entry.entryType, Data: entry.data})
	}
	return entries, nil
}

func (s raftStorage) Snapshot() (raftpb.Snapshot, error) { return s.replica.applied.toSnapshot(), nil }
