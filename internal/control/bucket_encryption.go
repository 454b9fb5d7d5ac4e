package control

import (
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// BucketEncryption is a bucket's encryption configuration. The default algorithm is not in it, because Configuration.IsEncrypted decides that.
type BucketEncryption struct {
	BlocksCustomerKeys bool `json:"blocks_customer_keys,omitempty"` // New content cannot use SSE-C.
	HasBucketKey       bool `json:"has_bucket_key,omitempty"`       // It concerns SSE-KMS, and is only reported back.
}

// SetBucketEncryption replaces a bucket's encryption configuration.
type SetBucketEncryption struct {
	Bucket     BucketReference
	Encryption BucketEncryption
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketEncryption) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (s SetBucketEncryption) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		bucket.Encryption, bucket.Revisions.Encryption = s.Encryption, c.getSettingRevision()
	})
}

func (s SetBucketEncryption) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}
