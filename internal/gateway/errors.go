package gateway

import (
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// Errors that guarantee that the request had no effect. Compare with errors.Is.
var (
	ErrNoSuchBucket       = errors.New("the bucket does not exist")
	ErrBucketNotEmpty     = errors.New("the bucket is not empty")
	ErrNoSuchKey          = errors.New("the key does not exist")
	ErrNoSuchUpload       = errors.New("the multipart upload does not exist on this cluster")
	ErrPreconditionFailed = errors.New("the condition does not hold")
	ErrInvalidPart        = errors.New("a listed part was not uploaded, or its ETag differs")
	ErrInvalidPartOrder   = errors.New("the parts are not in ascending order of part number")
	ErrPartTooSmall       = errors.New("a part other than the last is smaller than 5 MiB")
	ErrBodyTooLarge       = errors.New("the body is larger than 5 GiB")
	ErrUserSuspended      = errors.New("the user or the owner of the bucket was suspended during the request")
	ErrKeyRevoked         = errors.New("the access key was revoked during the request")
	ErrIncompleteBody     = errors.New("the body is shorter than its declared size")

	// ErrRecordChanged reports that Condition.Observed no longer holds. The
	// caller reads the record again and repeats its decision.
	ErrRecordChanged = errors.New("the object changed after it was read")
	// ErrBucketChanged reports that the Bucket handle was stale. The
	// configuration has been refreshed, and the caller resolves the bucket again.
	ErrBucketChanged = errors.New("the bucket changed during the request")

	// ErrNotPrimary reports that this node holds no lease for the current epoch.
	ErrNotPrimary = errors.New("this cluster does not accept writes")
	// ErrUndrained refuses DeleteBucket while an older epoch may have unshipped changes to the bucket.
	ErrUndrained = errors.New("an older epoch has not drained")
	// ErrKeyUnsettled refuses a request that is safe only once no undrained epoch can change its key. Wrap it to add the reason.
	ErrKeyUnsettled = errors.New("the other cluster may hold changes that have not drained")
	// ErrOverloaded reports that admission control refused the request.
	ErrOverloaded = errors.New("the node is overloaded")
	// ErrDiskFull refuses a write. Smaller writes, deletes and reads may still work.
	ErrDiskFull = errors.New("a disk of the shard is full")
	// ErrUnavailable reports that a shard or the control group did not answer.
	ErrUnavailable = errors.New("the service is temporarily unavailable")
)

// ErrOutcomeUnknown reports a write that may have been committed, or may still be.
var ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")

// causes maps the errors of lower layers to those of this package.
var causes = [...]struct{ cause, result error }{
	{shardrpc.ErrOutcomeUnknown, ErrOutcomeUnknown},
	{control.ErrOutcomeUnknown, ErrOutcomeUnknown},
	{shardrpc.ErrOverloaded, ErrOverloaded},
	{shardrpc.ErrSpacePending, ErrOverloaded},
	{shardrpc.ErrDiskFull, ErrDiskFull},
	{packstore.ErrUnavailable, ErrUnavailable},
	{pack.ErrBodyCorrupt, ErrUnavailable},
	{packstore.ErrFull, ErrDiskFull},
	{control.ErrKeyRevoked, ErrKeyRevoked},
	{control.ErrUserSuspended, ErrUserSuspended},
	{control.ErrNotPrimary, ErrNotPrimary},
	{control.ErrNoSuchBucket, ErrNoSuchBucket},
	{control.ErrUndrained, ErrUndrained},
}

// convertError converts an error of the router or the control client. Both
// report explicitly when a request may have had an effect.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	for _, entry := range causes {
		if errors.Is(err, entry.cause) {
			return fmt.Errorf("%w: %w", entry.result, err)
		}
	}
	return newUnavailableError(err)
}

// newUnavailableError reports a failed step that the client cannot observe,
// such as a read or a staged chunk, whatever the outcome of that step.
func newUnavailableError(cause error) error {
	return fmt.Errorf("%w: %s", ErrUnavailable, cause.Error())
}

// convertStatus returns the error for a final status of a write.
func convertStatus(status shard.WriteStatus) error {
	switch status { //nolint:exhaustive // The other statuses are retried.
	case shard.StatusApplied:
		return nil
	case shard.StatusNoSuchKey:
		return ErrNoSuchKey
	case shard.StatusPreconditionFailed:
		return ErrPreconditionFailed
	case shard.StatusStateReplaced:
		return errStateReplaced
	case shard.StatusRecordChanged:
		return ErrRecordChanged
	case shard.StatusNoSuchUpload:
		return ErrNoSuchUpload
	case shard.StatusInvalidPart:
		return ErrInvalidPart
	case shard.StatusKeyUnsettled, shard.StatusTooManyKeyEdits:
		return ErrKeyUnsettled
	case shard.StatusChangesMissing:
		return errChangesMissing
	case shard.StatusCustomerKeyMissing:
		return ErrCustomerKeyMissing
	case shard.StatusLocked:
		return ErrLocked
	case shard.StatusMissingChunks:
		return fmt.Errorf("%w: the staged chunks of the body expired", ErrUnavailable)
	}
	return fmt.Errorf("%w: the shard returned status %d", ErrOutcomeUnknown, status)
}
