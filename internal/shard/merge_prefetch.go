package shard

import (
	"sync"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore evaluationBuffers

// evaluationBuffers is the memory with which a leader evaluates one offer or unit.
type evaluationBuffers struct {
	row       recordRow
	plan      unitPlan
	editCache keyEditCache
	rows      rowstore.BufferedReader
}

var evaluationPool = sync.Pool{New: func() any { return new(evaluationBuffers) }}

// openView is Shard.getFilteredView with rows that are valid until the next Get, as those of a batch are.
func (b *evaluationBuffers) openView(s *Shard) view {
	source := s.getFilteredView()
	b.rows.Table, source.rows = s.table.Load(), &b.rows
	b.editCache, source.editCache = keyEditCache{}, &b.editCache
	return source
}

// makeRowKeys returns the key of the record of each offer, and then that of the summary of each object with an offered version.
func (m *Merge) makeRowKeys() [][]byte {
	size := 0
	for index := range m.Offers {
		size += objectKeyHeaderSize + len(m.Offers[index].Key.Name)
	}
	rowKeys, free := make([][]byte, 0, len(m.Offers)), make([]byte, size)
	for index := range m.Offers {
		rowKeys = append(rowKeys, appendObjectKey(free[:0], prefixRecord, m.Offers[index].Key))
		free = free[len(rowKeys[index]):]
	}
	var previous object.Key
	for index := range m.Offers {
		if key := m.Offers[index].Key; key.IsVersion() && key.GetObjectKey() != previous {
			previous = key.GetObjectKey()
			rowKeys = append(rowKeys, makeSummaryKey(previous))
		}
	}
	return rowKeys
}

// PrefetchRows loads the records that merge will read, with all reads of the disk in flight together.
func (s *Shard) PrefetchRows(merge *Merge) error {
	return s.table.Load().Prefetch(merge.makeRowKeys())
}

// SetHints sets merge.Hints. The keys of the offers must not change afterwards.
//
// Only a primary sets them. They copy records into the log, possibly after a user has deleted
// them, but erasure waits until the epoch of the offers has drained.
func (s *Shard) SetHints(merge *Merge) (err error) {
	if merge.Hints = nil; merge.ReceivedAt != 0 {
		merge.Hints, err = s.table.Load().ReadHints(merge.makeRowKeys())
	}
	return err
}

// loadRows loads the records of the offers into memory: from Hints where those are current, and otherwise with concurrent reads.
func (m *Merge) loadRows(tx *transaction) error {
	return tx.batch.LoadRows(m.makeRowKeys(), m.Hints)
}

// minPrefetchedCommandCount spares a leader's small batches a second decoding. It has started their reads in PrepareCommand.
const minPrefetchedCommandCount = 16

// prefetchWrittenRecords loads the records of the writes among many commands with concurrent reads, as a replay after a restart needs.
func (s *Shard) prefetchWrittenRecords(commands []multiraft.Command) error {
	if len(commands) < minPrefetchedCommandCount {
		return nil
	}
	var write Write
	rowKeys := make([][]byte, 0, len(commands))
	for index := range commands {
		_, data := cutClockPrefix(commands[index].Data)
		if len(data) == 0 || commandKind(data[0]) != kindWrite {
			continue
		}
		if err := write.decodeKey(data[1:]); err != nil {
			return err
		}
		rowKeys = write.appendRowKeys(rowKeys)
	}
	return s.table.Load().Prefetch(rowKeys)
}

// appendRowKeys appends the keys of the rows that w reads first.
func (w *Write) appendRowKeys(rowKeys [][]byte) [][]byte {
	if rowKeys = append(rowKeys, makeRecordKey(w.Key)); w.Versioning != VersioningOff {
		rowKeys = append(rowKeys, makeSummaryKey(w.Key))
	}
	return rowKeys
}
