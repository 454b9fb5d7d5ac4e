package control

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// SetBucketTags replaces a bucket's tags.
type SetBucketTags struct {
	Bucket BucketReference
	Tags   []object.Pair
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketTags) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (s SetBucketTags) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.Tags, bucket.Revisions.Tags = s.Tags, c.getSettingRevision() })
}

func (s SetBucketTags) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}
