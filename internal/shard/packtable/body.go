package packtable

import (
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// A row's body is either in the local log or in a pack. Each packed body is counted
// once in its pack's usage, from ReferenceBody to ReleaseBody.

// FindBody returns the body at extent, or the zero Body unless its pack is open.
func (tx *Transaction) FindBody(extent pack.Extent) (rowstore.Body, error) {
	usage, err := tx.openUsage(extent.Pack)
	if err != nil || usage == nil || !usage.IsOpen {
		return rowstore.Body{}, err
	}
	return rowstore.NewPackedBody(extent), nil
}

// ReferenceBody must be called once when a body from FindBody is stored in a row. Other bodies need no call.
func (tx *Transaction) ReferenceBody(body rowstore.Body) error { return tx.countBody(body.Packed, 1) }

// ReleaseBody must be called once for the body of each row that is deleted, or
// rewritten without that body. body may be empty.
func (tx *Transaction) ReleaseBody(body rowstore.Body) error { return tx.countBody(body.Packed, -1) }

func (tx *Transaction) countBody(extent pack.Extent, change int64) error {
	if extent.IsEmpty() {
		return nil
	}
	usage, err := tx.openUsage(extent.Pack)
	if err != nil || usage == nil {
		return err
	}
	usage.ReferenceCount += change
	usage.LiveBytes += change * int64(extent.Length)
	tx.totals.LiveBytes += change * int64(extent.Length)
	return tx.dropIfUnused(usage)
}

// DeleteRow deletes the row at rowKey, if any, and releases its body.
func (tx *Transaction) DeleteRow(rowKey []byte) error {
	row, found, err := tx.batch.Get(rowKey)
	if err != nil || !found {
		return err
	}
	tx.batch.Delete(rowKey)
	return tx.ReleaseBody(row.Body)
}
