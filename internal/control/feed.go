package control

import (
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// IterateFeedBuckets yields the buckets that have a change feed, in the order of their IDs.
func (c *Catalog) IterateFeedBuckets() iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.indexes[indexFeedBuckets].Scan(func(row *catalogRow) bool { return yield(row.Bucket) })
	}
}

// SetBucketFeed enables or disables a bucket's change feed. A feed that is enabled already keeps its ID.
//
// A feed tells consumers of every change, drained ones included. It is off by default, because it adds about 30% to the CPU
// time of applying a write and to the index. Enable it for a bucket that has a consumer (journal/change-feed.md).
type SetBucketFeed struct {
	Bucket    BucketReference
	IsEnabled bool
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketFeed) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (s SetBucketFeed) apply(c *Configuration, _ time.Time) error {
	if bucket, err := c.FindBucket(s.Bucket); err == nil && !s.IsEnabled && len(bucket.Notifications) > 0 {
		return newInvalidError("bucket %q has notification rules, which need its feed", bucket.Name)
	}
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.setFeed(s.IsEnabled, c.getSettingRevision()) })
}

func (s SetBucketFeed) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (b *Bucket) setFeed(isEnabled bool, revision uint64) {
	if b.Revisions.Feed = revision; !isEnabled {
		b.FeedID = 0
	} else if b.FeedID == 0 {
		b.FeedID = revision
	}
}
