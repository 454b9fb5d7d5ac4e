package control

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// Origin is the state that a submitter knew. A network can deliver a submission long after its
// submitter has given up, and it must not then replace what was changed in the meantime.
type Origin struct {
	Revision        uint64 `json:"revision"`
	CatalogRevision uint64 `json:"catalog_revision"`
	// Epoch, unless zero, is the only one in which the submission applies.
	Epoch object.Epoch `json:"epoch,omitempty"`
	// AccessKeyID, unless empty, signed the request and must still exist.
	AccessKeyID string `json:"access_key_id,omitempty"`
}

// overwritingCommand is a Command that replaces state without naming the revision that it expects.
type overwritingCommand interface {
	// isOutdated reports whether that state has changed in c since origin.
	isOutdated(c *Configuration, origin Origin) bool
}

// checkOrigin returns ErrNotPrimary or ErrOutdated unless command, submitted from origin, may still apply.
func (c *Configuration) checkOrigin(command Command, origin Origin) error {
	if c.ClusterVersion < release.VersionKeyUnits || origin == (Origin{}) {
		return nil
	}
	if origin.Epoch != 0 && origin.Epoch != c.Epoch {
		return fmt.Errorf("%w: the change was sent in epoch %d, and the epoch is %d", ErrNotPrimary, origin.Epoch, c.Epoch)
	}
	if overwriting, ok := command.(overwritingCommand); ok && overwriting.isOutdated(c, origin) {
		return ErrOutdated
	}
	return c.CheckAccessKey(origin.AccessKeyID)
}

// CheckAccessKey returns ErrKeyRevoked or ErrUserSuspended unless id is empty or names a usable access key.
func (c *Configuration) CheckAccessKey(id string) error {
	if id == "" {
		return nil
	}
	switch key := c.GetAccessKey(id); {
	case key == nil:
		return ErrKeyRevoked
	case c.IsUserSuspended(key.User):
		return ErrUserSuspended
	}
	return nil
}

func (c *Configuration) hasBucketChanged(reference BucketReference, origin Origin) bool {
	row := c.getRow(kindBucket, reference.Name)
	if row.Bucket == nil {
		return false
	}
	owner := c.GetUser(row.Bucket.Owner)
	return row.Revision > origin.CatalogRevision || (owner != nil && owner.Revisions.Suspension > origin.CatalogRevision)
}

func (s SetBucketGrants) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (s SetBucketCORS) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (s SetBucketVersioning) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (s SetBucketPolicy) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (s SetPublicAccessBlock) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (s SetObjectOwnership) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (s SetBucketLifecycle) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

func (b BeginBucketDeletion) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(b.Bucket, origin)
}

// A delayed ConfirmBucketCreation replaces nothing.
func (ConfirmBucketCreation) isOutdated(*Configuration, Origin) bool { return false }

func (d DeleteUser) isOutdated(c *Configuration, origin Origin) bool {
	user := c.FindUser(d.Name)
	return user != nil && c.getRow(kindUser, string(user.ID)).Revision > origin.CatalogRevision
}

func (ChangeSettings) isOutdated(c *Configuration, origin Origin) bool {
	return c.TopologyRevision > origin.Revision
}
