package shard

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple ScanBoundEdits

// A bound edit keeps the write that it replaced in Record.Unbound, for content that drains in beneath that write. Once the write is stable,
// no such content remains. So the record enters the tombstone queue, and the collection erases the values. Their versions stay.

// maxBoundEditScanLength is the number of rows that one ScanBoundEdits covers.
const maxBoundEditScanLength = 512

// recordRowsEnd is the lowest row key above every record.
var recordRowsEnd = []byte{prefixRecord + 1}

// ScanBoundEdits queues the records that got a bound edit before the shard's first such command. Later edits queue theirs. It has no result.
type ScanBoundEdits struct {
	Keys      []object.Key // The records with unbound values below EndRowKey that no earlier command has covered.
	EndRowKey []byte
}

// GetClusterVersion implements release.VersionedCommand.
func (*ScanBoundEdits) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (c *ScanBoundEdits) apply(tx *transaction) (any, error) {
	if bytes.Compare(c.EndRowKey, tx.state.BoundEditsScannedBelow) <= 0 {
		return nil, nil
	}
	tx.state.BoundEditsScannedBelow = c.EndRowKey
	row := &tx.buffers.row
	for _, key := range c.Keys {
		if err := row.loadStored(tx.batch, key); err != nil {
			return nil, err
		}
		if err := tx.scheduleUnboundErasure(key, &row.Record); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// PlanBoundEditScan returns the next ScanBoundEdits, or nil if every record is covered.
func (s *Shard) PlanBoundEditScan() (*ScanBoundEdits, error) {
	start := s.published.Load().BoundEditsScannedBelow
	if len(start) == 0 { // The scan reads only after its start is committed, or it could miss a concurrent edit.
		return &ScanBoundEdits{EndRowKey: []byte{prefixRecord}}, nil
	}
	if bytes.Equal(start, recordRowsEnd) {
		return nil, nil
	}
	command, rowCount := &ScanBoundEdits{EndRowKey: recordRowsEnd}, 0
	err := scanValues(s.table.Load(), start, recordRowsEnd, func(rowKey []byte, stored *storedRecord) bool {
		if rowCount++; rowCount > maxBoundEditScanLength {
			command.EndRowKey = bytes.Clone(rowKey)
		} else if stored.Record.HasUnboundValues() {
			command.Keys = append(command.Keys, decodeRecordKey(rowKey))
		}
		return rowCount <= maxBoundEditScanLength
	})
	return command, err
}

// needsUnboundErasure reports false for a record with derived edits, which is stored again when they are final.
func (s *state) needsUnboundErasure(key object.Key, record *object.Record) bool {
	return record.HasUnboundValues() && record.Underived == nil && record.IsVisible() && key.IsObjectOrVersion() && len(s.BoundEditsScannedBelow) > 0
}

func (tx *transaction) scheduleUnboundErasure(key object.Key, record *object.Record) error {
	if !tx.state.needsUnboundErasure(key, record) {
		return nil
	}
	return tx.scheduleCollection(key, record.Unbound.GetLatestVersion())
}

// eraseStableUnbound erases the unbound values of the record in row if their writes are stable.
func (tx *transaction) eraseStableUnbound(row *recordRow) error {
	if !tx.state.needsUnboundErasure(row.key, &row.Record) || row.Record.Unbound.GetLatestVersion().After(tx.state.Stable) {
		return nil
	}
	erased := row.Record
	erased.EraseUnboundValues()
	return tx.replaceRecord(row, &erased, row.body)
}
