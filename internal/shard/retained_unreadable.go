package shard

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// CountUnreadableRetained counts those of the next retained copies that have a body in a pack which isPackReadable rejects.
// from is nil or the last result next, which is nil after the last row.
func (s *Shard) CountUnreadableRetained(from []byte, isPackReadable func(number uint64) bool) (copyCount int64, next []byte, err error) {
	isUnreadable := func(body rowstore.Body) bool { return body.IsPacked() && !isPackReadable(body.Packed.Pack) }
	next, err = s.scanRetainedRows([]byte{prefixRetained}, from, func(rowKey []byte, row *retainedContent) error {
		if !row.OwnsBody || len(row.Copies) == 0 {
			return nil
		}
		body, err := s.findContentBody(bytes.Clone(rowKey), row.getContent(), isUnreadable)
		if body != nil {
			copyCount += int64(len(row.Copies))
		}
		return err
	})
	return copyCount, next, err
}
