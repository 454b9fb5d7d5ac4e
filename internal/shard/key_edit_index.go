package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore keyEditIndex

// Nearly every object with key edits has one or two, and an iterator costs as much as twenty point lookups. So each
// object with a row in object.NamespaceKeyEdits other than its sentinel has an index of those rows. It is local to the cluster.

// prefixKeyEditIndex is the row prefix of: bucket, name -> keyEditIndex.
const prefixKeyEditIndex = 'W'

// maxIndexedKeyEditCount bounds keyEditIndex.suffixes.
const maxIndexedKeyEditCount = 16

// keyEditIndex lists the key edits of one object. CheckCounters verifies its invariants.
type keyEditIndex struct {
	rowCount uint64 // The index is deleted with the last row.
	// suffixes identify rows that exist, in ascending order. Each follows the object's unit prefix in the row key.
	suffixes [][]byte
	// lastGrant, unless zero, precedes the last edit that has ended a run of key edits without storing one. See endACLRun.
	lastGrant object.Version
}

func makeKeyEditIndexKey(key object.Key) []byte {
	key = key.GetObjectKey()
	return appendObjectKey(make([]byte, 0, objectKeyHeaderSize+len(key.Name)), prefixKeyEditIndex, key)
}

// isIndexedKeyEdit reports whether the index of its object covers the record of key, which is at rowKey.
func (s *state) isIndexedKeyEdit(key object.Key, rowKey []byte) bool {
	return key.GetNamespace() == object.NamespaceKeyEdits && s.isSummarized(rowKey) && key != makeKeyEditSentinel(key.GetObjectKey())
}

// getKeyEditSuffix returns the element of keyEditIndex.suffixes for the record of key.
func getKeyEditSuffix(key object.Key) []byte {
	return []byte(key.Name[len(key.GetObjectKey().MakeUnitPrefix(object.NamespaceKeyEdits).Name):])
}

func (i *keyEditIndex) isComplete() bool { return i.rowCount == uint64(len(i.suffixes)) }

func (i *keyEditIndex) searchSuffix(suffix []byte) (index int, found bool) {
	return slices.BinarySearchFunc(i.suffixes, suffix, bytes.Compare)
}

// appendEncoding appends rowCount, each suffix after its length, and any lastGrant after a zero. The layout is part of the storage format.
func (i *keyEditIndex) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, i.rowCount)
	for _, suffix := range i.suffixes {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(suffix))), suffix...)
	}
	if i.lastGrant != (object.Version{}) {
		buffer = appendVersion(append(buffer, 0), i.lastGrant)
	}
	return buffer
}

// decodeRow replaces i. Its suffixes share the memory of row.
func (i *keyEditIndex) decodeRow(rowKey []byte, row rowstore.Row) error {
	decoder := summaryDecoder{data: row.Value}
	i.rowCount, i.suffixes, i.lastGrant = decoder.readInteger(), i.suffixes[:0], object.Version{}
	for len(decoder.data) > 0 && !decoder.isTruncated {
		if suffix := decoder.readBytes(); len(suffix) > 0 {
			i.suffixes = append(i.suffixes, suffix)
		} else {
			i.lastGrant = decoder.readVersion()
		}
	}
	if decoder.isTruncated {
		return fmt.Errorf("decode row %q: %x is not a key edit index", rowKey, row.Value)
	}
	return nil
}

// loadKeyEditIndex returns the index at rowKey, which is empty if the object has no key edit. It is valid until the next read of rows.
func loadKeyEditIndex(rows rowReader, rowKey []byte) (index keyEditIndex, err error) {
	row, found, err := rows.Get(rowKey)
	if found {
		err = index.decodeRow(rowKey, row)
	}
	return index, err
}

// updateKeyEditIndex is updateSummary for a row in object.NamespaceKeyEdits, which now exists or not.
func (tx *transaction) updateKeyEditIndex(row *recordRow, exists bool) error {
	if exists == row.exists || !tx.state.isIndexedKeyEdit(row.key, row.rowKey) {
		return nil
	}
	rowKey, suffix := makeKeyEditIndexKey(row.key), getKeyEditSuffix(row.key)
	edits, err := loadKeyEditIndex(tx.batch, rowKey)
	if err != nil {
		return err
	}
	index, isListed := edits.searchSuffix(suffix)
	if row.exists = exists; exists {
		if edits.rowCount++; len(edits.suffixes) < maxIndexedKeyEditCount {
			edits.suffixes = slices.Insert(edits.suffixes, index, suffix)
		}
	} else if edits.rowCount--; isListed {
		edits.suffixes = slices.Delete(edits.suffixes, index, index+1)
	}
	if edits.rowCount == 0 {
		tx.batch.Delete(rowKey)
		return nil
	}
	tx.storeKeyEditIndex(rowKey, &edits)
	return nil
}

func (tx *transaction) storeKeyEditIndex(rowKey []byte, index *keyEditIndex) {
	tx.buffers.value = index.appendEncoding(tx.buffers.value[:0])
	tx.batch.Set(rowKey, tx.buffers.value, rowstore.Body{})
}

// removeKeyEdit deletes the row of key, a key edit, if it exists. It has no content, so nothing else counts it.
func (tx *transaction) removeKeyEdit(key object.Key) (err error) {
	row := recordRow{key: key, rowKey: makeRecordKey(key)}
	if _, row.exists, err = tx.batch.Get(row.rowKey); !row.exists {
		return err
	}
	tx.deleteValue(row.rowKey)
	return tx.updateKeyEditIndex(&row, false)
}

// openKeyEditRows is openVersionRows for the key edits in [first, end), which belong to one object and follow its sentinel.
func (v view) openKeyEditRows(first, end object.Key) (rowIterator, error) {
	key, lower, upper := first.GetObjectKey(), makeRecordKey(first), makeRecordKey(end)
	if !v.state.hasSummaries() {
		return v.rows.NewIterator(lower, upper)
	}
	edits, err := loadKeyEditIndex(v.rows, makeKeyEditIndexKey(key))
	if err != nil {
		return nil, err
	}
	if !edits.isComplete() {
		return v.rows.NewIterator(lower, upper)
	}
	listed, prefix := &listedRows{rows: v.rows}, makeRecordKey(key.MakeUnitPrefix(object.NamespaceKeyEdits))
	for _, suffix := range edits.suffixes {
		if rowKey := slices.Concat(prefix, suffix); bytes.Compare(rowKey, lower) >= 0 && bytes.Compare(rowKey, upper) < 0 {
			listed.rowKeys = append(listed.rowKeys, rowKey)
		}
	}
	return listed, nil
}

// scanStoredKeyEdits is scanValues for the rows of openKeyEditRows.
func (v view) scanStoredKeyEdits(first, end object.Key, visit func(rowKey []byte, stored *storedRecord) bool) error {
	rows, err := v.openKeyEditRows(first, end)
	if err != nil {
		return err
	}
	return scanIterator(rows, visit)
}

// countKeyEditIndex adds what the index in row says about the rows of its object.
func (r *recount) countKeyEditIndex(rowKey []byte, row rowstore.Row) error {
	var edits keyEditIndex
	err := edits.decodeRow(rowKey, row)
	r.addStored(rowKey, "rowCount", int64(edits.rowCount))
	r.addStored(rowKey, "the number of suffixes", int64(len(edits.suffixes)))
	if edits.rowCount == 0 {
		r.addStored(rowKey, "the number of indexes without a row", 1)
	}
	return err
}

// countKeyEdit compares the record at rowKey with the index of its object, if that covers it.
func (r *recount) countKeyEdit(rowKey []byte) error {
	key := decodeRecordKey(rowKey)
	if !r.state.isIndexedKeyEdit(key, rowKey) {
		return nil
	}
	indexKey := makeKeyEditIndexKey(key)
	edits, err := loadKeyEditIndex(r.rows, indexKey)
	r.addRecomputed(indexKey, "rowCount", 1)
	if _, isListed := edits.searchSuffix(getKeyEditSuffix(key)); isListed {
		r.addRecomputed(indexKey, "the number of suffixes", 1)
	}
	return err
}
