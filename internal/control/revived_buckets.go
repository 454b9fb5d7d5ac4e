package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// RevivedBucket is a bucket that a replaced control group had deleted. The primary
// deletes it again once no undrained epoch can have changed it, unless it has objects or open uploads by then,
// its owner has changed it or created it again since the forced failover, or that group has created another bucket of its name.
type RevivedBucket struct {
	ID object.BucketID `json:"id"`
	// Revision is the CatalogRevision at which the bucket was made private.
	Revision uint64 `json:"revision"`
	IsKept   bool   `json:"is_kept,omitempty"`
}

// markRevived removes, once, every setting of the bucket that could publish or expire its new objects. A setting that
// history lacks is later than the deletion, so it stays and keeps the bucket. An empty history counts as including all.
func (c *Configuration) markRevived(id object.BucketID, history RevisionVector) {
	bucket := c.FindBucketByID(id)
	if bucket == nil || c.findRevived(id) != nil {
		return
	}
	private, revision := *bucket, c.CatalogRevision+1
	isLater := func(changed uint64) bool {
		return changed > 0 && len(history) > 0 && !history.includesRevision(changed)
	}
	if !isLater(private.Revisions.Grants) {
		private.Grants, private.Revisions.Grants = nil, revision
	}
	if !isLater(private.Revisions.CORS) {
		private.CORS, private.Revisions.CORS = nil, revision
	}
	if !isLater(private.Revisions.Policy) {
		private.Policy, private.Revisions.Policy = nil, revision
	}
	if !isLater(private.LifecycleRevision) {
		private.Lifecycle, private.LifecycleRevision = nil, revision
	}
	private.blockPublicAccess(revision)
	c.changeCatalog(newBucketRow(private))
	c.RevivedBuckets = append(c.RevivedBuckets, RevivedBucket{ID: id, Revision: revision, IsKept: slices.ContainsFunc(bucket.listSettingRevisions(), isLater)})
}

func (b *Bucket) blockPublicAccess(revision uint64) {
	b.PublicAccessBlock = PublicAccessBlock{IsConfigured: true, BlocksACLs: true, IgnoresACLs: true, BlocksPolicy: true, RestrictsBuckets: true}
	b.Revisions.PublicAccessBlock = revision
}

func (c *Configuration) findRevived(id object.BucketID) *RevivedBucket {
	if index := slices.IndexFunc(c.RevivedBuckets, func(revived RevivedBucket) bool { return revived.ID == id }); index >= 0 {
		return &c.RevivedBuckets[index]
	}
	return nil
}

// ListRevivedBuckets returns the revived buckets that are kept, by IsKept or by a change since Revision, or else the others. It omits
// those that their owner has accepted by changing the public access block.
func (c *Configuration) ListRevivedBuckets(isKept bool) (buckets []*Bucket) {
	for _, revived := range c.RevivedBuckets {
		bucket := c.FindBucketByID(revived.ID)
		if bucket == nil || bucket.Revisions.PublicAccessBlock != revived.Revision {
			continue
		}
		if isKept == (revived.IsKept || slices.Max(bucket.listSettingRevisions()) > revived.Revision) {
			buckets = append(buckets, bucket)
		}
	}
	return buckets
}

// KeepRevivedBucket states that a revived bucket has objects although every epoch has drained.
type KeepRevivedBucket struct {
	ID    object.BucketID
	Epoch object.Epoch // The active epoch, with no undrained one, before the objects were listed.
}

// GetClusterVersion implements release.VersionedCommand.
func (KeepRevivedBucket) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (k KeepRevivedBucket) apply(c *Configuration, _ time.Time) error {
	revived := c.findRevived(k.ID)
	if revived == nil || k.Epoch != c.Epoch {
		return fmt.Errorf("%w: bucket %d is not revived, or epoch %d has ended", ErrConflict, k.ID, k.Epoch)
	}
	revived.IsKept = true
	return nil
}

// ConfirmBucketCreation records a CreateBucket for a bucket that its owner already has, and that a replaced control group may have deleted.
type ConfirmBucketCreation struct {
	Bucket BucketReference
}

// GetClusterVersion implements release.VersionedCommand.
func (ConfirmBucketCreation) GetClusterVersion() release.ClusterVersion {
	return release.VersionKeyUnits
}

func (b ConfirmBucketCreation) apply(c *Configuration, _ time.Time) error {
	if bucket, err := c.FindBucket(b.Bucket); err != nil || !c.NeedsCreationConfirmation(bucket) {
		return err
	}
	return c.updateBucket(b.Bucket, func(bucket *Bucket) { bucket.Revisions.Creation = c.getSettingRevision() })
}

// NeedsCreationConfirmation reports whether bucket was neither created nor confirmed since the last forced failover.
func (c *Configuration) NeedsCreationConfirmation(bucket *Bucket) bool {
	createdAt := max(uint64(bucket.ID), bucket.Revisions.Creation)
	return c.ClusterVersion >= release.VersionKeyUnits && c.GetGeneration() > 0 && createdAt/forcedRevisionGap < c.CatalogRevision/forcedRevisionGap
}

// removeRevived runs after a bucket's deletion.
func (c *Configuration) removeRevived(id object.BucketID) {
	c.RevivedBuckets = slices.DeleteFunc(c.RevivedBuckets, func(revived RevivedBucket) bool { return revived.ID == id })
}
