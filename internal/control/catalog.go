package control

import (
	"cmp"
	"iter"
	"strings"
	"sync"

	"github.com/tidwall/btree"
)

// maxCatalogTombstones is how many deletions a Catalog remembers. A node that
// has missed more fetches every row again.
const maxCatalogTombstones = 4096

// rowKind values are part of the storage format.
type rowKind uint8

const (
	kindBucket     rowKind = iota // Named by Bucket.Name.
	kindUser                      // Named by User.ID.
	kindAccessKey                 // Named by AccessKey.ID.
	kindAuditEntry                // Named by its class and its index in the ring buffer. It needs release.VersionSettledKeys.
	rowKindCount
)

// rowPosition orders the rows of a Catalog by their last change.
type rowPosition struct {
	Revision uint64  `json:"revision"` // A CatalogRevision.
	Kind     rowKind `json:"kind"`
	Name     string  `json:"name"`
}

// catalogRow is immutable. It has the value of its Kind, or is a tombstone.
type catalogRow struct {
	rowPosition
	Bucket     *Bucket     `json:"bucket,omitempty"`
	User       *User       `json:"user,omitempty"`
	AccessKey  *AccessKey  `json:"access_key,omitempty"`
	AuditEntry *AuditEntry `json:"audit_entry,omitempty"`
	// CreationRevision is set for any value but a bucket that was created before Revision.
	CreationRevision uint64 `json:"creation_revision,omitempty"`
}

func newTombstone(kind rowKind, name string) catalogRow {
	return catalogRow{rowPosition: rowPosition{Kind: kind, Name: name}}
}

func newBucketRow(bucket Bucket) catalogRow {
	return catalogRow{rowPosition: rowPosition{Kind: kindBucket, Name: bucket.Name}, Bucket: &bucket}
}

func newUserRow(user User) catalogRow {
	return catalogRow{rowPosition: rowPosition{Kind: kindUser, Name: string(user.ID)}, User: &user}
}

func newAccessKeyRow(key AccessKey) catalogRow {
	return catalogRow{rowPosition: rowPosition{Kind: kindAccessKey, Name: key.ID}, AccessKey: &key}
}

func (r *catalogRow) isTombstone() bool {
	return r.Bucket == nil && r.User == nil && r.AccessKey == nil && r.AuditEntry == nil
}

// getSecondaryKey returns the owner of a bucket, the name of a user or the user of an access key.
func (r *catalogRow) getSecondaryKey() string {
	switch {
	case r.Bucket != nil:
		return string(r.Bucket.Owner)
	case r.User != nil:
		return r.User.Name
	case r.AuditEntry != nil:
		return ""
	}
	return string(r.AccessKey.User)
}

// estimateSize returns the approximate length of the row's encoding.
func (r *catalogRow) estimateSize() int {
	const fixedSize = 300
	if r.AuditEntry != nil {
		return fixedSize + len(r.AuditEntry.Arguments) + len(r.AuditEntry.Reason)
	}
	if r.Bucket == nil {
		return fixedSize
	}
	return fixedSize + r.Bucket.getSettingsSize()
}

// catalogIndex names an ordered subset of the rows.
type catalogIndex int

const (
	indexChanges catalogIndex = iota
	indexTombstones
	indexSecondaryKeys
	indexBucketIDs
	indexDeletingBuckets
	indexLifecycleBuckets
	indexFeedBuckets
	indexQuotaBuckets
	indexPlaintextSecrets
	catalogIndexCount
)

var indexDefinitions = [catalogIndexCount]struct {
	isLess   func(x, y *catalogRow) bool
	includes func(*catalogRow) bool
}{
	indexChanges:          {hasLowerPosition, func(*catalogRow) bool { return true }},
	indexTombstones:       {hasLowerPosition, (*catalogRow).isTombstone},
	indexSecondaryKeys:    {hasLowerSecondaryKey, func(r *catalogRow) bool { return !r.isTombstone() }},
	indexBucketIDs:        {hasLowerBucketID, func(r *catalogRow) bool { return r.Bucket != nil }},
	indexDeletingBuckets:  {hasLowerPosition, func(r *catalogRow) bool { return r.Bucket != nil && r.Bucket.Deleting }},
	indexLifecycleBuckets: {hasLowerBucketID, func(r *catalogRow) bool { return r.Bucket != nil && len(r.Bucket.Lifecycle) > 0 }},
	indexFeedBuckets:      {hasLowerBucketID, func(r *catalogRow) bool { return r.Bucket != nil && r.Bucket.FeedID != 0 }},
	indexQuotaBuckets:     {hasLowerBucketID, func(r *catalogRow) bool { return r.Bucket != nil && r.Bucket.Quota != BucketSize{} }},
	indexPlaintextSecrets: {hasLowerPosition, func(r *catalogRow) bool { return r.AccessKey != nil && r.AccessKey.Secret != "" }},
}

func hasLowerPosition(x, y *catalogRow) bool {
	return cmp.Or(cmp.Compare(x.Revision, y.Revision), cmp.Compare(x.Kind, y.Kind), strings.Compare(x.Name, y.Name)) < 0
}

func hasLowerBucketID(x, y *catalogRow) bool { return x.Bucket.ID < y.Bucket.ID }

func hasLowerSecondaryKey(x, y *catalogRow) bool {
	return cmp.Or(cmp.Compare(x.Kind, y.Kind), strings.Compare(x.getSecondaryKey(), y.getSecondaryKey()), strings.Compare(x.Name, y.Name)) < 0
}

// Catalog holds the buckets, users, access keys and the audit log. It is immutable once
// published. Its successor shares all tree nodes that a change leaves alone.
type Catalog struct {
	rows    [rowKindCount]*btree.Map[string, *catalogRow]
	indexes [catalogIndexCount]*btree.BTreeG[*catalogRow]
	// historyStart is the lowest CatalogRevision after which iterateChanges is
	// complete. It differs between copies of one catalog, as their tombstones do.
	historyStart uint64
	totals       catalogTotals

	cloneMutex sync.Mutex // Copying a tree writes a field of the original that readers do not use.
}

// catalogTotals holds sums over the rows that are not tombstones.
type catalogTotals struct {
	rowCounts          [rowKindCount]int
	size               int // Of estimateSize.
	excessSettingsSize int // Of getExcessSettingsSize.
	suspendedUserCount int
}

// NewCatalog returns a Catalog with the given buckets and no users.
func NewCatalog(buckets ...Bucket) *Catalog {
	c := new(Catalog)
	for kind := range c.rows {
		c.rows[kind] = new(btree.Map[string, *catalogRow])
	}
	for index, definition := range indexDefinitions {
		c.indexes[index] = btree.NewBTreeGOptions(definition.isLess, btree.Options{NoLocks: true})
	}
	for _, bucket := range buckets {
		c.putRows(new(newBucketRow(bucket)))
	}
	return c
}

// cloneCatalog returns, in constant time, a copy that the caller may modify.
func (c *Catalog) cloneCatalog() *Catalog {
	c.cloneMutex.Lock()
	defer c.cloneMutex.Unlock()
	clone := &Catalog{historyStart: c.historyStart, totals: c.totals}
	for kind, rows := range c.rows {
		clone.rows[kind] = rows.Copy()
	}
	for index, rows := range c.indexes {
		clone.indexes[index] = rows.Copy()
	}
	return clone
}

// putRows adds or replaces rows in an unpublished Catalog.
func (c *Catalog) putRows(rows ...*catalogRow) {
	for _, row := range rows {
		if replaced, found := c.rows[row.Kind].Set(row.Name, row); found {
			c.updateIndexes(replaced, (*btree.BTreeG[*catalogRow]).Delete, -1)
		}
		c.updateIndexes(row, (*btree.BTreeG[*catalogRow]).Set, +1)
	}
	c.evictTombstones()
}

func (c *Catalog) evictTombstones() {
	for c.indexes[indexTombstones].Len() > maxCatalogTombstones {
		oldest, _ := c.indexes[indexTombstones].Min()
		c.rows[oldest.Kind].Delete(oldest.Name)
		c.updateIndexes(oldest, (*btree.BTreeG[*catalogRow]).Delete, -1)
		c.historyStart = max(c.historyStart, oldest.Revision)
	}
}

// updateIndexes calls update on each index that includes row, and adds it sign times to the totals.
func (c *Catalog) updateIndexes(row *catalogRow, update func(*btree.BTreeG[*catalogRow], *catalogRow) (*catalogRow, bool), sign int) {
	for index, definition := range indexDefinitions {
		if definition.includes(row) {
			update(c.indexes[index], row)
		}
	}
	c.totals.addRow(row, sign)
}

func (t *catalogTotals) addRow(row *catalogRow, sign int) {
	if !row.isTombstone() {
		t.rowCounts[row.Kind] += sign
		t.size += sign * row.estimateSize()
		t.excessSettingsSize += sign * row.Bucket.getExcessSettingsSize()
	}
	if row.User != nil && row.User.IsSuspended {
		t.suspendedUserCount += sign
	}
}

// getRow returns an empty tombstone if there is no such row.
func (c *Catalog) getRow(kind rowKind, name string) catalogRow {
	if row, found := c.rows[kind].Get(name); found {
		return *row
	}
	return catalogRow{}
}

// countRows returns the number of rows of all kinds that are not tombstones.
func (c *Catalog) countRows() int { return c.indexes[indexSecondaryKeys].Len() }

// iterateSecondaryKey yields, in order of name and from first on, the rows with the kind and secondary key of first.
func (c *Catalog) iterateSecondaryKey(first catalogRow) iter.Seq[*catalogRow] {
	return func(yield func(*catalogRow) bool) {
		c.indexes[indexSecondaryKeys].Ascend(&first, func(row *catalogRow) bool {
			return row.Kind == first.Kind && row.getSecondaryKey() == first.getSecondaryKey() && yield(row)
		})
	}
}

// iterateChanges yields the rows and tombstones from position on, oldest change first.
func (c *Catalog) iterateChanges(position rowPosition) iter.Seq[*catalogRow] {
	return func(yield func(*catalogRow) bool) {
		c.indexes[indexChanges].Ascend(&catalogRow{rowPosition: position}, yield)
	}
}

// changeCatalog raises CatalogRevision and writes rows at the new revision.
func (c *Configuration) changeCatalog(rows ...catalogRow) {
	c.CatalogRevision++
	c.Catalog = c.cloneCatalog()
	for _, row := range rows {
		row.Revision = c.CatalogRevision
		c.putRows(&row)
	}
}
