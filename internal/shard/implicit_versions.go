package shard

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// PlanImplicitVersionRemoval returns the next command that deletes what retainAsVersion kept in epoch for buckets
// that isUnversioned accepts, and where to continue. from is nil at first. next is nil at the end, and command may be nil before.
func (s *Shard) PlanImplicitVersionRemoval(epoch object.Epoch, isUnversioned func(object.BucketID) bool, from []byte) (command *DeleteRetained, next []byte, err error) {
	var rowKeys [][]byte
	next, err = s.scanRetained(epoch, []byte{prefixRetained}, from, func(rowKey []byte, row *retainedContent) error {
		// In an unversioned bucket, only retainAsVersion gives a record a version ID.
		isSuperseded := slices.ContainsFunc(row.Copies, func(c retainedCopy) bool { return c.Record.Content.Flags&object.ContentHasVersionID == 0 })
		if !isSuperseded && isUnversioned(decodeRetainedKey(rowKey).Bucket) {
			rowKeys = append(rowKeys, bytes.Clone(rowKey))
		}
		return nil
	})
	if len(rowKeys) > 0 {
		command = &DeleteRetained{RowKeys: rowKeys, KeepsHeld: true}
	}
	return command, next, err
}
