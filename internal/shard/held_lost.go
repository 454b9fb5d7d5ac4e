package shard

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore UnreadableHeldCopy

// UnreadableHeldCopy is a held copy with a body in an unreadable pack.
type UnreadableHeldCopy struct {
	// Body is the inline body, or the first unreadable chunk.
	Body StoredBody
	// Release deletes this copy alone.
	Release ReleaseHeld
}

// FindUnreadableHeld returns the unreadable held copies among the next retained rows, and where to continue.
// from is nil at first. It skips a row that also has a superseded change, which keeps the body.
func (s *Shard) FindUnreadableHeld(from []byte, isPackReadable func(number uint64) bool) (copies []UnreadableHeldCopy, next []byte, err error) {
	isUnreadable := func(body rowstore.Body) bool { return body.IsPacked() && !isPackReadable(body.Packed.Pack) }
	next, err = s.scanRetainedRows([]byte{prefixRetained}, from, func(rowKey []byte, row *retainedContent) error {
		if row.Held == nil || !row.OwnsBody || len(row.Copies) > 0 {
			return nil
		}
		rowKey = bytes.Clone(rowKey)
		body, err := s.findContentBody(rowKey, row.getContent(), isUnreadable)
		if body != nil {
			release := ReleaseHeld{Epoch: row.Held.Epoch, Below: row.Held.Sequence + 1, RowKeys: [][]byte{rowKey}, IsRedundant: true}
			copies = append(copies, UnreadableHeldCopy{Body: *body, Release: release})
		}
		return err
	})
	return copies, next, err
}

// findContentBody returns the first body of content that isSelected accepts, or nil. rowKey is the retained row that owns content.
func (s *Shard) findContentBody(rowKey []byte, content *object.Content, isSelected func(rowstore.Body) bool) (*StoredBody, error) {
	rowKeys := [][]byte{rowKey}
	for _, part := range content.Parts {
		for index := uint32(0); int64(index)*object.ChunkSize < part.Size; index++ {
			rowKeys = append(rowKeys, makeChunkKey(part.Blob, index))
		}
	}
	for _, key := range rowKeys {
		row, found, err := s.table.Load().Get(key)
		if err != nil {
			return nil, err
		}
		if found && isSelected(row.Body) {
			return &StoredBody{Key: key, Body: row.Body}, nil
		}
	}
	return nil, nil
}
