package control

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// Limits on accounts. Every node holds all of them in memory.
const (
	MaxUserCount         = 10000
	MaxAccessKeysPerUser = 4
)

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// User is an S3 account.
type User struct {
	ID        object.UserID `json:"id"`
	Name      string        `json:"name"`
	CreatedAt time.Time     `json:"created_at"`
}

// AccessKey is a credential of a user.
type AccessKey struct {
	ID        string        `json:"id"`
	Secret    Secret        `json:"secret"`
	User      object.UserID `json:"user"`
	CreatedAt time.Time     `json:"created_at"`
}

// Secret is a secret access key. Formatting or logging it prints a placeholder.
type Secret string

func (Secret) String() string { return "[redacted]" }

// LogValue implements slog.LogValuer.
func (s Secret) LogValue() slog.Value { return slog.StringValue(s.String()) }

// FindUser returns the user with the given name, or nil.
func (c *Configuration) FindUser(name string) *User {
	for _, user := range c.Users {
		if user.Name == name {
			return user
		}
	}
	return nil
}

// ListAccessKeys returns the keys of user, oldest first.
func (c *Configuration) ListAccessKeys(user object.UserID) []*AccessKey {
	var keys []*AccessKey
	for _, key := range c.AccessKeys {
		if key.User == user {
			keys = append(keys, key)
		}
	}
	slices.SortFunc(keys, func(x, y *AccessKey) int { return cmp.Or(x.CreatedAt.Compare(y.CreatedAt), cmp.Compare(x.ID, y.ID)) })
	return keys
}

// CreateUser adds a user with one access key.
type CreateUser struct {
	Name string
	Key  AccessKey // From GenerateAccessKey.
}

func (u CreateUser) apply(c *Configuration, now time.Time) error {
	switch {
	case !userNamePattern.MatchString(u.Name):
		return newInvalidError("user name %q does not match %s", u.Name, userNamePattern)
	case c.FindUser(u.Name) != nil:
		return newInvalidError("user %q already exists", u.Name)
	case len(c.Users) >= MaxUserCount:
		return newInvalidError("the limit of %d users is reached", MaxUserCount)
	}
	id := deriveUserID(u.Key.ID)
	c.Users[id] = &User{ID: id, Name: u.Name, CreatedAt: now}
	return AddAccessKey{UserName: u.Name, Key: u.Key}.apply(c, now)
}

// AddAccessKey gives a user a further access key.
type AddAccessKey struct {
	UserName string
	Key      AccessKey // From GenerateAccessKey.
}

func (a AddAccessKey) apply(c *Configuration, now time.Time) error {
	user := c.FindUser(a.UserName)
	switch {
	case user == nil:
		return fmt.Errorf("%w: %q", ErrNoSuchUser, a.UserName)
	case a.Key.ID == "" || a.Key.Secret == "" || c.AccessKeys[a.Key.ID] != nil:
		return newInvalidError("access key %q is incomplete or already in use", a.Key.ID)
	case len(c.ListAccessKeys(user.ID)) >= MaxAccessKeysPerUser:
		return newInvalidError("user %q has the maximum of %d access keys; revoke one first", a.UserName, MaxAccessKeysPerUser)
	}
	c.AccessKeys[a.Key.ID] = &AccessKey{ID: a.Key.ID, Secret: a.Key.Secret, User: user.ID, CreatedAt: now}
	c.CatalogRevision++
	return nil
}

// RevokeAccessKey removes an access key.
type RevokeAccessKey struct {
	ID string
}

func (r RevokeAccessKey) apply(c *Configuration, _ time.Time) error {
	if c.AccessKeys[r.ID] == nil {
		return newInvalidError("access key %q does not exist", r.ID)
	}
	delete(c.AccessKeys, r.ID)
	c.CatalogRevision++
	return nil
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
	for _, name := range slices.Sorted(maps.Keys(c.Buckets)) {
		if c.Buckets[name].Owner == user.ID {
			return newInvalidError("user %q still owns bucket %q", d.Name, name)
		}
	}
	for _, key := range c.ListAccessKeys(user.ID) {
		delete(c.AccessKeys, key.ID)
	}
	delete(c.Users, user.ID)
	c.CatalogRevision++
	return nil
}
