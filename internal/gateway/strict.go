package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// A strict bucket gives no answer that an undrained epoch may change. runRead refuses such a read, and sendWrite such a write.
//
// Invariant: a key that is settled in an epoch stays so for that epoch. So a read may supply the evidence for a later write.
// Only the removal of a version could uncover unsettled state, and that needs evidence for the whole key.

// The refusals of a strict bucket. None has an effect.
var (
	// ErrStrictUnsettled has one text for every key, so that it does not reveal which keys exist.
	ErrStrictUnsettled    = fmt.Errorf("%w, and the bucket is strict", ErrKeyUnsettled)
	ErrStrictNeedsPrimary = fmt.Errorf("%w, and only the primary serves a strict bucket", ErrNotPrimary)
	// ErrLeaseEnded reports that the read may have missed a write of a later epoch. The caller may repeat its request.
	ErrLeaseEnded = fmt.Errorf("%w: its lease ended during the read of a strict bucket", ErrNotPrimary)
)

// errEvidenceNeeded is the cause of a failed attempt that fetchEvidence removes.
var errEvidenceNeeded = errors.New("the write needs evidence that its key is settled")

// confirmStrictRead validates a read that began under role.
func (g *Gateway) confirmStrictRead(role controlrpc.RoleStatus, settledEpoch object.Epoch) error {
	switch {
	case g.control.ConfirmRead(role).Role != controlrpc.RolePrimary:
		return ErrLeaseEnded
	case settledEpoch < role.Epoch:
		return ErrStrictUnsettled
	}
	return nil
}

// strictEvidence is what the attempts of one write in a strict bucket have learned.
type strictEvidence struct {
	settledEpoch object.Epoch // See readEvidence.
	// hasFoundNoKey is set once an attempt without evidence has found no object. That answer depends on the key's state.
	hasFoundNoKey bool
}

// isMissing reports whether bucket is strict, and an epoch before epoch may still change key.
func (e *strictEvidence) isMissing(configuration *control.Configuration, bucket *control.Bucket, key object.Key, epoch object.Epoch) bool {
	return bucket.IsStrict && e.settledEpoch < epoch && configuration.FindUnsettledKeys(bucket, topology.GetOwner(epoch)).ContainsKey(key)
}

// isStateIndependent lists the writes whose success has the same effect whatever drains in. Any other needs its key settled.
func (write *pendingWrite) isStateIndependent() bool {
	if write.Condition != nil || write.selfCopy != nil {
		return false
	}
	switch write.Operation { //nolint:exhaustive // A new operation needs evidence until it is listed here.
	case shard.OperationPut, shard.OperationCreateUpload, shard.OperationPutPart, shard.OperationDeletePrefix:
		return true
	case shard.OperationImport: // It needs a settled key in every bucket.
		return true
	case shard.OperationAbortUpload: // It does not depend on the object. AbortUpload requires evidence for the upload.
		return true
	case shard.OperationDelete:
		return write.Versioning != shard.VersioningExact
	case shard.OperationEdit:
		edit := &write.edit
		return !edit.IsBound && edit.Authority == 0 && edit.Restricted == 0 && !edit.Registers.Has(object.HeadersRegister)
	}
	return false
}

// editsCurrentVersion reports whether write is an edit without a version ID in a versioned bucket.
func (write *pendingWrite) editsCurrentVersion() bool {
	return write.Operation == shard.OperationEdit && !write.hasVersionID && write.Versioning != shard.VersioningOff
}

// mayHaveStaleTarget reports whether write is an edit of the current version, and an undrained one may lie above target, which may be nil.
func (write *pendingWrite) mayHaveStaleTarget(target *object.VersionInfo) bool {
	return write.Operation == shard.OperationEdit && !write.hasVersionID && target != nil && target.Version.Epoch < write.Epoch
}

// fetchEvidence reads, and if possible pulls, the state on which write depends. It fails unless that is settled.
func (g *Gateway) fetchEvidence(ctx context.Context, bucket Bucket, write *pendingWrite, evidence *strictEvidence) error {
	key := write.GetReadKey()
	if write.Operation == shard.OperationDelete && write.Versioning == shard.VersioningExact {
		// No record has this ID, so the origin of the removed version cannot settle those beneath it.
		key = key.GetObjectKey().MakeVersionKey(object.VersionID{Version: object.HighestVersion})
	}
	bucket.Cluster = 0 // The epoch may have changed since the request began.
	reply, err := g.readRecord(ctx, bucket, key, 0)
	if err != nil {
		return err
	}
	if reply.settledEpoch < g.control.GetConfiguration().Epoch { // bucket may be from before it became strict.
		return ErrStrictUnsettled
	}
	evidence.settledEpoch = reply.settledEpoch
	return nil
}

// ignoreUnsettledUpload returns nil if err only says that an undrained epoch may change upload, which may be nil. Parts and completions proceed then.
func ignoreUnsettledUpload(upload *shard.Upload, err error) error {
	if upload != nil && errors.Is(err, ErrStrictUnsettled) {
		return nil
	}
	return err
}
