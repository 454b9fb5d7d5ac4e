package shard

import (
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore BacklogCursor

// BacklogCursor reads the dirty list and the deferred lists as of the moment it was opened,
// so it misses no entry that moves from one to the other. It skips the entries with an early result.
type BacklogCursor struct {
	// The pages in [nextPage, lastPage) come from batched lookups, which cost less and load them into the row cache for the
	// worker. A page keeps its objects until it is deleted. rows supplies all that follows, from the first deleted page on.
	nextPage, lastPage uint64
	rows               rowstore.Iterator
	isValid            bool
	head               uint64
	shard              *Shard
	early              EarlyResults // Of the positions below earlyEnd.
	earlyEnd           uint64
	entry              DirtyEntry
}

// OpenBacklogCursor returns a cursor at the oldest dirty entry. The caller must close it.
func (s *Shard) OpenBacklogCursor() (*BacklogCursor, error) {
	dirty := s.published.Load().Dirty
	// The row prefixes of the three lists are consecutive.
	rows, err := s.table.Load().NewIterator(appendPositionKey(nil, prefixDirty, getPageStart(dirty.Head)), []byte{prefixDeferredNormal + 1})
	if err != nil {
		return nil, err
	}
	c := &BacklogCursor{nextPage: getPageStart(dirty.Head), lastPage: getPageStart(dirty.Tail), rows: rows, isValid: true, head: dirty.Head, shard: s}
	c.seekIfLookupsEnded()
	return c, nil
}

func (c *BacklogCursor) seekIfLookupsEnded() {
	if c.nextPage == c.lastPage {
		c.isValid = c.rows.SeekGE(appendPositionKey(nil, prefixDirty, c.nextPage))
	}
}

// HasMore reports whether VisitEntries has rows left to read.
func (c *BacklogCursor) HasMore() bool { return c.isValid }

// VisitEntries visits about count further entries. Each is valid only during its call.
func (c *BacklogCursor) VisitEntries(count int, visit func(*DirtyEntry)) error {
	if c.nextPage < c.lastPage {
		visitedCount, err := c.visitPages(count, visit)
		if count -= visitedCount; err != nil || c.nextPage < c.lastPage {
			return err
		}
	}
	for ; c.isValid && count > 0; c.isValid = c.rows.Next() {
		entryCount, err := c.visitRow(c.rows.Key(), c.rows.Row().Value, visit)
		if err != nil {
			return err
		}
		count -= entryCount
	}
	return nil
}

// visitPages is VisitEntries for the pages from lookups.
func (c *BacklogCursor) visitPages(count int, visit func(*DirtyEntry)) (visitedCount int, _ error) {
	table, end := rowstore.BufferedReader{Table: c.shard.table.Load()}, min(c.nextPage+uint64(count), c.lastPage)
	if err := prefetchQueue(table.Table, prefixDirty, c.nextPage, end); err != nil {
		return 0, err
	}
	defer c.seekIfLookupsEnded()
	for ; c.nextPage < end; c.nextPage += queuePageLength {
		rowKey := appendPositionKey(nil, prefixDirty, c.nextPage)
		row, found, err := table.Get(rowKey)
		if err != nil || !found {
			c.lastPage = c.nextPage
			return visitedCount, err
		}
		entryCount, err := c.visitRow(rowKey, row.Value, visit)
		if visitedCount += entryCount; err != nil {
			return visitedCount, err
		}
	}
	return visitedCount, nil
}

// visitRow visits the unacknowledged entries of a page or of a deferred row.
func (c *BacklogCursor) visitRow(rowKey, rest []byte, visit func(*DirtyEntry)) (entryCount int, _ error) {
	for isPage := rowKey[0] == prefixDirty; len(rest) > 0; entryCount++ {
		value := rest
		if rest = nil; isPage {
			value, rest = cutPageEntry(value)
		}
		c.entry = DirtyEntry{} // An older format lacks the last fields.
		if err := decodeValue(rowKey, rowstore.Row{Value: value}, &c.entry); err != nil {
			return entryCount, err
		}
		if isPage {
			if isAcknowledged, err := c.isAcknowledged(c.entry.Position); err != nil {
				return entryCount, err
			} else if isAcknowledged {
				continue
			}
		}
		visit(&c.entry)
	}
	return entryCount, nil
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
