package shard

import (
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore BacklogCursor

// BacklogCursor reads the dirty list and the deferred lists as of the moment it was opened,
// so it misses no entry that moves from one to the other.
type BacklogCursor struct {
	rows    rowstore.Iterator
	isValid bool
	head    uint64
}

// OpenBacklogCursor returns a cursor at the oldest dirty entry. The caller must close it.
func (s *Shard) OpenBacklogCursor() (*BacklogCursor, error) {
	head := s.published.Load().Dirty.Head
	// The row prefixes of the three lists are consecutive.
	rows, err := s.table.Load().NewIterator(appendPositionKey(nil, prefixDirty, getPageStart(head)), []byte{prefixDeferredNormal + 1})
	if err != nil {
		return nil, err
	}
	return &BacklogCursor{rows: rows, isValid: rows.First(), head: head}, nil
}

// HasMore reports whether VisitEntries has rows left to read.
func (c *BacklogCursor) HasMore() bool { return c.isValid }

// VisitEntries visits about count further entries. Each is valid only during its call.
func (c *BacklogCursor) VisitEntries(count int, visit func(*DirtyEntry)) error {
	var entry DirtyEntry
	for ; c.isValid && count > 0; c.isValid = c.rows.Next() {
		rowKey := c.rows.Key()
		isPage := rowKey[0] == prefixDirty
		for rest := c.rows.Row().Value; len(rest) > 0; count-- {
			value := rest
			if rest = nil; isPage {
				value, rest = cutPageEntry(value)
			}
			if err := decodeValue(rowKey, rowstore.Row{Value: value}, &entry); err != nil {
				return err
			}
			if !isPage || entry.Position >= c.head {
				visit(&entry)
			}
		}
	}
	return nil
}

// Close releases the cursor, and returns the error that ended its rows, if any.
func (c *BacklogCursor) Close() error { return c.rows.Close() }
