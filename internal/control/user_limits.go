package control

import (
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// UserRevisions holds the CatalogRevision of the last change to each of these settings of a user.
type UserRevisions struct {
	Suspension     uint64 `json:"suspension,omitempty"`
	BucketCreation uint64 `json:"bucket_creation,omitempty"`
}

// IsUserSuspended needs no lookup while no user is suspended.
func (c *Catalog) IsUserSuspended(id object.UserID) bool {
	if c.totals.suspendedUserCount == 0 {
		return false
	}
	user := c.GetUser(id)
	return user != nil && user.IsSuspended
}

// ChangeUser sets the fields of a User that are not nil.
type ChangeUser struct {
	Name             string
	IsSuspended      *bool `json:",omitempty"`
	MayCreateBuckets *bool `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (ChangeUser) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (u ChangeUser) apply(c *Configuration, _ time.Time) error {
	current := c.FindUser(u.Name)
	if current == nil {
		return fmt.Errorf("%w: %q", ErrNoSuchUser, u.Name)
	}
	user := *current
	if u.IsSuspended != nil {
		user.IsSuspended, user.Revisions.Suspension = *u.IsSuspended, c.getSettingRevision()
	}
	if u.MayCreateBuckets != nil {
		user.IsBucketCreationDenied, user.Revisions.BucketCreation = !*u.MayCreateBuckets, c.getSettingRevision()
	}
	c.replaceUser(user)
	return nil
}

func (u ChangeUser) isOutdated(c *Configuration, origin Origin) bool {
	return DeleteUser{Name: u.Name}.isOutdated(c, origin)
}

// replaceUser stores a changed copy of an existing user.
func (c *Configuration) replaceUser(user User) {
	row := newUserRow(user)
	row.CreationRevision = new(c.getRow(kindUser, row.Name)).getCreationRevision()
	if c.changeCatalog(row); user.IsSuspended {
		c.RevocationRevision = c.CatalogRevision
	}
}

// mergeUser returns the user of c with each setting that lost, of a replaced control group, has changed later. It returns nil if there is none.
func (c *Configuration) mergeUser(lost *User) *User {
	current := c.GetUser(lost.ID)
	if current == nil {
		return nil
	}
	merged := *current
	mergeSetting(&merged.IsSuspended, &merged.Revisions.Suspension, lost.IsSuspended, lost.Revisions.Suspension)
	mergeSetting(&merged.IsBucketCreationDenied, &merged.Revisions.BucketCreation, lost.IsBucketCreationDenied, lost.Revisions.BucketCreation)
	if merged.Revisions == current.Revisions {
		return nil
	}
	return &merged
}
