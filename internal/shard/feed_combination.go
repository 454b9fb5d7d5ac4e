package shard

import (
	"github.com/epochstore/epochstore/internal/feed"
)

//msgp:ignore commandEntry

// A command can store a record several times: a merge stores a version before it derives the key edits,
// and an edit stores it without them. No read returns those states, so the feed gets only the last one.

// commandEntry is the change that the current command has made to one record.
type commandEntry struct {
	target   *openFeed
	entry    feed.Entry
	before   *feed.Entry // The state before the command; nil unless entry is a feed.KindEdit.
	isPurged bool        // See erasePurgedDelete.
}

// combineEntry adds entry to the change of its record. f.previous must hold the row that a feed.KindEdit replaces.
func (f *feedSet) combineEntry(target *openFeed, entry *feed.Entry) {
	next := commandEntry{target: target, entry: entry.Clone()}
	index, isRepeated := f.commandIndexes[entry.Key]
	if !isRepeated {
		if entry.Kind == feed.KindEdit {
			next.before = new(new(feed.NewEntry(entry.Key, &f.previous.Record)).Clone())
		}
		f.commandIndexes[entry.Key], f.commandEntries = len(f.commandEntries), append(f.commandEntries, next)
		return
	}
	if entry.Kind == feed.KindEdit {
		next.rebase(f.commandEntries[index].before)
	}
	f.commandEntries[index] = next
}

// rebase makes c, which has content, the change from before. That is nil if consumers lack the content.
func (c *commandEntry) rebase(before *feed.Entry) {
	if before == nil || before.Content.Version != c.entry.Content.Version {
		c.entry.Kind, c.entry.Changed, c.before = feed.KindPut, 0, nil
	} else {
		c.entry.Kind, c.entry.Changed, c.before = feed.KindEdit, c.entry.FindChangedRegisters(before), before
	}
}

// appendCommandEntries appends the combined entries, in the order of each record's first change.
func (tx *transaction) appendCommandEntries() (err error) {
	feeds := &tx.feeds
	for index := range feeds.commandEntries {
		change := &feeds.commandEntries[index]
		delete(feeds.commandIndexes, change.entry.Key)
		switch {
		case err != nil, change.entry.Kind == feed.KindEdit && change.entry.Changed == 0:
		case change.isPurged:
			tx.appendFeedEntry(change.target, feed.Entry{Kind: feed.KindLost})
		case change.target.Withholding.IsActive():
			err = tx.appendOrWithhold(change)
		default:
			tx.appendFeedEntry(change.target, change.entry)
		}
	}
	clear(feeds.commandEntries)
	feeds.commandEntries = feeds.commandEntries[:0]
	return err
}
