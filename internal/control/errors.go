package control

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
)

// Refusals, which had no effect. They keep their identity across the network.
var (
	ErrNotPrimary     = transport.NewError(200, "this node holds no lease for the current epoch")
	ErrUnavailable    = transport.NewError(201, "the control group has no reachable leader")
	ErrInvalid        = transport.NewError(202, "invalid request")
	ErrConflict       = transport.NewError(203, "conflict with a concurrent change")
	ErrBucketExists   = transport.NewError(204, "the bucket belongs to another user")
	ErrBucketOwned    = transport.NewError(205, "the user already owns the bucket")
	ErrNoSuchBucket   = transport.NewError(206, "the bucket does not exist")
	ErrTooManyBuckets = transport.NewError(207, "the bucket limit is reached")
	ErrUndrained      = transport.NewError(208, "an older epoch is still undrained")
	ErrNoSuchUser     = transport.NewError(209, "no such user")
	ErrRetainedCopies = transport.NewError(231, "retained copies would be lost")
	ErrKeyRevoked     = transport.NewError(219, "the access key was revoked during the request")
	ErrBucketState    = transport.NewError(232, "the state of the bucket forbids the change")

	ErrUserSuspended        = transport.NewError(280, "the user or the owner of the bucket is suspended")
	ErrBucketCreationDenied = transport.NewError(281, "the user may not create buckets")

	// ErrNotLeader makes the caller ask another voter.
	ErrNotLeader = transport.NewError(210, "this node does not lead the control group")
	// ErrOutdated makes a submitter that still waits submit its command again, from a newer Origin.
	ErrOutdated = transport.NewError(212, "the target of the change has been changed since it was sent")
)

// ErrOutcomeUnknown reports a change or a write that may still take effect.
var ErrOutcomeUnknown = transport.NewError(211, "the outcome is unknown")

// newInvalidError returns an ErrInvalid with a formatted detail.
func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}
