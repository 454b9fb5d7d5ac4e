package control

import (
	"log/slog"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// Bucket describes one incarnation of a bucket.
type Bucket struct {
	ID        object.BucketID `json:"id"`
	Name      string          `json:"name"`
	Owner     object.UserID   `json:"owner"`
	CreatedAt time.Time       `json:"created_at"`
	Grants    []object.Grant  `json:"grants,omitempty"`
	CORS      []CORSRule      `json:"cors,omitempty"`
	// Deleting is set while a DeleteBucket is in progress. A gateway that sees
	// it must not send writes for the bucket.
	Deleting bool `json:"deleting,omitempty"`
	// DeletionRevision is the CatalogRevision at which Deleting was set: the
	// revision of the shards' fence.
	DeletionRevision uint64 `json:"deletion_revision,omitempty"`
}

// CORSRule is one rule of a bucket's CORS configuration.
type CORSRule struct {
	ID             string   `json:"id,omitempty"`
	AllowedOrigins []string `json:"allowed_origins"`
	AllowedMethods []string `json:"allowed_methods"`
	AllowedHeaders []string `json:"allowed_headers,omitempty"`
	ExposeHeaders  []string `json:"expose_headers,omitempty"`
	MaxAgeSeconds  *int     `json:"max_age_seconds,omitempty"`
}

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
