package shard

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// The removal of a version leaves no marker, and its tombstone is collected. If an upload had replaced or covered the content of
// a copy, nothing would show whether that delete was one to undo. So the delete stores its date in the copies of its key.

// maxDatedCopyCount bounds the rows that one delete reads. An unversioned key has about one copy for each failover.
const maxDatedCopyCount = 16

// hasCopiesOfClosedPeriod reports whether the shard has a copy for whose undo a delete under holdEpoch may be too late.
func (s *state) hasCopiesOfClosedPeriod(holdEpoch object.Epoch) bool {
	return slices.ContainsFunc(s.Holds, func(hold Hold) bool { return hold.CopyCount > 0 && hold.Epoch != holdEpoch }) ||
		slices.ContainsFunc(s.Retention, func(r epochRetention) bool { return r.CopyCount > 0 && r.Epoch != holdEpoch })
}

// recordDeleteDate sets DeletedAt in the copies that the content of row has replaced or covered, if record, which is about to replace that of row, deletes it.
// The removal of a version below a copy, as by a rule for noncurrent versions, does not date that copy.
func (tx *transaction) recordDeleteDate(row *recordRow, record *object.Record) error {
	if !tx.hold.recordsDeleteDates || !record.Content.Deleted || !row.key.IsObjectOrVersion() || !row.Record.HasContent() || !tx.state.hasCopiesOfClosedPeriod(tx.hold.epoch) {
		return nil
	}
	var rowKeys [][]byte
	lower, readCount := append(appendObjectKey(nil, prefixRetained, row.key.GetObjectKey()), 0), 0
	err := scanValues(tx.batch, lower, makeUpperBound(lower), func(rowKey []byte, copies *retainedContent) bool {
		isReplaced := row.key.IsObject() && copies.getRecord().GetVersionID() == object.NullVersionID
		if len(rowKey) == len(lower)-1+retainedKeySuffixSize && (isReplaced || object.CompareVersions(copies.getRecord(), &row.Record) < 0) {
			rowKeys = append(rowKeys, bytes.Clone(rowKey))
		}
		readCount++
		return readCount < maxDatedCopyCount
	})
	if err != nil {
		return err
	}
	for _, rowKey := range rowKeys {
		retained, err := tx.loadRetained(rowKey)
		if err != nil {
			return err
		}
		retained.DeletedAt = max(retained.DeletedAt, record.GetDate().Time)
		tx.setRow(rowKey, &retained.retainedContent, retained.body)
	}
	return nil
}
