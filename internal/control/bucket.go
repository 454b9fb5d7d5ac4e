package control

import (
	"cmp"
	"context"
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

// CreateBucket creates a bucket. It returns ErrBucketOwned or ErrBucketExists if the name is in use.
func (c *Client) CreateBucket(ctx context.Context, name string, owner object.UserID, grants []object.Grant, ownership ObjectOwnership) error {
	_, err := c.submitAsPrimary(ctx, createBucket{Name: name, Owner: owner, Grants: grants, Ownership: ownership})
	return err
}

// SetBucketGrants replaces the ACL of bucket.
func (c *Client) SetBucketGrants(ctx context.Context, bucket *Bucket, grants []object.Grant) error {
	_, err := c.submitAsPrimary(ctx, setBucketGrants{Bucket: bucket.GetReference(), Grants: grants})
	return err
}

// SetBucketCORS replaces the CORS rules of bucket.
func (c *Client) SetBucketCORS(ctx context.Context, bucket *Bucket, rules []CORSRule) error {
	_, err := c.submitAsPrimary(ctx, setBucketCORS{Bucket: bucket.GetReference(), Rules: rules})
	return err
}

// BeginBucketDeletion sets Deleting on bucket and returns the updated Bucket. It
// returns ErrUndrained while an older epoch may still hold objects. A change of
// epoch clears Deleting, so the caller must fence and inspect the shards of an
// epoch that it acquires after this call.
func (c *Client) BeginBucketDeletion(ctx context.Context, bucket *Bucket) (*Bucket, error) {
	configuration, err := c.submitAsPrimary(ctx, beginBucketDeletion{Bucket: bucket.GetReference()})
	if err != nil {
		return nil, err
	}
	deleting, err := configuration.findBucket(bucket.GetReference())
	if err == nil && !deleting.Deleting {
		return nil, fmt.Errorf("%w: the deletion of bucket %q was aborted", ErrConflict, bucket.Name)
	}
	return deleting, err
}

// FinishBucketDeletion deletes the bucket that BeginBucketDeletion returned. It
// returns ErrConflict if Deleting has been cleared since. unfenced is the cluster
// in which some shard may lack the fence, or zero.
func (c *Client) FinishBucketDeletion(ctx context.Context, deleting *Bucket, unfenced topology.Site) error {
	_, err := c.Submit(ctx, deleteBucket{Bucket: deleting.GetReference(), DeletionRevision: deleting.DeletionRevision, Unfenced: unfenced})
	return err
}

// RecordDeletionFence records that every shard of cluster has logged the catalog revision.
func (c *Client) RecordDeletionFence(ctx context.Context, cluster topology.Site, revision uint64) error {
	_, err := c.Submit(ctx, recordDeletionFence{Cluster: cluster, Revision: revision})
	return err
}

// AbortBucketDeletion clears Deleting on the bucket that BeginBucketDeletion returned.
func (c *Client) AbortBucketDeletion(ctx context.Context, deleting *Bucket) error {
	_, err := c.Submit(ctx, AbortBucketDeletion{Bucket: deleting.GetReference(), DeletionRevision: deleting.DeletionRevision})
	return err
}

// submitAsPrimary submits an S3 user's change, which only the primary accepts.
func (c *Client) submitAsPrimary(ctx context.Context, command Command) (*Configuration, error) {
	if _, err := c.AcquireWrite(ctx); err != nil {
		return nil, err
	}
	c.ReleaseWrite() // The control group orders the change; a switchover need not wait for it.
	return c.Submit(ctx, command)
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

func (c *Configuration) findBucket(reference BucketReference) (*Bucket, error) {
	if bucket := c.GetBucket(reference.Name); bucket != nil && bucket.ID == reference.ID {
		return bucket, nil
	}
	return nil, ErrNoSuchBucket
}

// updateBucket passes a copy of the referenced bucket to update, and stores it.
func (c *Configuration) updateBucket(reference BucketReference, update func(*Bucket)) error {
	bucket, err := c.findBucket(reference)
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

type createBucket struct {
	Name      string
	Owner     object.UserID
	Grants    []object.Grant
	Ownership ObjectOwnership `json:",omitempty"`
}

func (b createBucket) apply(c *Configuration, now time.Time) error {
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

type setBucketGrants struct {
	Bucket BucketReference
	Grants []object.Grant
}

func (s setBucketGrants) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.Grants, bucket.Revisions.Grants = s.Grants, c.getSettingRevision() })
}

type setBucketCORS struct {
	Bucket BucketReference
	Rules  []CORSRule
}

func (s setBucketCORS) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.CORS, bucket.Revisions.CORS = s.Rules, c.getSettingRevision() })
}

type beginBucketDeletion struct {
	Bucket BucketReference
}

func (b beginBucketDeletion) apply(c *Configuration, _ time.Time) error {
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

type deleteBucket struct {
	Bucket           BucketReference
	DeletionRevision uint64
	Unfenced         topology.Site `json:",omitempty"`
}

func (d deleteBucket) apply(c *Configuration, _ time.Time) error {
	bucket, err := c.findBucket(d.Bucket)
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

type recordDeletionFence struct {
	Cluster  topology.Site
	Revision uint64
}

func (r recordDeletionFence) apply(c *Configuration, _ time.Time) error {
	if cluster := c.Clusters[r.Cluster]; cluster != nil && cluster.UnfencedDeletions.Last <= r.Revision {
		cluster.UnfencedDeletions = DeletionRange{}
	}
	return nil
}
