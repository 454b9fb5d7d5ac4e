package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:tuple storedRecord
//msgp:ignore recordRow

// storedRecord is the value of a record's row.
type storedRecord struct {
	Record        object.Record
	DirtyPosition uint64 // Of the object's latest entry in the dirty list; 0 if it never had one.
}

// recordRow is a record's row as loaded for a read or an update.
type recordRow struct {
	storedRecord
	key    object.Key
	rowKey []byte
	body   rowstore.Body
	exists bool
}

// load replaces r by the row of key, and reuses the memory of the previous row.
func (r *recordRow) load(reader rowReader, key object.Key) error {
	r.key, r.rowKey = key, appendObjectKey(slices.Grow(r.rowKey[:0], objectKeyHeaderSize+len(key.Name)), prefixRecord, key)
	row, found, err := reader.Get(r.rowKey)
	if r.exists, r.body = found, row.Body; err != nil || !found {
		r.storedRecord = storedRecord{}
		return err
	}
	return decodeValue(r.rowKey, row, &r.storedRecord)
}

// loadRecord returns a row that is valid until the next call.
func (tx *transaction) loadRecord(key object.Key) (*recordRow, error) {
	return &tx.buffers.row, tx.buffers.row.load(tx.batch, key)
}

// replaceRecord stores record in row. If that changes the content, it releases
// the previous content's blobs, and body becomes the inline body.
func (tx *transaction) replaceRecord(row *recordRow, record *object.Record, body rowstore.Body) error {
	if record.Content.Version != row.Record.Content.Version {
		if err := tx.releaseBlobs(row.Record.Content.Parts); err != nil {
			return err
		}
		if err := tx.releaseBody(row.body); err != nil {
			return err
		}
		row.body = body
	}
	// record may share memory with the command, so row, which the next load overwrites, must not get it.
	tx.buffers.replacement = storedRecord{Record: *record, DirtyPosition: row.DirtyPosition}
	tx.setRow(row.rowKey, &tx.buffers.replacement, row.body)
	if !record.Content.Deleted {
		return nil
	}
	return tx.enqueue(&tx.state.Tombstones, &tx.buffers.tombstonePage, &tombstoneEntry{Key: row.key, Version: record.GetLatestVersion()})
}
