package control

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/policy"
	"github.com/epochstore/epochstore/internal/topology"
)

// Bucket describes one incarnation of a bucket.
type Bucket struct {
	ID                 object.BucketID  `json:"id"`
	Name               string           `json:"name"`
	Owner              object.UserID    `json:"owner"`
	CreatedAt          time.Time        `json:"created_at"`
	Grants             []object.Grant   `json:"grants,omitempty"`
	CORS               []CORSRule       `json:"cors,omitempty"`
	Versioning         VersioningStatus `json:"versioning,omitempty"`
	VersioningRevision uint64           `json:"versioning_revision,omitempty"` // The CatalogRevision that set Versioning.

	Policy            *policy.Policy    `json:"policy,omitempty"`
	PublicAccessBlock PublicAccessBlock `json:"public_access_block,omitzero"`
	Ownership         ObjectOwnership   `json:"ownership,omitempty"`
	Lifecycle         lifecycle.Rules   `json:"lifecycle,omitempty"`
	LifecycleRevision uint64            `json:"lifecycle_revision,omitempty"` // The CatalogRevision that set Lifecycle.

	Revisions SettingRevisions `json:"revisions,omitzero"`

	// Deleting is set while a DeleteBucket is in progress. A gateway that sees
	// it must not send writes for the bucket.
	Deleting bool `json:"deleting,omitempty"`
	// DeletionRevision is the CatalogRevision at which Deleting was set: the
	// revision of the shards' fence.
	DeletionRevision uint64 `json:"deletion_revision,omitempty"`
}

// DeletionRange holds the lowest and the highest DeletionRevision of a set of
// deleted buckets. Its zero value is the empty set.
type DeletionRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// MayPrecede reports whether bucket, which is nil for a name that is not in use,
// may have replaced a bucket of the set.
func (d DeletionRange) MayPrecede(bucket *Bucket) bool {
	return d.Last != 0 && (bucket == nil || uint64(bucket.ID) > d.First)
}

// CORSRule is one rule of a bucket's CORS configuration.
type CORSRule struct {
	ID             string   `json:"id,omitempty"`
	AllowedOrigins []string `json:"allowed_origins"`
	AllowedMethods []string `json:"allowed_methods"`
	AllowedHeaders []string `json:"allowed_headers,omitempty"`
	ExposeHeaders  []string `json:"expose_headers,omitempty"`
	MaxAgeSeconds  *int     `json:"max_age_seconds,omitempty"`
}

// BucketReference names one incarnation of a bucket in a command.
type BucketReference struct {
	Name string
	ID   object.BucketID
}

// GetReference returns the BucketReference of b.
func (b *Bucket) GetReference() BucketReference { return BucketReference{Name: b.Name, ID: b.ID} }

// GetBucket returns the named bucket, or nil.
func (c *Catalog) GetBucket(name string) *Bucket { return c.getRow(kindBucket, name).Bucket }

// FindBucketByID returns the bucket with the given ID, or nil.
func (c *Catalog) FindBucketByID(id object.BucketID) *Bucket {
	if row, found := c.indexes[indexBucketIDs].Get(new(newBucketRow(Bucket{ID: id}))); found {
		return row.Bucket
	}
	return nil
}

// IterateBuckets yields every bucket in order of name.
func (c *Catalog) IterateBuckets() iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.rows[kindBucket].Scan(func(_ string, row *catalogRow) bool { return row.isTombstone() || yield(row.Bucket) })
	}
}

// IterateOwnedBuckets yields the buckets of owner in order of name, from firstName on.
func (c *Catalog) IterateOwnedBuckets(owner object.UserID, firstName string) iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.iterateSecondaryKey(newBucketRow(Bucket{Owner: owner, Name: firstName}))(func(row *catalogRow) bool { return yield(row.Bucket) })
	}
}

// IterateDeletingBuckets yields the buckets that have Deleting set.
func (c *Catalog) IterateDeletingBuckets() iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.indexes[indexDeletingBuckets].Scan(func(row *catalogRow) bool { return yield(row.Bucket) })
	}
}

// FindBucket returns the referenced bucket, or ErrNoSuchBucket.
func (c *Configuration) FindBucket(reference BucketReference) (*Bucket, error) {
	if bucket := c.GetBucket(reference.Name); bucket != nil && bucket.ID == reference.ID {
		return bucket, nil
	}
	return nil, ErrNoSuchBucket
}

// updateBucket passes a copy of the referenced bucket to update, and stores it.
func (c *Configuration) updateBucket(reference BucketReference, update func(*Bucket)) error {
	bucket, err := c.FindBucket(reference)
	if err != nil {
		return err
	}
	updated := *bucket
	update(&updated)
	return c.putBucket(updated)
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
}

func (b CreateBucket) apply(c *Configuration, now time.Time) error {
	switch existing := c.GetBucket(b.Name); {
	case existing != nil && existing.Owner == b.Owner:
		return ErrBucketOwned
	case existing != nil:
		return ErrBucketExists
	case c.GetUser(b.Owner) == nil:
		return ErrNoSuchUser
	case c.isAtLimit(kindBucket, MaxBucketCount):
		return ErrTooManyBuckets
	}
	return c.putBucket(Bucket{ID: object.BucketID(c.CatalogRevision + 1), Name: b.Name, Owner: b.Owner, CreatedAt: now, Grants: b.Grants, Ownership: b.Ownership})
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

// BeginBucketDeletion sets Deleting on a bucket, unless an epoch is undrained or pending.
type BeginBucketDeletion struct {
	Bucket BucketReference
}

func (b BeginBucketDeletion) apply(c *Configuration, _ time.Time) error {
	if c.HasUndrainedEpoch() || c.Pending != nil {
		return ErrUndrained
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
}

func (d DeleteBucket) apply(c *Configuration, _ time.Time) error {
	bucket, err := c.FindBucket(d.Bucket)
	if err != nil {
		return err
	}
	if !bucket.Deleting || bucket.DeletionRevision != d.DeletionRevision {
		return fmt.Errorf("%w: the deletion of bucket %q was aborted", ErrConflict, bucket.Name)
	}
	c.changeCatalog(newTombstone(kindBucket, bucket.Name))
	if cluster := c.Clusters[d.Unfenced]; cluster != nil {
		unfenced := &cluster.UnfencedDeletions
		unfenced.First = min(cmp.Or(unfenced.First, d.DeletionRevision), d.DeletionRevision)
		unfenced.Last = max(unfenced.Last, d.DeletionRevision)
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
