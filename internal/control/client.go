package control

import (
	"context"
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// Role is the value of the x-epochstore-role header.
type Role string

// The roles of a node.
const (
	RolePrimary Role = "primary" // It holds a lease.
	RoleStandby Role = "standby" // The other cluster owns the epoch.
	RoleFenced  Role = "fenced"  // Its cluster owns the last epoch that it knows, but it holds no lease.
)

// RoleStatus is what a response says about the cluster that served it.
type RoleStatus struct {
	Role Role
	// Cluster is the cluster whose shards serve the request. It is the node's
	// own, except while the node forwards requests after a switchover.
	Cluster   topology.Site
	Primary   topology.Site
	Epoch     object.Epoch
	Undrained bool
}

// Client follows the Configuration and holds the lease of one node.
type Client struct {
	configuration atomic.Pointer[Configuration]
}

// GetConfiguration returns the latest known Configuration without blocking.
func (c *Client) GetConfiguration() *Configuration { return c.configuration.Load() }

// Refresh returns a Configuration that includes every change completed before the call.
func (c *Client) Refresh(ctx context.Context) (*Configuration, error) { return nil, ErrUnavailable }

// Subscribe calls listener with the current Configuration and then with newer ones, in order.
func (c *Client) Subscribe(listener func(*Configuration)) {}

// GetRole returns the node's role without blocking.
func (c *Client) GetRole() RoleStatus { return RoleStatus{} }

// IsPrimary answers the primary health check.
func (c *Client) IsPrimary() bool { return false }

// AcquireWrite admits a write. Send it to the shards of topology.GetOwner(epoch), then call ReleaseWrite.
func (c *Client) AcquireWrite(ctx context.Context) (object.Epoch, error) { return 0, ErrNotPrimary }

// ConfirmWrite checks the lease before a write is acknowledged.
func (c *Client) ConfirmWrite(ctx context.Context, epoch object.Epoch) error {
	return ErrOutcomeUnknown
}

// ReleaseWrite ends a write that AcquireWrite admitted.
func (c *Client) ReleaseWrite() {}

// BeginRead admits a read. Send it to the shards of the result's Cluster.
func (c *Client) BeginRead(ctx context.Context) (RoleStatus, error) {
	return RoleStatus{}, ErrUnavailable
}

// ConfirmRead returns the role to report for a read that BeginRead admitted with begun.
func (c *Client) ConfirmRead(begun RoleStatus) RoleStatus { return begun }

// CreateBucket creates a bucket.
func (c *Client) CreateBucket(ctx context.Context, name string, owner object.UserID, grants []object.Grant) error {
	return ErrUnavailable
}

// SetBucketGrants replaces the ACL of bucket.
func (c *Client) SetBucketGrants(ctx context.Context, bucket *Bucket, grants []object.Grant) error {
	return ErrUnavailable
}

// SetBucketCORS replaces the CORS rules of bucket.
func (c *Client) SetBucketCORS(ctx context.Context, bucket *Bucket, rules []CORSRule) error {
	return ErrUnavailable
}

// BeginBucketDeletion marks bucket and returns the marked Bucket.
func (c *Client) BeginBucketDeletion(ctx context.Context, bucket *Bucket) (*Bucket, error) {
	return nil, ErrUnavailable
}

// FinishBucketDeletion deletes the bucket that BeginBucketDeletion returned.
func (c *Client) FinishBucketDeletion(ctx context.Context, marked *Bucket) error {
	return ErrUnavailable
}

// AbortBucketDeletion removes the mark from the bucket that BeginBucketDeletion returned.
func (c *Client) AbortBucketDeletion(ctx context.Context, marked *Bucket) error {
	return ErrUnavailable
}
