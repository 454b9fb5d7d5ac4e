package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple withheldEntry ReleaseFeedEntries
//msgp:replace feed.Origin with:uint8

// A strict bucket accepts its owner's edit of an unsettled key, and stores the result on content that may be stale.
// It shows that state to nobody, and the drain may take it back. The feed therefore withholds it, in one row per record,
// and reports the record's state once the drain has ended. Only a revocation is reported at once, since it holds either way.

// feedReleaseLength is the number of records in one ReleaseFeedEntries.
const feedReleaseLength = 256

// withheldEntry marks a record whose state the feed has yet to report.
type withheldEntry struct {
	Key      object.Key
	Origin   feed.Origin // Of the first withheld change.
	Reported *feed.Entry // The last state in the feed; nil if the feed lacks the content.
}

func makeWithheldEntryKey(key object.Key) []byte {
	return appendObjectKey(appendPositionKey(nil, prefixWithheldEntry, uint64(key.GetBucketID())), prefixRecord, key)
}

// extendWithholding makes the withholding of target include the current command, if that has EditIsUnreadable.
func (tx *transaction) extendWithholding(target *openFeed) {
	write, isWrite := tx.command.(*Write)
	if !isWrite || write.EditFlags&EditIsUnreadable == 0 || !target.CombinesEntries || write.Epoch <= target.Withholding.LastEpoch {
		return
	}
	if !target.Withholding.IsActive() {
		target.Withholding = feed.Withholding{FirstEpoch: write.Epoch, Seen: tx.getSeenVector(tx.feeds.versionBeforeCommand)}
	}
	target.Withholding.LastEpoch = write.Epoch
	tx.markFeedChanged(target)
}

// isWriteToSettledKey reports whether the current command is a user's write to a key that no undrained change affects.
func (tx *transaction) isWriteToSettledKey() bool {
	write, isWrite := tx.command.(*Write)
	return isWrite && !write.IsKeyUnsettled && write.EditFlags&EditIsUnreadable == 0
}

// appendOrWithhold appends change, whose feed has an active withholding, unless its state is provisional.
func (tx *transaction) appendOrWithhold(change *commandEntry) error {
	entry, rowKey := &change.entry, makeWithheldEntryKey(change.entry.Key)
	var withheld withheldEntry
	isWithheld, err := getValue(tx.batch, rowKey, &withheld)
	if err != nil {
		return err
	}
	if isWithheld && entry.Kind == feed.KindEdit {
		change.rebase(withheld.Reported)
	} else {
		withheld = withheldEntry{Key: entry.Key, Origin: entry.Origin}
	}
	if !change.target.Withholding.IsProvisional(entry) || tx.isWriteToSettledKey() {
		if isWithheld {
			tx.batch.Delete(rowKey)
		}
		if entry.Kind == feed.KindPut {
			entry.Origin = withheld.Origin
		}
		tx.appendFeedEntry(change.target, *entry)
		return nil
	}
	if withheld.Reported = change.before; change.isRevocation() {
		withheld.Reported = change.describeRevocation()
		tx.appendFeedEntry(change.target, *withheld.Reported)
	}
	tx.setValue(rowKey, &withheld)
	return nil
}

// isRevocation reports whether c removes a grant. It may add others.
func (c *commandEntry) isRevocation() bool {
	return c.before != nil && !slices.Equal(object.IntersectGrants(c.before.Grants, c.entry.Grants), c.before.Grants)
}

// describeRevocation returns the state before c with only those grants that it also has after c.
func (c *commandEntry) describeRevocation() *feed.Entry {
	const aclIndex = object.RegisterCount - 1
	revocation, versions := *c.before, c.before.GetVersions()
	versions[aclIndex] = c.entry.GetVersions()[aclIndex]
	revocation.Kind, revocation.Origin, revocation.Changed = feed.KindEdit, c.entry.Origin, object.ACLRegister
	revocation.Grants, revocation.Versions = object.IntersectGrants(c.entry.Grants, c.before.Grants), &versions
	return &revocation
}

// ReleaseFeedEntries appends the states of the next withheld records of a feed, or ends its withholding if there is none. It has no result.
type ReleaseFeedEntries struct {
	Bucket         object.BucketID
	DrainedThrough object.Epoch // That of the proposer's configuration.
	Time           int64        // Unix milliseconds, or zero.
}

// GetClusterVersion implements release.VersionedCommand.
func (*ReleaseFeedEntries) GetClusterVersion() release.ClusterVersion {
	return release.VersionRecoveryRules
}

func (c *ReleaseFeedEntries) apply(tx *transaction) (any, error) {
	target := tx.feeds.open[c.Bucket]
	if target == nil || !target.Withholding.IsReleasable(c.DrainedThrough) {
		return nil, nil
	}
	var released []*withheldEntry
	lower, upper := appendPositionKey(nil, prefixWithheldEntry, uint64(c.Bucket)), appendPositionKey(nil, prefixWithheldEntry, uint64(c.Bucket)+1)
	err := scanValues(tx.batch, lower, upper, func(_ []byte, withheld *withheldEntry) bool {
		released = append(released, withheld)
		return len(released) < feedReleaseLength
	})
	if err != nil {
		return nil, err
	}
	for _, withheld := range released {
		tx.batch.Delete(makeWithheldEntryKey(withheld.Key))
		row, err := tx.loadRecord(withheld.Key)
		if err != nil {
			return nil, err
		}
		// An unchanged state gets an entry too, because an inventory may have shown another one.
		if row.Record.HasContent() && !target.IsStopped {
			change := commandEntry{entry: feed.NewEntry(withheld.Key, &row.Record)}
			change.entry.Origin = withheld.Origin
			change.rebase(withheld.Reported)
			tx.appendFeedEntry(target, change.entry)
		}
	}
	if len(released) == 0 { // The last page still needed the limited vector.
		target.Withholding = feed.Withholding{}
		tx.finishFeedCommand(target)
	}
	return nil, nil
}

// FindReportedState returns entry, which describes a record that the caller has just read, or the state that the feed reports
// in its place. It returns nil if the feed has yet to report that content, or has a later entry for the record.
func (s *Shard) FindReportedState(entry feed.Entry) (*feed.Entry, error) {
	if entry.Versions == nil {
		return &entry, nil
	}
	var withheld withheldEntry
	if isWithheld, err := getValue(s.table.Load(), makeWithheldEntryKey(entry.Key), &withheld); isWithheld || err != nil {
		return withheld.Reported, err
	}
	record, err := s.GetRecord(entry.Key) // A change since the caller's read may have deleted the row.
	if err != nil || record == nil || record.GetVersions() != entry.GetVersions() {
		return nil, err
	}
	return &entry, nil
}
