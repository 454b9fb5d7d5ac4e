package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/rowstore"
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

func loadRecord(reader rowReader, key object.Key) (*recordRow, error) {
	loaded := &recordRow{key: key, rowKey: makeRecordKey(key)}
	row, found, err := reader.Get(loaded.rowKey)
	if err != nil || !found {
		return loaded, err
	}
	loaded.exists, loaded.body = true, row.Body
	return loaded, decodeValue(loaded.rowKey, row, &loaded.storedRecord)
}

// replaceRecord stores record in row. If that changes the content, it releases
// the previous content's blobs, and body becomes the inline body.
func (tx *transaction) replaceRecord(row *recordRow, record *object.Record, body rowstore.Body) error {
	if record.Content.Version != row.Record.Content.Version {
		if err := tx.releaseBlobs(row.Record.Content.Parts); err != nil {
			return err
		}
		row.body = body
	}
	row.Record = *record
	if record.Content.Deleted {
		tx.enqueueTombstone(row.key, record.GetLatestVersion())
	}
	tx.setRow(row.rowKey, &row.storedRecord, row.body)
	return nil
}
