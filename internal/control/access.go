package control

import (
	"reflect"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// ObjectOwnership is S3's name for the ownership controls of a bucket. Without any, it is
// empty: ACLs are enabled, and an upload that only the policy allows belongs to the owner of the bucket.
type ObjectOwnership string

// The settings of ObjectOwnership.
const (
	ObjectWriter         ObjectOwnership = "ObjectWriter"
	BucketOwnerPreferred ObjectOwnership = "BucketOwnerPreferred"
	BucketOwnerEnforced  ObjectOwnership = "BucketOwnerEnforced" // Disables ACLs.
)

// IsValid reports whether o is one of the settings.
func (o ObjectOwnership) IsValid() bool {
	return o == ObjectWriter || o == BucketOwnerPreferred || o == BucketOwnerEnforced
}

// PublicAccessBlock limits what ACLs and the policy of a bucket can give to the public.
type PublicAccessBlock struct {
	IsConfigured     bool `json:"configured,omitempty"`
	BlocksACLs       bool `json:"blocks_acls,omitempty"`
	IgnoresACLs      bool `json:"ignores_acls,omitempty"`
	BlocksPolicy     bool `json:"blocks_policy,omitempty"`
	RestrictsBuckets bool `json:"restricts_buckets,omitempty"`
}

// GetEffectiveGrants returns those grants of the bucket, or of one of its objects, that are in force.
func (b *Bucket) GetEffectiveGrants(grants []object.Grant) []object.Grant {
	switch {
	case b.Ownership == BucketOwnerEnforced:
		return nil
	case b.PublicAccessBlock.IgnoresACLs:
		return slices.DeleteFunc(slices.Clone(grants), object.Grant.IsPublic)
	}
	return grants
}

// GetEffectiveOwner returns the owner of an object whose record names storedOwner.
func (b *Bucket) GetEffectiveOwner(storedOwner object.UserID) object.UserID {
	if b.Ownership == BucketOwnerEnforced || (b.RequiresGrantForOwnership() && !b.grantsWrite(storedOwner)) {
		return b.Owner
	}
	return storedOwner
}

// RequiresGrantForOwnership reports whether a user owns objects only while it has WRITE on the bucket. Records of
// release 1.1.0 name their uploader even if only a policy allowed the upload, which needs a bucket that has had one.
func (b *Bucket) RequiresGrantForOwnership() bool {
	return b.Ownership == "" && (b.Policy != nil || b.Revisions.Policy != 0)
}

// grantsWrite reports whether the ACL of the bucket gives WRITE to the authenticated user.
func (b *Bucket) grantsWrite(user object.UserID) bool {
	return slices.ContainsFunc(b.GetEffectiveGrants(b.Grants), func(grant object.Grant) bool {
		return grant.Permission&object.PermissionWrite != 0 && (grant.Grantee == user || grant.IsPublic())
	})
}

// SelectOwner returns the owner to store in a new object that writer uploads with grants.
func (b *Bucket) SelectOwner(writer object.UserID, grants []object.Grant) object.UserID {
	if b.Ownership == BucketOwnerPreferred && slices.Equal(grants, []object.Grant{{Grantee: b.Owner, Permission: object.PermissionFullControl}}) {
		return b.Owner
	}
	return b.GetEffectiveOwner(writer)
}

// MayHaveWritten reports whether SelectOwner can return storedOwner for writer.
func (b *Bucket) MayHaveWritten(writer, storedOwner object.UserID) bool {
	return storedOwner == writer || (storedOwner == b.Owner && (b.Ownership == BucketOwnerPreferred || b.GetEffectiveOwner(writer) == b.Owner))
}

// HasSamePermissions reports whether two states of a bucket have the same ACL, policy, public access block, ownership controls
// and consistency. These decide which requests are refused.
func (b *Bucket) HasSamePermissions(other *Bucket) bool {
	if b == other {
		return true
	}
	return slices.Equal(b.Grants, other.Grants) && b.Policy.Equal(other.Policy) && b.PublicAccessBlock == other.PublicAccessBlock &&
		b.Ownership == other.Ownership && b.IsStrict == other.IsStrict
}

// ChangesPermissions reports whether s replaces a setting that HasSamePermissions compares, or another that every later write must obey.
func (s *Submission) ChangesPermissions() bool {
	return slices.Contains([]reflect.Type{
		reflect.TypeFor[SetBucketGrants](), reflect.TypeFor[SetBucketPolicy](), reflect.TypeFor[SetPublicAccessBlock](), reflect.TypeFor[SetObjectOwnership](),
		reflect.TypeFor[SetBucketConsistency](), reflect.TypeFor[SetBucketDurability](), reflect.TypeFor[SetBucketObjectLock](),
	}, commandTypes[s.Name])
}

// SetBucketPolicy replaces a bucket's policy.
type SetBucketPolicy struct {
	Bucket BucketReference
	Policy *policy.Policy
}

// GetClusterVersion implements release.VersionedCommand.
func (s SetBucketPolicy) GetClusterVersion() release.ClusterVersion {
	if s.Policy.NeedsVersion4Actions() {
		return release.VersionSettledKeys
	}
	return release.VersionInitial
}

func (s SetBucketPolicy) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) { bucket.Policy, bucket.Revisions.Policy = s.Policy, c.getSettingRevision() })
}

// SetPublicAccessBlock replaces a bucket's PublicAccessBlock.
type SetPublicAccessBlock struct {
	Bucket BucketReference
	Block  PublicAccessBlock
}

func (s SetPublicAccessBlock) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		bucket.PublicAccessBlock, bucket.Revisions.PublicAccessBlock = s.Block, c.getSettingRevision()
	})
}

// SetObjectOwnership replaces a bucket's ObjectOwnership.
type SetObjectOwnership struct {
	Bucket    BucketReference
	Ownership ObjectOwnership
}

func (s SetObjectOwnership) apply(c *Configuration, _ time.Time) error {
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		bucket.Ownership, bucket.Revisions.Ownership = s.Ownership, c.getSettingRevision()
	})
}
