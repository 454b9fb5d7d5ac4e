package control

import (
	"iter"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// A quota is soft. The control leader measures the usage of each bucket that has one, and commits
// the result only if that changes HasReachedQuota or HasReachedByteQuota. The gateways then refuse new uploads.
// No shard knows of a quota, so none refuses a drained write or a delete.

// BucketSize is the usage of a bucket, or a limit on it in which zero is unlimited.
type BucketSize struct {
	Bytes   int64 `json:"bytes,omitempty"`
	Objects int64 `json:"objects,omitempty"`
}

// Reaches reports whether the usage s leaves no room under quota.
func (s BucketSize) Reaches(quota BucketSize) bool {
	return s.ReachesBytes(quota) || (quota.Objects > 0 && s.Objects >= quota.Objects)
}

// ReachesBytes is Reaches for the limit on bytes alone.
func (s BucketSize) ReachesBytes(quota BucketSize) bool {
	return quota.Bytes > 0 && s.Bytes >= quota.Bytes
}

// HasReachedByteQuota reports whether the bucket also refuses parts. An open upload already counts as an object.
func (b *Bucket) HasReachedByteQuota() bool { return b.QuotaUsage.ReachesBytes(b.Quota) }

// HasReachedQuota reports whether the bucket refuses uploads.
func (b *Bucket) HasReachedQuota() bool { return b.QuotaUsage.Reaches(b.Quota) }

// IterateQuotaBuckets yields the buckets that have a quota.
func (c *Catalog) IterateQuotaBuckets() iter.Seq[*Bucket] {
	return func(yield func(*Bucket) bool) {
		c.indexes[indexQuotaBuckets].Scan(func(row *catalogRow) bool { return yield(row.Bucket) })
	}
}

// SetBucketQuota sets the limits of a bucket's Quota that are not nil.
type SetBucketQuota struct {
	Bucket         BucketReference
	Bytes, Objects *int64 `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketQuota) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

// ApplyTo returns quota with the limits of s.
func (s SetBucketQuota) ApplyTo(quota BucketSize) BucketSize {
	if s.Bytes != nil {
		quota.Bytes = *s.Bytes
	}
	if s.Objects != nil {
		quota.Objects = *s.Objects
	}
	return quota
}

func (s SetBucketQuota) apply(c *Configuration, _ time.Time) error {
	if limits := s.ApplyTo(BucketSize{}); limits.Bytes < 0 || limits.Objects < 0 {
		return newInvalidError("the quota of %d bytes and %d objects is negative", limits.Bytes, limits.Objects)
	}
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		if !bucket.HasReachedQuota() { // The measurement may be of any age.
			bucket.QuotaUsage = BucketSize{}
		}
		bucket.Quota, bucket.Revisions.Quota = s.ApplyTo(bucket.Quota), c.getSettingRevision()
	})
}

func (s SetBucketQuota) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

// RecordQuotaUsage sets a bucket's QuotaUsage.
type RecordQuotaUsage struct {
	Bucket BucketReference
	Usage  BucketSize
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordQuotaUsage) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (r RecordQuotaUsage) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(r.Bucket, func(bucket *Bucket) { bucket.QuotaUsage = r.Usage })
}

func (r RecordQuotaUsage) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(r.Bucket, origin)
}
