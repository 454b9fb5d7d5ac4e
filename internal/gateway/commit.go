package gateway

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler/stage"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// A write that meets a sealed epoch or a fenced bucket is sent again under
	// a fresh configuration, for up to maxCommitAttempts*commitRetryDelay.
	maxCommitAttempts = 40
	commitRetryDelay  = 25 * time.Millisecond
)

// Causes of a failed attempt that commit handles. None had an effect.
var (
	errStaleConfiguration = errors.New("the shard is ahead of this node's configuration")
	errBucketDeleting     = errors.New("the bucket is being deleted")
	errStagedElsewhere    = errors.New("the body was staged in the previous primary")
)

func isRepeatable(err error) bool {
	return errors.Is(err, errStaleConfiguration) || errors.Is(err, errBucketDeleting) || errors.Is(err, errStagedElsewhere) ||
		errors.Is(err, errEvidenceNeeded) || errors.Is(err, errLockEvidenceNeeded)
}

// CheckWritable returns the error, if any, that a write would get before it
// reads its body.
func (g *Gateway) CheckWritable(ctx context.Context) error {
	_, err := g.findWritableCluster(ctx)
	return err
}

func (g *Gateway) findWritableCluster(ctx context.Context) (topology.Site, error) {
	epoch, err := g.control.AcquireWrite(ctx)
	if err != nil {
		return 0, convertError(err)
	}
	g.control.ReleaseWrite()
	return topology.GetOwner(epoch), nil
}

// commitWrite applies write at most once, and checks the lease before and after.
// body holds the bytes of a put or a part, and is otherwise nil.
func (g *Gateway) commitWrite(ctx context.Context, bucket Bucket, write *pendingWrite, body *storedBody) (result WriteResult, err error) {
	if err := g.awaitImportForWrite(ctx, bucket, write); err != nil {
		return WriteResult{}, err
	}
	timeout := spaceTimeout
	if body != nil && body.size > object.MaxSmallBodySize {
		timeout = overloadTimeout
	}
	// The wait holds no slot of the request queue, which deletes need.
	err = retryWhileSpaceIsPending(ctx, timeout, func() (err error) {
		result, err = g.admitAndSendWrite(ctx, bucket, write, body)
		return err
	})
	return result, err
}

func (g *Gateway) admitAndSendWrite(ctx context.Context, bucket Bucket, write *pendingWrite, body *storedBody) (result WriteResult, err error) {
	if body != nil && body.size > object.MaxSmallBodySize {
		defer g.control.AdmitUpload(ctx)()
	}
	inlineSize, send := 0, g.sendUntilFinal
	if body != nil {
		inlineSize = len(body.inline)
	}
	if inlineSize > object.MaxSmallBodySize {
		defer g.admission.uploads.Charge(body.size)()
		send = g.sendLargeBody
	}
	err = g.admission.runRequest(ctx, bucket, g.admission.requests.computeWriteCost(inlineSize), func(bucket Bucket) (err error) {
		result, err = send(ctx, bucket, topology.FindShard(write.Key, g.shardCount), write, body)
		return err
	})
	return result, err
}

// sendLargeBody sends an inline body through the shard's log, which costs least. While that log
// is congested, as by a hot key, the body goes into a pack and the log gets only its location.
func (g *Gateway) sendLargeBody(ctx context.Context, bucket Bucket, id topology.ShardID, write *pendingWrite, body *storedBody) (result WriteResult, err error) {
	retries, cancel := context.WithTimeout(ctx, sendTimeout)
	defer cancel()
	target := &g.packTargets[id]
	err = retryWhileOverloaded(retries, func() (err error) {
		if body.packed == nil && write.Operation != shard.OperationImport && bucket.Versioning != control.VersioningEnabled && g.shouldBypassLog(target) {
			body.packed, _ = g.packInlineBody(retries, target, shard.MakeObjectBodyKey(write.Key), body.inline) // After a failure, the log remains.
		}
		if result, err = g.sendUntilFinal(ctx, bucket, id, write, body); errors.Is(err, shardrpc.ErrOverloaded) {
			target.markLogCongested()
		}
		return err
	})
	return result, err
}

// sendUntilFinal repeats write after each failure that a fresh configuration can remove.
func (g *Gateway) sendUntilFinal(ctx context.Context, bucket Bucket, id topology.ShardID, write *pendingWrite, body *storedBody) (WriteResult, error) {
	var evidence strictEvidence
	for attemptCount := 1; ; attemptCount++ {
		result, err := g.sendWrite(ctx, bucket, id, write, body, &evidence)
		switch {
		case err == nil:
			return result, nil
		case errors.Is(err, ErrOutcomeUnknown):
			g.unknownOutcomeCount.Add(1)
			return result, err
		case !isRepeatable(err):
			return result, err
		case attemptCount == maxCommitAttempts:
			return WriteResult{}, newUnavailableError(err)
		case errors.Is(err, errStagedElsewhere):
			err = g.restageBlob(ctx, bucket.User, write.Key, body)
		case errors.Is(err, errEvidenceNeeded):
			err = g.fetchEvidence(ctx, bucket, write, &evidence)
		case errors.Is(err, errLockEvidenceNeeded):
			err = g.fetchLockEvidence(ctx, bucket, write)
		default:
			if attemptCount > 1 {
				time.Sleep(commitRetryDelay)
			}
			err = g.revalidateBucket(ctx, bucket, body == nil) // A request cannot read its body again.
		}
		if err != nil {
			return WriteResult{}, err
		}
	}
}

// sendWrite sends write to shard id under one lease and one request ID.
func (g *Gateway) sendWrite(ctx context.Context, bucket Bucket, id topology.ShardID, write *pendingWrite, body *storedBody, evidence *strictEvidence) (WriteResult, error) {
	start := time.Now()
	epoch, err := g.control.AcquireWrite(ctx)
	if err != nil {
		return WriteResult{}, convertError(err)
	}
	defer g.control.ReleaseWrite()
	// In this epoch, an abandoned write could supersede those that its client sent afterwards.
	if bucket.Client != nil && bucket.Client.HasDisconnectedBefore(epoch) {
		return WriteResult{}, fmt.Errorf("%w: the client closed its connection while the write waited for epoch %d", ErrUnavailable, epoch)
	}

	// The configuration is read after the lease, so it includes every deletion
	// flag from before this epoch, for which the shard may hold no fence.
	configuration := g.control.GetConfiguration()
	current, clientError := bucket.findCurrent(configuration), bucket.checkClient(configuration)
	switch {
	case current == nil || current.ID != bucket.ID:
		return WriteResult{}, errStaleConfiguration
	case clientError != nil:
		return WriteResult{}, clientError
	case current.Deleting:
		return WriteResult{}, errBucketDeleting
	}
	if err := bucket.checkPermissions(current, write.Key); err != nil {
		return WriteResult{}, err
	}
	if current.IsVersioned() && !bucket.IsVersioned() {
		if write.Operation == shard.OperationEdit { // Its target may no longer be current, and a self-copy must now add a version.
			return WriteResult{}, ErrBucketChanged
		}
		if bucket.namesNullVersion {
			write.Versioning = shard.VersioningExact
		}
	}
	write.Time = g.control.CorrectWriteTime(ctx, g.now()).UnixMilli()
	address := shardrpc.Address{Cluster: topology.GetOwner(epoch), Shard: id}
	write.setVersioning(configuration, current.Versioning)
	lacksEvidence := evidence.isMissing(configuration, current, write.Key, epoch)
	if lacksEvidence && (evidence.hasFoundNoKey || !write.isStateIndependent()) {
		return WriteResult{}, errEvidenceNeeded
	}
	if current.GuardsLocks() {
		if err := g.setLockRules(ctx, write, configuration, current, epoch); err != nil {
			return WriteResult{}, err
		}
	}
	lease := Lease{Epoch: epoch, Undrained: configuration.HasUndrainedEpoch()}
	write.HasUndrainedEpoch = lease.Undrained
	write.IsImportOpen = configuration.Imports[bucket.ID] != nil && write.Versioning != shard.VersioningOff && write.ClusterVersion >= release.VersionRecoveryRules
	write.IsKeyUnsettled = bucket.isKeyUnsettled(configuration, write.Key.GetObjectKey().Name, epoch)
	if write.Operation == shard.OperationImport {
		if err := write.checkImport(configuration); err != nil {
			return WriteResult{}, err
		}
	}
	if err := write.setEditRules(lease); err != nil {
		return WriteResult{}, err
	}
	if lacksEvidence && write.editsCurrentVersion() {
		write.EditFlags |= shard.EditDerivesTarget
	}
	if lacksEvidence && write.Operation == shard.OperationEdit && configuration.ClusterVersion >= release.VersionRecoveryRules {
		write.EditFlags |= shard.EditIsUnreadable
	}
	if current.IsStrict { // It has given no stale answer, and must apply a write as stated.
		write.Restated = nil
	}
	if err := bucket.checkPulledChange(&write.Write); err != nil {
		return WriteResult{}, err
	}
	if write.needsSettledKey && write.IsKeyUnsettled {
		return WriteResult{}, ErrRecordChanged
	}
	if err := write.restorationTarget.checkSettled(configuration, epoch); err != nil {
		return WriteResult{}, err
	}
	var inline []byte
	if body != nil {
		if body.stagedIn != 0 && body.stagedIn != address.Cluster {
			return WriteResult{}, errStagedElsewhere
		}
		// A pack's manifest names the row of each body, and the row of a new version is unknown until it commits.
		if inline, write.Packed = body.inline, nil; body.packed != nil && address.Cluster == g.site && write.Versioning != shard.VersioningEnabled && write.Record.Content.Source == nil {
			inline, write.Packed = nil, body.packed
		}
	}

	sequencer := &g.sequencers[address.Shard]
	write.Request, write.Epoch, write.Revision = sequencer.beginRequest(), epoch, configuration.CatalogRevision
	sentAt := time.Now()
	reply, err := g.router.Write(ctx, address, &write.Write, inline)
	sequencer.endRequest(write.Request)
	bucket.recordPull(reply.Pull)
	shardTime := time.Since(sentAt)
	if err != nil {
		return WriteResult{}, convertError(err)
	}
	if len(inline) > object.MaxSmallBodySize && shardTime > congestedLogLatency {
		g.packTargets[id].markLogCongested()
	}
	if reply.Status == shard.StatusMissingChunks && write.Packed != nil {
		g.packTargets[id].DiscardReservations()
	}
	if reply.Status == shard.StatusEpochSealed || reply.Status == shard.StatusBucketFenced {
		return WriteResult{}, errStaleConfiguration
	}
	if lacksEvidence && reply.Status == shard.StatusNoSuchKey {
		evidence.hasFoundNoKey = true
		return WriteResult{}, errEvidenceNeeded
	}
	if reply.Status == shard.StatusKeyUnsettled && write.Lock != nil && write.Lock.IsVersionUnsettled {
		return WriteResult{}, errLockEvidenceNeeded
	}

	// A refusal needs the lease too: it is an answer about the current state.
	if err := g.control.ConfirmWrite(ctx, epoch); err != nil {
		if reply.Status == shard.StatusApplied {
			return WriteResult{}, fmt.Errorf("%w: the lease of epoch %d ended before the acknowledgement", ErrOutcomeUnknown, epoch)
		}
		return WriteResult{}, ErrNotPrimary
	}
	result := WriteResult{Lease: lease, Version: reply.Version, ETag: reply.ETag, Target: reply.Target, ModifiedAt: write.Time + reply.DateOffset}
	if lacksEvidence && write.mayHaveStaleTarget(reply.Target) {
		result.Target = nil
	}
	if reply.Versions != nil {
		result.Versions = *reply.Versions
	}
	g.stages.Observe(stage.Gateway, time.Since(start)-shardTime)
	g.stages.Observe(stage.Send, shardTime-reply.LeaderTime)
	return result, write.convertStatus(reply.Status)
}
