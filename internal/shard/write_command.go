package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:vartuple Write Condition WriteResult RequestID

// Operation selects what a Write does.
type Operation uint8

// The operations of a Write.
const (
	// OperationPut sets all four registers from Record. An inline body follows
	// the command; otherwise every blob of Record.Content.Parts must be staged.
	// If Record.Content.Upload is set, it completes that upload, and each part
	// must be the upload's current part of that number. If Record.Content.Source is
	// set, it is a self-copy, which Registers and EditFlags describe as they do an edit.
	OperationPut Operation = iota + 1
	// OperationDelete writes a tombstone, whether or not the key has a record.
	OperationDelete
	// OperationEdit sets the metadata registers in Registers from Record.
	OperationEdit
	// operationCreateLocalUpload is OperationCreateUpload in the first storage format.
	operationCreateLocalUpload
	// OperationPutPart adds the staged Part to UploadID, replacing one of the same number.
	OperationPutPart
	// OperationAbortUpload discards UploadID and its parts.
	OperationAbortUpload
	// OperationCreateUpload starts the multipart upload UploadID. It keeps
	// Record (owner, checksum algorithm and metadata) for the completion.
	OperationCreateUpload
	// OperationDeletePrefix deletes every object and upload whose name starts with Key.Name.
	OperationDeletePrefix
	// OperationEditLock sets the retention or the legal hold of one version from Lock.
	OperationEditLock
	// OperationImport stores the versions in Imported, if Key is settled and has no record. Otherwise it fails with
	// StatusKeyUnsettled or StatusPreconditionFailed. Their inline bodies follow the command, and their blobs must be staged.
	OperationImport
)

// Write is a user's change. Its result is a WriteResult.
type Write struct {
	Request    RequestID
	Epoch      object.Epoch // The epoch of the gateway's lease.
	Revision   uint64       // The gateway's catalog revision.
	Time       int64        // The gateway's wall clock in Unix milliseconds. It orders nothing.
	Operation  Operation
	Key        object.Key
	Condition  *Condition     // For OperationPut, OperationDelete and OperationEdit.
	Record     *object.Record // Its versions are ignored.
	Registers  object.Registers
	UploadID   *object.UploadID
	Part       *UploadedPart
	EditFlags  EditFlags
	IsLegacy   bool        // See commandDecoder.getTarget.
	Packed     *PackedBody // Replaces the inline body that would follow the command.
	Versioning Versioning
	// ClusterVersion selects the rules by which the write is applied. It is that of the gateway's configuration,
	// which every member supports, so a leader whose configuration lags need not refuse it. It is zero from an older release.
	ClusterVersion release.ClusterVersion
	// MayMissVersioning says that an epoch which a forced failover skipped may have enabled versioning. A request with a version ID does not set it.
	MayMissVersioning bool
	// RestrictedRegisters are those that a self-copy may not write in another version, except to remove grants.
	RestrictedRegisters object.Registers
	// IsKeyUnsettled says that the gateway has no evidence that the key is settled in Epoch. It needs release.VersionSettledKeys.
	IsKeyUnsettled bool
	// IsACLDocument says that an edit states its grants in the form in which GetObjectAcl returns them. It needs release.VersionSettledKeys.
	IsACLDocument bool
	// HoldEpoch is zero outside a hold period. Content from it or an earlier epoch that the write removes is held. It needs release.VersionSettledKeys.
	HoldEpoch object.Epoch
	// Restated, unless nil, is checked against what the drain has just replaced. It counts from release.VersionSettledKeys.
	Restated *RestatedState
	// WindowEpoch is the epoch that was active ReplacedStateWindow before Time. It is zero unless IsACLDocument is set.
	WindowEpoch object.Epoch
	Lock        *LockRequest // Nil unless the bucket has object lock.
	// Imported holds the versions of an OperationImport, oldest first, each with its Content.Flags and Headers.ModifiedAt.
	Imported []object.Record
	// HasUndrainedEpoch says that the other cluster may still ship changes of an earlier epoch. It counts from release.VersionRecoveryRules.
	HasUndrainedEpoch bool
	// IsImportOpen says that the bucket is versioned and has an open import. It is false before release.VersionRecoveryRules.
	IsImportOpen bool

	leaderClock object.ClockReading `msg:"-"` // See SetLeaderClock.
}

func (w *Write) hasKeyUnits() bool { return w.ClusterVersion >= release.VersionKeyUnits }

func (w *Write) isSelfCopy() bool {
	return w.Operation == OperationPut && w.Record.Content.Source != nil
}

// RequestID makes a Write take effect at most once: a repeated request returns
// the result of the first.
type RequestID struct {
	Node     topology.NodeID
	Session  uint64 // Random; chosen when the gateway starts.
	Sequence uint64 // Unique within the session and the shard.
	// OldestPending is the lowest Sequence that the gateway may still send to
	// this shard. The shard discards lower ones and refuses them.
	OldestPending uint64
}

// Condition is evaluated when the write commits.
type Condition struct {
	IfAbsent  bool   // If-None-Match: *
	IfPresent bool   // If-Match: *
	IfETag    string // If-Match, without quotation marks.
	// IfLatestVersion, unless zero, must equal Record.GetLatestVersion. Only the first
	// storage format uses it, because it misses a change that drains in.
	IfLatestVersion object.Version
	// IfVersions, unless nil, must equal Record.GetVersions. It ties a write to the
	// record that the gateway read to authorize it.
	IfVersions *object.Versions
	// With VersioningExact, IfNoncurrent requires a higher version of the object, and
	// IfOnlyVersion that it has no other. They fail with StatusRecordChanged.
	IfNoncurrent, IfOnlyVersion bool
	// IfNewer, unless nil, narrows IfNoncurrent. It needs release.VersionKeyUnits.
	IfNewer *NewerVersions
	// IfNotPurgedAfter, unless nil, fails with StatusNoSuchKey if a purge with a higher version
	// covers the key. It is the origin of content that is written back. It needs release.VersionSettledKeys.
	IfNotPurgedAfter *object.Version
}

// WriteStatus says whether a Write took effect, and if not, why.
type WriteStatus uint8

// Every status but StatusApplied means that the write had no effect.
const (
	StatusApplied            WriteStatus = iota
	StatusEpochSealed                    // The shard has logged a later epoch.
	StatusBucketFenced                   // Refresh the configuration; retry as a new request.
	StatusNoSuchKey                      // An edit, IfPresent or IfETag found no object.
	StatusPreconditionFailed             // IfAbsent or IfETag does not hold.
	StatusRecordChanged                  // IfVersions does not hold.
	StatusNoSuchUpload
	StatusInvalidPart        // A part of the completion has been replaced or is absent.
	StatusMissingChunks      // A blob is incomplete, or was dropped as abandoned.
	StatusExpired            // Sequence is below OldestPending; nobody awaits this result.
	StatusKeyUnsettled       // The write must wait until IsKeyUnsettled is false.
	StatusStateReplaced      // The drain has just replaced what Restated describes.
	StatusLocked             // A retention or a legal hold forbids the write.
	StatusCustomerKeyMissing // An edit of the headers found an object.Envelope that the gateway has not seen.
	StatusChangesMissing     // A removal would uncover a version that an unmerged change may have outdated.
	StatusTooManyKeyEdits    // The write must wait until its key has fewer than MaxKeyEditCount key edits.
)

// WriteResult is the result of a Write.
type WriteResult struct {
	Status  WriteStatus
	Version object.Version // Of an applied put, delete or edit.
	ETag    string         // Of the object whose headers an edit replaced.
	// DateOffset is Last-Modified minus Write.Time, if the write replaced the headers.
	DateOffset int64
	Versions   *object.Versions // Of the record after an edit.
	// Target is the version that the write added, removed or edited, or else the one that it
	// found. It is nil under VersioningOff.
	Target *object.VersionInfo
}
