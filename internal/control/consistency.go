package control

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// Consistency says how a bucket answers a request whose answer an undrained epoch may change.
type Consistency string

// The modes of a bucket.
const (
	ConsistencyAvailable Consistency = "available" // It answers from the state that the cluster has.
	// ConsistencyStrict refuses the request, so that no client acts on a stale answer. It is not the default, because such requests
	// then fail for as long as the old primary is away. Set it for backup and synchronization tools (journal/strict-buckets.md).
	ConsistencyStrict Consistency = "strict"
)

// Validate returns an error unless c is one of the modes.
func (c Consistency) Validate() error {
	if c != ConsistencyAvailable && c != ConsistencyStrict {
		return newInvalidError("consistency %q is neither %s nor %s", c, ConsistencyStrict, ConsistencyAvailable)
	}
	return nil
}

// GetConsistency returns the mode of the bucket.
func (b *Bucket) GetConsistency() Consistency {
	if b.IsStrict {
		return ConsistencyStrict
	}
	return ConsistencyAvailable
}

// GetDefaultConsistency returns the mode with which a bucket is created.
func (s Settings) GetDefaultConsistency() Consistency {
	return cmp.Or(s.DefaultConsistency, ConsistencyAvailable)
}

// SetBucketConsistency sets a bucket's Consistency.
type SetBucketConsistency struct {
	Bucket      BucketReference
	Consistency Consistency
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketConsistency) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (s SetBucketConsistency) apply(c *Configuration, _ time.Time) error {
	if err := s.Consistency.Validate(); err != nil {
		return err
	}
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		bucket.IsStrict, bucket.Revisions.Consistency = s.Consistency == ConsistencyStrict, c.getSettingRevision()
	})
}

func (s SetBucketConsistency) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}
