package control

import (
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/release"
)

// HasLifecycleRules reports whether any bucket has lifecycle rules.
func (c *Catalog) HasLifecycleRules() bool { return c.indexes[indexLifecycleBuckets].Len() > 0 }

// IterateLifecycleBuckets yields the buckets that have lifecycle rules, in order of ID.
func (c *Catalog) IterateLifecycleBuckets() iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.indexes[indexLifecycleBuckets].Scan(func(row *catalogRow) bool { return yield(row.Bucket) })
	}
}

// SetBucketLifecycle replaces a bucket's lifecycle rules.
type SetBucketLifecycle struct {
	Bucket                   BucketReference
	Rules                    lifecycle.Rules
	HasVaryingTransitionSize bool `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (s SetBucketLifecycle) GetClusterVersion() release.ClusterVersion {
	if s.HasVaryingTransitionSize {
		return release.VersionSettledKeys
	}
	return release.VersionInitial
}

func (s SetBucketLifecycle) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		bucket.Lifecycle, bucket.HasVaryingTransitionSize, bucket.LifecycleRevision = s.Rules, s.HasVaryingTransitionSize, c.CatalogRevision+1
	})
}
