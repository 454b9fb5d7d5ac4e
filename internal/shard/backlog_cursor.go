package shard

import (
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore BacklogCursor

// BacklogCursor reads the dirty list and the deferred lists as of the moment it was opened,
// so it misses no entry that moves from one to the other. It skips the entries with an early result.
type BacklogCursor struct {
	rows     rowstore.Iterator
	isValid  bool
	head     uint64
	shard    *Shard
	early    EarlyResults // Of the positions below earlyEnd.
	earlyEnd uint64
}

// OpenBacklogCursor returns a cursor at the oldest dirty entry. The caller must close it.
func (s *Shard) OpenBacklogCursor() (*BacklogCursor, error) {
	head := s.published.Load().Dirty.Head
	// The row prefixes of the three lists are consecutive.
	rows, err := s.table.Load().NewIterator(appendPositionKey(nil, prefixDirty, getPageStart(head)), []byte{prefixDeferredNormal + 1})
	if err != nil {
		return nil, err
	}
	return &BacklogCursor{rows: rows, isValid: rows.First(), head: head, shard: s}, nil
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
			entry = DirtyEntry{} // An older format lacks the last fields.
			if err := decodeValue(rowKey, rowstore.Row{Value: value}, &entry); err != nil {
				return err
			}
			if isPage {
				if isAcknowledged, err := c.isAcknowledged(entry.Position); err != nil {
					return err
				} else if isAcknowledged {
					continue
				}
			}
			visit(&entry)
		}
	}
	return nil
}

func (c *BacklogCursor) isAcknowledged(position uint64) (_ bool, err error) {
	if position < c.head {
		return true, nil
	}
	if position >= c.earlyEnd {
		c.earlyEnd = position + earlyPageLength
		c.early, err = c.shard.ReadEarlyResults(position, c.earlyEnd)
	}
	_, found := c.early.Find(position)
	return found, err
}

// Close releases the cursor, and returns the error that ended its rows, if any.
func (c *BacklogCursor) Close() error { return c.rows.Close() }
