package shard

import "github.com/epochstore/epochstore/internal/storage/rowstore"

// releaseBody must be called once for the body of each row that is deleted, or
// rewritten without that body. body may be empty.
func (tx *transaction) releaseBody(rowstore.Body) error { return nil }

// deleteRow deletes the row at rowKey, if any, and releases its body.
func (tx *transaction) deleteRow(rowKey []byte) error {
	row, found, err := tx.batch.Get(rowKey)
	if err != nil || !found {
		return err
	}
	tx.batch.Delete(rowKey)
	return tx.releaseBody(row.Body)
}
