package control

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// ObjectLockState says how far a bucket has enabled object lock. It never decreases.
type ObjectLockState uint8

// The values of ObjectLockState. They are part of the storage format.
const (
	ObjectLockDisabled ObjectLockState = iota
	// ObjectLockEnabling has every restriction of ObjectLockEnabled, but no version can be locked yet.
	// So a forced failover that misses only the last step of enabling still protects every lock.
	ObjectLockEnabling
	ObjectLockEnabled
)

func (s ObjectLockState) String() string {
	return [...]string{ObjectLockDisabled: "off", ObjectLockEnabling: "enabling", ObjectLockEnabled: "on"}[s]
}

// The limits of a RetentionRule.
const (
	MaxRetentionYears = 100
	MaxRetentionDays  = 365 * MaxRetentionYears
)

// RetentionRule is the retention of an upload that states none. It has either Days or Years. Its zero value is no default.
type RetentionRule struct {
	Mode  object.RetentionMode `json:"mode"`
	Days  int                  `json:"days,omitempty"`
	Years int                  `json:"years,omitempty"`
}

// ComputeRetention returns the retention of a version that is created at now.
func (d RetentionRule) ComputeRetention(now time.Time) object.Retention {
	return object.Retention{Mode: d.Mode, Until: now.UTC().AddDate(d.Years, 0, d.Days).UnixMilli()}
}

// GuardsLocks reports whether the bucket refuses what could remove a locked version.
func (b *Bucket) GuardsLocks() bool { return b.ObjectLock != ObjectLockDisabled }

// AcceptsLocks reports whether the bucket's versions can be locked.
func (b *Bucket) AcceptsLocks() bool { return b.ObjectLock == ObjectLockEnabled }

// CheckObjectLockPreconditions returns an error unless bucket may enable object lock in c.
func (c *Configuration) CheckObjectLockPreconditions(bucket *Bucket) error {
	switch err := c.ClusterVersion.CheckCommand(SetBucketObjectLock{}); {
	case err != nil:
		return newInvalidError("%v", err)
	case bucket.Versioning != VersioningEnabled:
		return fmt.Errorf("%w: object lock needs versioning to be enabled", ErrBucketState)
	case c.Pending != nil || c.IsBucketUndrained(bucket.GetReference()): // A purge may have yet to arrive.
		return ErrUndrained
	}
	return nil
}

// SetBucketObjectLock raises a bucket's ObjectLockState to State. With ObjectLockEnabled it also replaces the DefaultRetention.
//
// The step from ObjectLockEnabling to ObjectLockEnabled states that, during Epoch, every node
// has stored the former, and the standby has merged every write to the bucket that preceded it.
type SetBucketObjectLock struct {
	Bucket           BucketReference
	State            ObjectLockState
	DefaultRetention RetentionRule `json:",omitzero"`
	Epoch            object.Epoch  `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketObjectLock) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (s SetBucketObjectLock) apply(c *Configuration, _ time.Time) error {
	bucket, err := c.FindBucket(s.Bucket)
	if err == nil && !bucket.AcceptsLocks() {
		err = cmp.Or(c.checkNotImporting(s.Bucket), c.CheckObjectLockPreconditions(bucket))
	}
	switch {
	case err != nil:
		return err
	case s.State > ObjectLockEnabled || s.State > bucket.ObjectLock+1:
		return newInvalidError("the object lock state of bucket %q cannot change from %d to %d", bucket.Name, bucket.ObjectLock, s.State)
	case s.State == ObjectLockEnabled && !bucket.AcceptsLocks() && s.Epoch != c.Epoch:
		return fmt.Errorf("%w: the enabling of object lock began in epoch %d, and the epoch is %d", ErrConflict, s.Epoch, c.Epoch)
	}
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		if bucket.ObjectLock = max(bucket.ObjectLock, s.State); s.State == ObjectLockEnabled {
			bucket.DefaultRetention, bucket.Revisions.DefaultRetention = s.DefaultRetention, c.getSettingRevision()
		}
	})
}

func (s SetBucketObjectLock) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

// mergeObjectLock is the part of mergeSettings that follows the merge of Versioning.
func (b *Bucket) mergeObjectLock(lost *Bucket) {
	mergeSetting(&b.DefaultRetention, &b.Revisions.DefaultRetention, lost.DefaultRetention, lost.Revisions.DefaultRetention)
	if b.ObjectLock = max(b.ObjectLock, lost.ObjectLock); b.GuardsLocks() { // A group that missed ObjectLockEnabling may have suspended versioning.
		b.Versioning = VersioningEnabled
	}
}

// GetForcedIncarnation returns the incarnation for which a shard of the primary must be reconciled before
// it has all the removals of versions that the peer has collected. It is zero if there is none.
func (c *Configuration) GetForcedIncarnation() uint32 {
	primary, peer := c.Clusters[c.GetPrimary()], c.Clusters[c.GetPrimary().GetPeer()]
	if primary == nil || primary.ForcedIncarnation == 0 || peer.Rebuilding { // A rebuild discards the peer's deletes.
		return 0
	}
	return primary.ForcedIncarnation
}
