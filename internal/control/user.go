package control

import (
	"cmp"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
)

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// User is an S3 account.
type User struct {
	ID        object.UserID `json:"id"`
	Name      string        `json:"name"`
	CreatedAt time.Time     `json:"created_at"`

	// IsSuspended refuses every S3 request by the user, and every one to the user's buckets.
	IsSuspended            bool          `json:"is_suspended,omitempty"`
	IsBucketCreationDenied bool          `json:"is_bucket_creation_denied,omitempty"`
	Revisions              UserRevisions `json:"revisions,omitzero"`
}

// AccessKey is a credential of a user. It has either a Secret or its Ciphertext.
type AccessKey struct {
	ID              string        `json:"id"`
	Secret          Secret        `json:"secret,omitempty"`
	Ciphertext      []byte        `json:"ciphertext,omitempty"`
	EncryptionKeyID pki.KeyID     `json:"encryption_key_id,omitempty"`
	User            object.UserID `json:"user"`
	CreatedAt       time.Time     `json:"created_at"`
}

// GetUser returns the user with the given ID, or nil.
func (c *Catalog) GetUser(id object.UserID) *User { return c.getRow(kindUser, string(id)).User }

// GetAccessKey returns the access key with the given ID, or nil.
func (c *Catalog) GetAccessKey(id string) *AccessKey { return c.getRow(kindAccessKey, id).AccessKey }

// FindUser returns the user with the given name, or nil.
func (c *Catalog) FindUser(name string) *User {
	for row := range c.iterateSecondaryKey(newUserRow(User{Name: name})) {
		return row.User
	}
	return nil
}

// IterateUsers yields every user in order of name.
func (c *Catalog) IterateUsers() iter.Seq[*User] {
	return func(yield func(*User) bool) {
		c.indexes[indexSecondaryKeys].Ascend(new(newUserRow(User{})), func(row *catalogRow) bool { return row.User != nil && yield(row.User) })
	}
}

// ListAccessKeys returns the keys of user, oldest first.
func (c *Catalog) ListAccessKeys(user object.UserID) []*AccessKey {
	var keys []*AccessKey
	for row := range c.iterateSecondaryKey(newAccessKeyRow(AccessKey{User: user})) {
		keys = append(keys, row.AccessKey)
	}
	slices.SortFunc(keys, func(x, y *AccessKey) int { return cmp.Or(x.CreatedAt.Compare(y.CreatedAt), cmp.Compare(x.ID, y.ID)) })
	return keys
}

// CreateUser adds a user with one access key.
type CreateUser struct {
	Name         string
	Key          AccessKey // From GenerateAccessKey and EncryptSecret.
	SecretsKeyID string    `json:",omitempty"`
}

func (u CreateUser) apply(c *Configuration, now time.Time) error {
	switch {
	case !userNamePattern.MatchString(u.Name):
		return newInvalidError("user name %q does not match %s", u.Name, userNamePattern)
	case c.FindUser(u.Name) != nil:
		return newInvalidError("user %q already exists", u.Name)
	case c.isAtLimit(kindUser, MaxUserCount):
		return newInvalidError("the limit of %d users is reached", MaxUserCount)
	}
	user := User{ID: deriveUserID(u.Key.ID), Name: u.Name, CreatedAt: now}
	key, err := c.prepareAccessKey(&user, u.Key, u.SecretsKeyID, now)
	if err == nil {
		c.changeCatalog(newUserRow(user), key)
	}
	return err
}

// AddAccessKey gives a user a further access key.
type AddAccessKey struct {
	UserName     string
	Key          AccessKey // From GenerateAccessKey and EncryptSecret.
	SecretsKeyID string    `json:",omitempty"`
}

func (a AddAccessKey) apply(c *Configuration, now time.Time) error {
	user := c.FindUser(a.UserName)
	if user == nil {
		return fmt.Errorf("%w: %q", ErrNoSuchUser, a.UserName)
	}
	key, err := c.prepareAccessKey(user, a.Key, a.SecretsKeyID, now)
	if err == nil {
		c.changeCatalog(key)
	}
	return err
}

// prepareAccessKey returns the row that gives key to user.
func (c *Configuration) prepareAccessKey(user *User, key AccessKey, secretsKeyID string, now time.Time) (catalogRow, error) {
	isEncrypted := secretsKeyID != ""
	switch {
	case secretsKeyID != c.SecretsKeyID:
		return catalogRow{}, newSecretsKeyError(secretsKeyID, c)
	case key.ID == "" || (key.Secret == "") != isEncrypted || (len(key.Ciphertext) > 0) != isEncrypted || c.GetAccessKey(key.ID) != nil:
		return catalogRow{}, newInvalidError("access key %q is incomplete or already in use", key.ID)
	case len(c.ListAccessKeys(user.ID)) >= MaxAccessKeysPerUser:
		return catalogRow{}, newInvalidError("user %q has the maximum of %d access keys; revoke one first", user.Name, MaxAccessKeysPerUser)
	}
	key.User, key.CreatedAt = user.ID, now
	return newAccessKeyRow(key), c.checkEncryptionKey(key.EncryptionKeyID)
}

// RevokeAccessKey removes an access key.
type RevokeAccessKey struct {
	ID string
}

func (r RevokeAccessKey) apply(c *Configuration, _ time.Time) error {
	if c.GetAccessKey(r.ID) == nil {
		return newInvalidError("access key %q does not exist", r.ID)
	}
	c.removeAccessKey(r.ID)
	return nil
}

func (c *Configuration) removeAccessKey(id string) {
	c.changeCatalog(newTombstone(kindAccessKey, id))
	c.RevocationRevision = c.CatalogRevision
}

// DeleteUser removes a user who owns no bucket, with all access keys.
type DeleteUser struct {
	Name string
}

func (d DeleteUser) apply(c *Configuration, _ time.Time) error {
	user := c.FindUser(d.Name)
	if user == nil {
		return fmt.Errorf("%w: %q", ErrNoSuchUser, d.Name)
	}
	for bucket := range c.IterateOwnedBuckets(user.ID, "") {
		return newInvalidError("user %q still owns bucket %q", d.Name, bucket.Name)
	}
	tombstones := []catalogRow{newTombstone(kindUser, string(user.ID))}
	for _, key := range c.ListAccessKeys(user.ID) {
		tombstones = append(tombstones, newTombstone(kindAccessKey, key.ID))
	}
	c.changeCatalog(tombstones...)
	c.RevocationRevision = c.CatalogRevision
	return nil
}
