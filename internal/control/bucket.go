package control

import (
	"cmp"
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/object"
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

	Policy            *policy.Policy     `json:"policy,omitempty"`
	PublicAccessBlock PublicAccessBlock  `json:"public_access_block,omitzero"`
	Ownership         ObjectOwnership    `json:"ownership,omitempty"`
	Lifecycle         lifecycle.Rules    `json:"lifecycle,omitempty"`
	LifecycleRevision uint64             `json:"lifecycle_revision,omitempty"` // The CatalogRevision that set Lifecycle.
	Durability        Durability         `json:"durability,omitempty"`         // Read it with GetDurability.
	Notifications     notification.Rules `json:"notifications,omitempty"`
	FeedID            uint64             `json:"feed_id,omitempty"`   // The CatalogRevision that enabled the change feed; zero without one.
	IsStrict          bool               `json:"is_strict,omitempty"` // See ConsistencyStrict.

	ObjectLock       ObjectLockState `json:"object_lock,omitempty"`
	DefaultRetention RetentionRule   `json:"default_retention,omitzero"`

	Encryption BucketEncryption `json:"encryption,omitzero"`

	Quota BucketSize `json:"quota,omitzero"`
	// QuotaUsage is the measurement that last changed HasReachedQuota or HasReachedByteQuota.
	QuotaUsage BucketSize `json:"quota_usage,omitzero"`

	Tags []object.Pair `json:"tags,omitempty"`
	// HasVaryingTransitionSize is set together with Lifecycle, and only reported back.
	HasVaryingTransitionSize bool `json:"has_varying_transition_size,omitempty"`

	Revisions SettingRevisions `json:"revisions,omitzero"`
	// PredecessorDate, in Unix seconds, bounds the dates that a deleted bucket of this name gave. It is zero if there was none.
	PredecessorDate int64 `json:"predecessor_date,omitempty"`
	// CreationEpoch is zero unless the bucket was created while an epoch was undrained. No earlier epoch has written to the bucket.
	CreationEpoch object.Epoch `json:"creation_epoch,omitempty"`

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

func (d *DeletionRange) addRange(other DeletionRange) {
	if other.Last != 0 {
		d.First, d.Last = min(cmp.Or(d.First, other.First), other.First), max(d.Last, other.Last)
	}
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

// CountBuckets returns the number of buckets.
func (c *Catalog) CountBuckets() int { return c.totals.rowCounts[kindBucket] }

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
