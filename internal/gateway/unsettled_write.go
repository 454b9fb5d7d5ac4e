package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// The reasons for shard.StatusKeyUnsettled.
var (
	errTooManySelfCopies = fmt.Errorf("%w, and the key has been copied onto itself %d times since the failover", ErrKeyUnsettled, shard.MaxStaleSelfCopyCount)
	errCopiedNullVersion = fmt.Errorf("%w, and the null version has been copied onto its key since the failover", ErrKeyUnsettled)
	errTooManyKeyEdits   = fmt.Errorf("%w, and the key has %d edits since the failover that cannot be combined", ErrKeyUnsettled, shard.MaxKeyEditCount)
	errUnconfirmedGrants = fmt.Errorf("%w, and those may revoke these grants. The bucket's owner can set them with x-amz-acl or x-amz-grant-* headers", ErrKeyUnsettled)
)

// convertStatus is the function of that name, with the reason for which a shard refuses write on an unsettled key.
func (write *pendingWrite) convertStatus(status shard.WriteStatus) error {
	switch {
	case status == shard.StatusTooManyKeyEdits:
		return errTooManyKeyEdits
	case status != shard.StatusKeyUnsettled:
		return convertStatus(status)
	case write.Lock != nil:
		return errLockUnsettled
	case write.Operation == shard.OperationPut:
		return errTooManySelfCopies
	case write.Operation == shard.OperationDelete:
		return errCopiedNullVersion
	}
	return errUnconfirmedGrants
}

// commitAfterSettling is commitWrite for a delete or an edit of version id. Such a write usually reads nothing, and so
// has no evidence that its key is settled. If it is refused for that, it reads the version, which also pulls the key.
func (g *Gateway) commitAfterSettling(ctx context.Context, bucket Bucket, write *pendingWrite, name string, id object.VersionID) (WriteResult, error) {
	result, err := g.commitWrite(ctx, bucket, write, nil)
	if !errors.Is(err, ErrKeyUnsettled) || errors.Is(err, errChangesMissing) || write.found != nil || write.Lock != nil { // Those have pulled or read already.
		return result, err
	}
	if bucket.Pulls == nil {
		bucket.Pulls = new(PullRecorder)
	}
	_, _ = g.HeadVersion(ctx, bucket, name, id) // A failed read gives no evidence, and a missing version may.
	if bucket.Pulls.GetSettledEpoch(bucket, name) < write.Epoch {
		return result, err
	}
	return g.commitWrite(ctx, bucket, write, nil)
}
