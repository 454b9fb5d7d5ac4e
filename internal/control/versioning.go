package control

import (
	"fmt"
	"time"
)

// VersioningStatus is S3's name for the versioning state of a bucket. It is empty until versioning is first set.
type VersioningStatus string

// The states that can be set.
const (
	VersioningEnabled   VersioningStatus = "Enabled"
	VersioningSuspended VersioningStatus = "Suspended"
)

// IsVersioned reports whether the bucket may hold other versions than null versions.
func (b *Bucket) IsVersioned() bool { return b.Versioning != "" }

// SetBucketVersioning sets a bucket's VersioningStatus.
type SetBucketVersioning struct {
	Bucket BucketReference
	Status VersioningStatus
}

func (s SetBucketVersioning) apply(c *Configuration, _ time.Time) error {
	if s.Status != VersioningEnabled && s.Status != VersioningSuspended {
		return newInvalidError("versioning status %q is neither %s nor %s", s.Status, VersioningEnabled, VersioningSuspended)
	}
	if bucket, err := c.FindBucket(s.Bucket); err == nil && bucket.GuardsLocks() && s.Status != VersioningEnabled {
		return fmt.Errorf("%w: a bucket with object lock cannot suspend versioning", ErrBucketState)
	}
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.Versioning, bucket.VersioningRevision = s.Status, c.CatalogRevision+1 })
}
