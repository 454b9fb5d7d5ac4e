package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// The refusals of a bucket with object lock. None has an effect.
var (
	ErrLocked              = errors.New("the version is protected by object lock")
	ErrPurgeOfLockedBucket = errors.New("a bucket with object lock cannot be purged; delete its unlocked versions by their IDs")

	errLockUnsettled = fmt.Errorf("%w, and those may lock or remove this version", ErrKeyUnsettled)
)

// errLockEvidenceNeeded is the cause of a failed attempt that fetchLockEvidence removes.
var errLockEvidenceNeeded = errors.New("the write needs evidence that its version is settled")

// LockEdit replaces either the retention or the legal hold of one version.
type LockEdit struct {
	VersionID          object.VersionID
	Retention          *object.Retention // Nil in an edit of LegalHold. The zero Retention removes it.
	LegalHold          object.LegalHold
	BypassesGovernance bool
}

// EditLock applies edit in a bucket that accepts locks. It fails with ErrLocked if the present retention forbids that.
func (g *Gateway) EditLock(ctx context.Context, bucket Bucket, name string, edit LockEdit, condition Condition) (WriteResult, error) {
	write := g.newWrite(shard.OperationEditLock, bucket, name, condition)
	write.Lock, write.bypassesGovernance = &shard.LockRequest{Retention: edit.Retention, LegalHold: edit.LegalHold}, edit.BypassesGovernance
	return g.commitToVersion(ctx, bucket, write, edit.VersionID)
}

// setLockRules prepares one attempt of write in current, a bucket that guards locks.
func (g *Gateway) setLockRules(ctx context.Context, write *pendingWrite, configuration *control.Configuration, current *control.Bucket, epoch object.Epoch) error {
	switch {
	case write.Operation == shard.OperationDeletePrefix:
		return ErrPurgeOfLockedBucket
	case write.Operation == shard.OperationPut:
		write.setDefaultRetention(current.DefaultRetention)
	case write.Operation == shard.OperationEditLock, write.Operation == shard.OperationDelete && write.Versioning == shard.VersioningExact:
		now, err := g.control.ReadMajorityTime(ctx)
		if err != nil {
			return newUnavailableError(fmt.Errorf("read the clocks of the control voters: %w", err))
		}
		if write.Lock == nil {
			write.Lock = new(shard.LockRequest)
		}
		write.Lock.Time, write.Lock.BypassesGovernance = now.Earliest.UnixMilli(), write.bypassesGovernance
		write.Lock.IsVersionUnsettled = write.lockSettledEpoch < epoch && configuration.FindUnsettledKeys(current, topology.GetOwner(epoch)).ContainsKey(write.Key)
		write.Lock.ForcedIncarnation = configuration.GetForcedIncarnation()
	}
	return nil
}

// fetchLockEvidence reads, and if possible pulls, the version that write removes or locks. It fails unless that is settled.
// The evidence covers no other version, which may still await its body. So write then names the one that was read.
func (g *Gateway) fetchLockEvidence(ctx context.Context, bucket Bucket, write *pendingWrite) error {
	bucket.Cluster = 0 // The epoch may have changed since the request began.
	reply, err := g.readRecord(ctx, bucket, write.GetReadKey(), 0)
	if err != nil {
		return err
	}
	if epoch := g.control.GetConfiguration().Epoch; reply.settledEpoch < epoch || reply.address.Cluster != topology.GetOwner(epoch) {
		return errLockUnsettled
	}
	if write.Versioning != shard.VersioningExact {
		current := cmp.Or(reply.Record, new(object.Record))
		if !current.HasContent() {
			return bucket.newMissingError(write.Key.Name, object.CurrentVersionID, current.Content.GetVersionInfo(), 0)
		}
		write.Key, write.Versioning = write.Key.MakeVersionKey(current.GetVersionID()), shard.VersioningExact
	}
	write.lockSettledEpoch = reply.settledEpoch
	return nil
}

// setDefaultRetention gives a put the lock that its request stated, with rule in place of a missing retention.
func (write *pendingWrite) setDefaultRetention(rule control.RetentionRule) {
	content := &write.Record.Content
	content.Lock = write.statedLock
	if lock := content.GetLock(); lock.Retention.Mode == "" && rule.Mode != "" {
		lock.Retention = rule.ComputeRetention(time.UnixMilli(write.Time))
		content.Lock = &lock
	}
}

// AwaitBucketReplication returns ErrUnavailable unless the standby of configuration merges every write that bucket has had so far.
func (g *Gateway) AwaitBucketReplication(ctx context.Context, bucket Bucket, configuration *control.Configuration) error {
	if !g.AwaitReplication(ctx, bucket, CompletedWrite{IsWholeBucket: true, Cluster: configuration.GetPrimary(), Configuration: configuration}) {
		return fmt.Errorf("%w: the other cluster has not confirmed the earlier writes to bucket %q", ErrUnavailable, bucket.Name)
	}
	return nil
}
