package gateway

import "errors"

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
	ErrIncompleteBody     = errors.New("the body is shorter than its declared size")

	// ErrRecordChanged reports that Condition.Observed no longer holds. The
	// caller reads the record again and repeats its decision.
	ErrRecordChanged = errors.New("the object changed after it was read")
	// ErrBucketChanged reports that the Bucket handle was stale. The
	// configuration has been refreshed, and the caller resolves the bucket again.
	ErrBucketChanged = errors.New("the bucket changed during the request")

	// ErrNotPrimary reports that this node holds no lease for the current epoch.
	ErrNotPrimary = errors.New("this cluster does not accept writes")
	// ErrUndrained refuses DeleteBucket while an older epoch has unshipped changes.
	ErrUndrained = errors.New("an older epoch has not drained")
	// ErrOverloaded reports that admission control refused the request.
	ErrOverloaded = errors.New("the node is overloaded")
	// ErrDiskFull refuses an upload. Deletes, edits and reads still work.
	ErrDiskFull = errors.New("a disk of the shard is full")
	// ErrUnavailable reports that a shard or the control group did not answer.
	ErrUnavailable = errors.New("the service is temporarily unavailable")
)

// ErrOutcomeUnknown reports a write that may have been committed, or may still be.
var ErrOutcomeUnknown = errors.New("the outcome of the write is unknown")
