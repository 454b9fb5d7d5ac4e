package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple LockRequest
//msgp:replace object.LegalHold with:string

// A merge enforces no lock. Instead, the removal of a version and each edit of its lock apply only once
// the shard has every earlier one. They therefore form one sequence across epochs, whose last step wins every merge.

// LockRequest accompanies an OperationEditLock, and the removal of a version in a bucket with object lock. It needs release.VersionSettledKeys.
type LockRequest struct {
	// Time, in Unix milliseconds, is one that a majority of the control voters' clocks have reached. A retention ends by it.
	Time               int64
	BypassesGovernance bool
	// IsVersionUnsettled says that an earlier epoch may have unmerged changes to the version.
	// Unlike Write.IsKeyUnsettled, the evidence of another version does not clear it.
	IsVersionUnsettled bool
	// ForcedIncarnation is the result of control.Configuration.GetForcedIncarnation. Until the
	// shard is reconciled for it, the shard may hold a version whose removal the peer has collected.
	ForcedIncarnation uint32

	// An OperationEditLock sets one of these.
	Retention *object.Retention
	LegalHold object.LegalHold
}

// mustAwaitSettlement reports whether w, a removal or lock edit of record, could meet an unmerged one.
func (w *Write) mustAwaitSettlement(tx *transaction, record *object.Record) bool {
	if r := w.Lock; r == nil || (!r.IsVersionUnsettled && r.ForcedIncarnation <= tx.state.ReconciledIncarnation) {
		return false
	}
	isRemoval, version := w.Operation == OperationDelete, record.Content.Version
	if w.Versioning != VersioningExact { // An unshipped upload may be current above a self-copy.
		version = record.Content.GetOrigin()
	}
	// A named delete marker never has a lock, and no earlier epoch knows a version of this one.
	removesMarker := isRemoval && record.IsVisible() && record.Content.Flags.IsDeleteMarker() && record.GetVersionID() != object.NullVersionID
	return !removesMarker && version.Epoch < tx.state.Version.Epoch
}

// allowsRemoval reports whether a write may replace content. Without a LockRequest, no retention has ended.
func (r *LockRequest) allowsRemoval(content *object.Content) bool {
	if r == nil {
		return content.Lock.AllowsRemoval(0, false)
	}
	return content.Lock.AllowsRemoval(r.Time, r.BypassesGovernance)
}

// editLock runs an OperationEditLock on the version in row.
func (w *Write) editLock(tx *transaction, row *recordRow, result *WriteResult) (WriteStatus, error) {
	if !row.Record.HasContent() {
		return StatusNoSuchKey, nil
	}
	request, record, lock := w.Lock, row.Record, row.Record.Content.GetLock()
	if request.Retention != nil && !lock.Retention.AllowsChange(*request.Retention, request.Time, request.BypassesGovernance) {
		return StatusLocked, nil
	}
	if result.Version = tx.issueVersion(); request.Retention != nil {
		lock.Retention, lock.RetentionVersion = *request.Retention, result.Version
	} else {
		lock.LegalHold, lock.LegalHoldVersion = request.LegalHold, result.Version
	}
	if err := tx.markDirty(row, new(object.Record), w.Time); err != nil {
		return 0, err
	}
	record.Content.Lock = &lock
	return StatusApplied, tx.replaceRecord(row, &record, rowstore.Body{})
}
