package control

import (
	"context"
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/lifecycle"
)

// SetBucketLifecycle replaces the lifecycle rules of bucket, and returns a configuration that has them.
func (c *Client) SetBucketLifecycle(ctx context.Context, bucket *Bucket, rules lifecycle.Rules) (*Configuration, error) {
	return c.submitAsPrimary(ctx, setBucketLifecycle{Bucket: bucket.GetReference(), Rules: rules})
}

// HasLifecycleRules reports whether any bucket has lifecycle rules.
func (c *Catalog) HasLifecycleRules() bool { return c.indexes[indexLifecycleBuckets].Len() > 0 }

// IterateLifecycleBuckets yields the buckets that have lifecycle rules, in order of ID.
func (c *Catalog) IterateLifecycleBuckets() iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.indexes[indexLifecycleBuckets].Scan(func(row *catalogRow) bool { return yield(row.Bucket) })
	}
}

type setBucketLifecycle struct {
	Bucket BucketReference
	Rules  lifecycle.Rules
}

func (s setBucketLifecycle) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.Lifecycle, bucket.LifecycleRevision = s.Rules, c.CatalogRevision+1 })
}
