package shard

import (
	"math"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore sparseRowKind sparseRowFilter

// Few objects have a sparse row, but once any has one, the merge of every offer would look for it in the index.
// A counting Bloom filter in memory rules out most of those lookups. It changes no result, so replicas need not agree on it.

// sparseRowKind selects one byte of a slot of sparseRowFilter.
type sparseRowKind uint8

const (
	sparsePending sparseRowKind = iota
	sparseSentinel
	sparseOvertakingEdit
	sparseMissingChanges
)

const (
	sparseRowSlotCount = 1 << 16
	// maxScannedSparseRowCount bounds the work of Shard.Load. With more rows, the replica has no filter.
	maxScannedSparseRowCount = 1 << 14
)

// sparseRowFilter counts the sparse rows by the hash of their object. A count of math.MaxUint8 is final. It has
// one writer, and it includes the writes of the open batch, so it does not describe a snapshot. A nil filter rules out no row.
type sparseRowFilter struct {
	slots           atomic.Pointer[[sparseRowSlotCount]atomic.Uint32] // Nil before the first row.
	hasPurgeHistory atomic.Bool
}

// classifySparseRow reports whether rowKey is that of a sparse row, and returns the key in it.
func classifySparseRow(rowKey []byte) (kind sparseRowKind, key object.Key, isSparse bool) {
	switch {
	case rowKey[0] == prefixPending:
		return sparsePending, decodeRecordKey(rowKey), true
	case rowKey[0] == prefixKnownChanges && knownChangeKind(rowKey[1]) == kindOvertakingEdit:
		return sparseOvertakingEdit, decodeRecordKey(rowKey[1:]), true
	case rowKey[0] == prefixKnownChanges && knownChangeKind(rowKey[1]) == kindMissingChanges:
		return sparseMissingChanges, decodeRecordKey(rowKey[1:]), true
	case rowKey[0] == prefixRecord && object.Namespace(rowKey[1]) == object.NamespaceKeyEdits:
		key = decodeRecordKey(rowKey)
		return sparseSentinel, key, key == makeKeyEditSentinel(key.GetObjectKey())
	}
	return kind, key, false
}

func computeSparseRowSlot(key object.Key) uint64 {
	key = key.GetObjectKey()
	return xxh3.HashStringSeed(key.Name, uint64(key.Bucket)) % sparseRowSlotCount
}

// mayHaveRow reports false if the object of key has no row of kind.
func (f *sparseRowFilter) mayHaveRow(kind sparseRowKind, key object.Key) bool {
	if f == nil {
		return true
	}
	slots := f.slots.Load()
	return slots != nil && uint8(slots[computeSparseRowSlot(key)].Load()>>(8*kind)) > 0
}

// mayHavePurgeHistory reports false if there is no row with prefixPurgeHistory.
func (f *sparseRowFilter) mayHavePurgeHistory() bool { return f == nil || f.hasPurgeHistory.Load() }

// countRow accounts for the creation (increment 1) or the deletion (-1) of a row of the object of key.
func (f *sparseRowFilter) countRow(kind sparseRowKind, key object.Key, increment int32) {
	if f.slots.Load() == nil {
		f.slots.Store(new([sparseRowSlotCount]atomic.Uint32))
	}
	if slot := &f.slots.Load()[computeSparseRowSlot(key)]; uint8(slot.Load()>>(8*kind)) != math.MaxUint8 {
		slot.Add(uint32(increment << (8 * kind)))
	}
}

// loadSparseRowFilter returns nil if table has too many rows to scan, or if it cannot be read.
func loadSparseRowFilter(table *rowstore.Table) *sparseRowFilter {
	filter, rowCount := new(sparseRowFilter), 0
	for _, prefix := range [...][]byte{{prefixPending}, {prefixKnownChanges}, {prefixRecord, byte(object.NamespaceKeyEdits)}, {prefixPurgeHistory}} {
		rows, err := table.NewIterator(prefix, makeUpperBound(prefix))
		if err != nil {
			return nil
		}
		for isValid := rows.First(); isValid && rowCount <= maxScannedSparseRowCount && !filter.hasPurgeHistory.Load(); isValid = rows.Next() {
			if kind, key, isSparse := classifySparseRow(rows.Key()); isSparse {
				filter.countRow(kind, key, 1)
			}
			filter.hasPurgeHistory.Store(prefix[0] == prefixPurgeHistory)
			rowCount++
		}
		if rows.Close() != nil || rowCount > maxScannedSparseRowCount {
			return nil
		}
	}
	return filter
}

// countSparseRow precedes the write (willExist) or the deletion of the row at rowKey.
func (tx *transaction) countSparseRow(rowKey []byte, willExist bool) {
	filter := tx.sparseRows.Load()
	if filter == nil {
		return
	}
	if rowKey[0] == prefixPurgeHistory {
		filter.hasPurgeHistory.Store(true)
	}
	kind, key, isSparse := classifySparseRow(rowKey)
	if !isSparse {
		return
	}
	_, exists, err := tx.batch.Get(rowKey) // After an error, a count that is too high only costs lookups.
	switch {
	case willExist && (!exists || err != nil):
		filter.countRow(kind, key, 1)
	case !willExist && exists && err == nil:
		filter.countRow(kind, key, -1)
	}
}

// deleteValue deletes a row that setValue or setRow has written, and leaves its body to the caller.
func (tx *transaction) deleteValue(rowKey []byte) {
	tx.countSparseRow(rowKey, false)
	tx.batch.Delete(rowKey)
}
