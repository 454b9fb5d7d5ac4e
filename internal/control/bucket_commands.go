package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// updateBucket passes a copy of the referenced bucket to update, and stores it.
func (c *Configuration) updateBucket(reference BucketReference, update func(*Bucket)) error {
	bucket, err := c.FindBucket(reference)
	if err != nil {
		return err
	}
	updated := *bucket
	update(&updated)
	err = c.putBucket(updated)
	if c.ClusterVersion >= release.VersionKeyUnits && !updated.HasSamePermissions(bucket) {
		c.RevocationRevision = c.CatalogRevision
	}
	return err
}

func (c *Configuration) putBucket(bucket Bucket) error {
	err := c.checkSettingsSize(&bucket)
	if err == nil {
		c.changeCatalog(newBucketRow(bucket))
	}
	return err
}

// CreateBucket adds a bucket, unless its name is in use.
type CreateBucket struct {
	Name      string
	Owner     object.UserID
	Grants    []object.Grant
	Ownership ObjectOwnership `json:",omitempty"`
	Tags      []object.Pair   `json:",omitempty"`
	// HasObjectLock also enables versioning. A new bucket needs no ObjectLockEnabling: a group that misses this command cannot write to it.
	HasObjectLock bool `json:",omitempty"`
	// StoresEpoch enables Bucket.CreationEpoch. A log entry without it keeps its original effect.
	StoresEpoch bool `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (b CreateBucket) GetClusterVersion() release.ClusterVersion {
	if len(b.Tags) > 0 || b.HasObjectLock {
		return release.VersionSettledKeys
	}
	if b.StoresEpoch {
		return release.VersionKeyUnits
	}
	return release.VersionInitial
}

func (b CreateBucket) apply(c *Configuration, now time.Time) error {
	switch existing := c.GetBucket(b.Name); {
	case existing != nil && existing.Owner == b.Owner:
		return ErrBucketOwned
	case existing != nil:
		return ErrBucketExists
	case c.GetUser(b.Owner) == nil:
		return ErrNoSuchUser
	case c.GetUser(b.Owner).IsBucketCreationDenied:
		return ErrBucketCreationDenied
	case c.isAtLimit(kindBucket, MaxBucketCount):
		return ErrTooManyBuckets
	}
	bucket := Bucket{
		ID: object.BucketID(c.CatalogRevision + 1), Name: b.Name, Owner: b.Owner, CreatedAt: now, Grants: b.Grants, Ownership: b.Ownership, Tags: b.Tags,
		PredecessorDate: c.RecentDeletions.findLastDate(b.Name), IsStrict: c.Settings.DefaultConsistency == ConsistencyStrict,
	}
	if b.StoresEpoch && c.HasUndrainedEpoch() {
		bucket.CreationEpoch = c.Epoch
	}
	if b.HasObjectLock {
		bucket.ObjectLock, bucket.Versioning, bucket.VersioningRevision = ObjectLockEnabled, VersioningEnabled, c.CatalogRevision+1
	}
	return c.putBucket(bucket)
}

// SetBucketGrants replaces a bucket's ACL.
type SetBucketGrants struct {
	Bucket BucketReference
	Grants []object.Grant
}

func (s SetBucketGrants) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.Grants, bucket.Revisions.Grants = s.Grants, c.getSettingRevision() })
}

// SetBucketCORS replaces a bucket's CORS rules.
type SetBucketCORS struct {
	Bucket BucketReference
	Rules  []CORSRule
}

func (s SetBucketCORS) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.CORS, bucket.Revisions.CORS = s.Rules, c.getSettingRevision() })
}

// BeginBucketDeletion sets Deleting on a bucket, unless an epoch is pending or an undrained one may have changed the bucket.
type BeginBucketDeletion struct {
	Bucket BucketReference
}

func (b BeginBucketDeletion) apply(c *Configuration, _ time.Time) error {
	if c.Pending != nil || c.IsBucketUndrained(b.Bucket) {
		return ErrUndrained
	}
	if err := c.checkNotImporting(b.Bucket); err != nil {
		return err
	}
	return c.updateBucket(b.Bucket, func(bucket *Bucket) {
		if !bucket.Deleting {
			bucket.Deleting, bucket.DeletionRevision = true, c.CatalogRevision+1
		}
	})
}

// AbortBucketDeletion ends a bucket's deletion. The raised CatalogRevision lifts the shards' fences.
type AbortBucketDeletion struct {
	Bucket           BucketReference
	DeletionRevision uint64
}

func (a AbortBucketDeletion) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(a.Bucket, func(bucket *Bucket) {
		if bucket.DeletionRevision == a.DeletionRevision {
			bucket.Deleting, bucket.DeletionRevision = false, 0
		}
	})
}

// abortBucketDeletions ends every deletion: its fences are on the old primary's shards only.
func (c *Configuration) abortBucketDeletions() {
	var rows []catalogRow
	for bucket := range c.IterateDeletingBuckets() {
		restored := *bucket
		restored.Deleting, restored.DeletionRevision = false, 0
		rows = append(rows, newBucketRow(restored))
	}
	if len(rows) > 0 {
		c.changeCatalog(rows...)
	}
}

// DeleteBucket removes a bucket, unless the deletion at DeletionRevision was aborted.
type DeleteBucket struct {
	Bucket           BucketReference
	DeletionRevision uint64
	Unfenced         topology.Site `json:",omitempty"`
	// LatestDate is the latest date that the primary's shards have seen, in Unix seconds. It is zero before release.VersionKeyUnits.
	LatestDate int64 `json:",omitempty"`
	// IsRepeated marks the deletion of a revived bucket, which is refused if that is now kept. It needs release.VersionKeyUnits.
	IsRepeated bool `json:",omitempty"`
}

func (d DeleteBucket) apply(c *Configuration, now time.Time) error {
	bucket, err := c.FindBucket(d.Bucket)
	if err != nil {
		return err
	}
	if !bucket.Deleting || bucket.DeletionRevision != d.DeletionRevision {
		return fmt.Errorf("%w: the deletion of bucket %q was aborted", ErrConflict, bucket.Name)
	}
	if d.IsRepeated && !slices.Contains(c.ListRevivedBuckets(false), bucket) {
		return fmt.Errorf("%w: revived bucket %q has changed since its first deletion", ErrConflict, bucket.Name)
	}
	c.changeCatalog(newTombstone(kindBucket, bucket.Name))
	if c.ClusterVersion >= release.VersionKeyUnits {
		latestDate := d.LatestDate
		for _, epoch := range c.Epochs { // A copied shard has not seen all of their dates.
			latestDate = max(latestDate, epoch.LatestDate)
		}
		c.RecentDeletions = c.RecentDeletions.addBucket(bucket.Name, latestDate, now)
	}
	c.removeRevived(bucket.ID)
	if cluster := c.Clusters[d.Unfenced]; cluster != nil {
		cluster.UnfencedDeletions.addRange(DeletionRange{First: d.DeletionRevision, Last: d.DeletionRevision})
	}
	return nil
}

// RecordDeletionFence records that every shard of Cluster has logged the catalog Revision.
type RecordDeletionFence struct {
	Cluster  topology.Site
	Revision uint64
}

func (r RecordDeletionFence) apply(c *Configuration, _ time.Time) error {
	if cluster := c.Clusters[r.Cluster]; cluster != nil && cluster.UnfencedDeletions.Last <= r.Revision {
		cluster.UnfencedDeletions = DeletionRange{}
	}
	return nil
}
