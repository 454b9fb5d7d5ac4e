package replication

import (
	"slices"

	"github.com/epochstore/epochstore/internal/shard"
)

const (
	// deferredPageLength is the number of entries that are listed at a time.
	deferredPageLength = 64
	// correctionPageLength replaces it in the search for corrections.
	correctionPageLength = 2048
)

// deferredCursor lists each deferred entry of one priority once. A standby's corrections come before its new
// keys. A primary's entries keep their order, because its users could add corrections for ever.
type deferredCursor struct {
	shard    *shard.Shard
	priority shard.Priority
	// Every entry below next has been listed, and every correction below nextCorrection.
	next, nextCorrection uint64
}

// listEntries returns the next entries, or none if all have been listed.
func (c *deferredCursor) listEntries() ([]shard.DirtyEntry, error) {
	for {
		if corrections, err := c.listCorrections(); len(corrections) > 0 || err != nil {
			return corrections, err
		}
		entries, err := c.shard.ListDeferred(c.priority, c.next, deferredPageLength)
		if len(entries) == 0 {
			return nil, err
		}
		c.next = entries[len(entries)-1].Position + 1
		entries = slices.DeleteFunc(entries, func(entry shard.DirtyEntry) bool { return entry.IsCorrection() && entry.Position < c.nextCorrection })
		if len(entries) > 0 || err != nil {
			return entries, err
		}
	}
}

// listCorrections returns the corrections of one further page.
func (c *deferredCursor) listCorrections() ([]shard.DirtyEntry, error) {
	if c.shard.HoldsEpoch() {
		return nil, nil
	}
	entries, err := c.shard.ListDeferred(c.priority, max(c.next, c.nextCorrection), correctionPageLength)
	if len(entries) > 0 {
		c.nextCorrection = entries[len(entries)-1].Position + 1
	}
	return slices.DeleteFunc(entries, func(entry shard.DirtyEntry) bool { return !entry.IsCorrection() }), err
}
