package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// Tombstones are evicted, so a merge compares the two catalogs. A row that only one of
// them has was deleted from the other if the other's history includes its creation.

// getCreationRevision returns the CatalogRevision at which the row's value was created, in any control group.
func (r *catalogRow) getCreationRevision() uint64 {
	if r.Bucket != nil {
		return uint64(r.Bucket.ID)
	}
	return cmp.Or(r.CreationRevision, r.Revision, InitialRevision) // The rows of format 1 have no Revision.
}

// hasValueOf reports whether c has the bucket, user or access key of another catalog's row.
// The name of an audit entry is only an index, so a merge knows an entry by the revision of its creation alone.
func (c *Configuration) hasValueOf(row *catalogRow) bool {
	if row.Bucket != nil {
		return c.FindBucketByID(row.Bucket.ID) != nil
	}
	return row.AuditEntry == nil && !new(c.getRow(row.Kind, row.Name)).isTombstone()
}

// hasDeleted reports whether c has had the value of another catalog's row, and no longer has it.
func (c *Configuration) hasDeleted(row *catalogRow) bool {
	if row.Bucket != nil {
		return c.HasDeletedBucket(row.Bucket.ID)
	}
	return !c.hasValueOf(row) && c.getCatalogHistory().includesRevision(row.getCreationRevision())
}

// HasDeletedBucket is false for a bucket that is newer than c, and for one that a replaced control group has yet to merge.
func (c *Configuration) HasDeletedBucket(id object.BucketID) bool {
	return c.FindBucketByID(id) == nil && (c.getCatalogHistory().includesRevision(uint64(id)) || slices.Contains(c.RecoveredBuckets, id))
}

// planCatalogMerge returns commands that each fit a log entry, or none if next reflects the whole catalog of c.
func (c *Configuration) planCatalogMerge(next *Configuration) (commands []Command) {
	const deletionBatchLength = 1024
	generation := next.GetGeneration()
	for deletions := range slices.Chunk(c.listLostDeletions(next), deletionBatchLength) {
		commands = append(commands, MergeCatalog{Generation: generation, Deletions: deletions, DeletionHistory: c.getCatalogHistory()})
	}
	if len(commands) > 0 {
		return commands // They can leave a deleted user unused, whose name a lost row may need.
	}
	batch, size := MergeCatalog{Generation: generation}, 0
	for _, lost := range c.listLostRows(next) {
		// A user and its first key have one creation revision, and so belong in one command.
		if size >= CatalogPageSize && lost.Row.getCreationRevision() != batch.Rows[len(batch.Rows)-1].Row.getCreationRevision() {
			commands, batch, size = append(commands, batch), MergeCatalog{Generation: generation}, 0
		}
		batch.Rows, size = append(batch.Rows, lost), size+lost.Row.estimateSize()
	}
	batch.History = c.getCatalogHistory()
	if history := next.getCatalogHistory(); len(batch.Rows) > 0 || !slices.Equal(history, history.addRevisions(batch.History...)) {
		commands = append(commands, batch)
	}
	return commands
}

// listLostDeletions returns what c has deleted and next still has.
func (c *Configuration) listLostDeletions(next *Configuration) (deletions []lostDeletion) {
	revived := c.ListRevivedBuckets(false)
	for row := range next.iterateChanges(rowPosition{}) {
		switch {
		case row.Bucket != nil && next.findRevived(row.Bucket.ID) == nil && (c.hasDeleted(row) || slices.Contains(revived, c.FindBucketByID(row.Bucket.ID))):
			deletions = append(deletions, lostDeletion{Bucket: row.Bucket.ID})
		case row.AccessKey != nil && c.hasDeleted(row):
			deletions = append(deletions, lostDeletion{AccessKey: row.AccessKey.ID})
		case row.User != nil && c.hasDeleted(row) && next.isUserUnused(row.User.ID):
			deletions = append(deletions, lostDeletion{User: row.User.ID})
		}
	}
	return deletions
}

// listLostRows returns, in order of creation, the rows of c that next has never had or has with older settings.
func (c *Configuration) listLostRows(next *Configuration) (rows []lostRow) {
	for row := range c.iterateChanges(rowPosition{}) {
		switch {
		case row.isTombstone() || next.hasDeleted(row):
		case row.Bucket != nil:
			if current := next.FindBucketByID(row.Bucket.ID); current == nil || new(*current).mergeSettings(row.Bucket) {
				rows = append(rows, lostRow{Row: row, Owner: c.GetUser(row.Bucket.Owner)})
			}
		case !next.hasValueOf(row) || (row.User != nil && next.mergeUser(row.User) != nil):
			rows = append(rows, lostRow{Row: row})
		}
	}
	slices.SortFunc(rows, func(x, y lostRow) int {
		return cmp.Or(cmp.Compare(x.Row.getCreationRevision(), y.Row.getCreationRevision()), cmp.Compare(x.Row.Kind, y.Row.Kind))
	})
	return rows
}

// isUserUnused reports whether user exists, and has neither a bucket nor an access key.
func (c *Configuration) isUserUnused(user object.UserID) bool {
	for range c.IterateOwnedBuckets(user, "") {
		return false
	}
	return c.GetUser(user) != nil && len(c.ListAccessKeys(user)) == 0
}

// lostDeletion has one field set.
type lostDeletion struct {
	Bucket    object.BucketID `json:",omitempty"`
	User      object.UserID   `json:",omitempty"`
	AccessKey string          `json:",omitempty"`
}

type lostRow struct {
	Row   *catalogRow
	Owner *User `json:",omitempty"` // Of a bucket.
}

// MergeCatalog merges a part of the catalog of a replaced control group.
type MergeCatalog struct {
	Generation uint32         // Of the group for which the command was planned.
	Deletions  []lostDeletion `json:",omitempty"`
	// DeletionHistory is that of the catalog that has the Deletions. A log entry without it keeps its original effect.
	DeletionHistory RevisionVector `json:",omitempty"`
	// Rows continues, in order of creation, the rows of the submitter's earlier commands.
	Rows []lostRow `json:",omitempty"`
	// History is that of the replaced catalog. Only the last command has it.
	History RevisionVector `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (MergeCatalog) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (m MergeCatalog) apply(c *Configuration, _ time.Time) error {
	if m.Generation != c.GetGeneration() {
		return fmt.Errorf("%w: the merge was planned for generation %d, which is now %d", ErrConflict, m.Generation, c.GetGeneration())
	}
	for _, deletion := range m.Deletions {
		switch {
		case deletion.Bucket != 0:
			c.markRevived(deletion.Bucket, m.DeletionHistory)
		case c.GetAccessKey(deletion.AccessKey) != nil:
			c.removeAccessKey(deletion.AccessKey)
		case c.isUserUnused(deletion.User):
			c.changeCatalog(newTombstone(kindUser, string(deletion.User)))
		}
	}
	// The history grows with each command, so that no other node adds a row again after its deletion.
	merged := slices.Clone(m.History)
	for _, lost := range m.Rows {
		switch {
		case !c.hasValueOf(lost.Row) && !c.hasDeleted(lost.Row):
			c.addLostRow(lost)
		case lost.Row.Bucket != nil:
			c.recoverSettings(lost.Row.Bucket)
		case lost.Row.User != nil && c.mergeUser(lost.Row.User) != nil:
			c.replaceUser(*c.mergeUser(lost.Row.User))
		}
		merged = append(merged, lost.Row.getCreationRevision())
	}
	c.MergedCatalogRevisions = c.MergedCatalogRevisions.addRevisions(merged...)
	return nil
}

func (c *Configuration) addLostRow(lost lostRow) {
	row, creationRevision := *lost.Row, lost.Row.getCreationRevision()
	switch {
	case row.AuditEntry != nil:
		c.appendAuditEntry(*row.AuditEntry, creationRevision)
	case row.User != nil:
		c.addLostUser(*row.User, creationRevision)
	case row.AccessKey != nil:
		// A user who is newer than the key was deleted, and has returned only to own a bucket.
		if user := c.getRow(kindUser, string(row.AccessKey.User)); user.User != nil && user.getCreationRevision() <= creationRevision {
			row.CreationRevision = creationRevision
			c.changeCatalog(row)
		}
	default:
		if c.GetUser(lost.Owner.ID) == nil {
			c.addLostUser(*lost.Owner, c.CatalogRevision+1)
		}
		bucket := *row.Bucket
		bucket.Deleting, bucket.DeletionRevision = false, 0
		if existing := c.GetBucket(bucket.Name); existing != nil {
			// Deletes and revocations under this name have gone to existing, so bucket must neither take the name later nor be public.
			bucket.Name = findFreeName(bucket.Name, creationRevision, c.GetBucket)
			bucket.blockPublicAccess(c.CatalogRevision + 1)
			if revived := c.findRevived(existing.ID); revived != nil {
				revived.IsKept = true
			}
		} else if c.hasWrittenOffSkippedEpochs() { // A bucket of this name may have been created and deleted since.
			bucket.blockPublicAccess(c.CatalogRevision + 1)
		}
		c.changeCatalog(newBucketRow(bucket))
	}
}

// hasWrittenOffSkippedEpochs reports whether the epochs that any forced failover skipped are
// abandoned. DeleteBucket then no longer waits for the merge of the control group that it replaced.
func (c *Configuration) hasWrittenOffSkippedEpochs() bool {
	for index, record := range c.Epochs {
		// The record before a skipped one stands for the other cluster's skipped epochs.
		if record.Reason == ReasonSkipped && (record.State == EpochAbandoned || c.Epochs[index-1].State == EpochAbandoned) {
			return true
		}
	}
	return false
}

func (c *Configuration) addLostUser(user User, creationRevision uint64) {
	user.Name = findFreeName(user.Name, creationRevision, c.FindUser)
	row := newUserRow(user)
	row.CreationRevision = creationRevision
	c.changeCatalog(row)
}

// findFreeName returns the first of NAME, NAME-recovered-ID, NAME-recovered-ID-2 and so on for which find returns nil.
func findFreeName[Value any](name string, id uint64, find func(name string) *Value) string {
	if find(name) == nil {
		return name
	}
	prefix := fmt.Sprintf("%.30s-recovered-%d", name, id)
	name = prefix
	for number := 2; find(name) != nil; number++ {
		name = fmt.Sprintf("%s-%d", prefix, number)
	}
	return name
}
