package gateway

import (
	"io"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// S3's limits on bodies and multipart uploads.
const (
	MaxBodySize  = 5 << 30
	MinPartSize  = 5 << 20
	MaxPartCount = 10000
)

// UnknownSize is the Body.Size of a body that ends at io.EOF.
const UnknownSize = -1

// Body is the payload of PutObject or UploadPart. An error from Reader or
// Finish is returned unchanged, and the write stores nothing.
type Body struct {
	Size   int64
	Reader BodyReader
	// IsEncrypted says that the bytes are the ciphertext of content with an object.Envelope, which may exceed MaxBodySize.
	IsEncrypted bool
	// HasUndrainedSource marks a copy of an object that was read while an epoch was undrained.
	// The completion of an upload with such a part reports Lease.Undrained.
	HasUndrainedSource bool
	// DatedSource is set in a part that was copied under a condition on the date alone.
	DatedSource DatedSource
	// SelfCopyRange is set in a part that was copied from the upload's own key.
	SelfCopyRange *SelfCopyRange
	Restated      *RestatedState // Set together with SelfCopyRange.
}

// DatedSource identifies the source of a part. A completion refuses parts that name one source and have different contents.
type DatedSource = shard.DatedSource

// BodyReader reads a payload and computes its digests.
type BodyReader interface {
	io.Reader
	// Finish is called once, after the last byte and before the write is
	// committed. It verifies the client's digests and any trailer.
	Finish() (Digests, error)
}

// Digests holds the digests of a Body.
type Digests struct {
	MD5      [16]byte
	Checksum object.Checksum
}

// Metadata holds the values that a new object starts with.
type Metadata struct {
	Owner   object.UserID
	Headers []object.Pair
	Tags    []object.Pair
	Grants  []object.Grant
	// AlternativeTags is object.Tags.Alternatives of the record from which Tags were copied.
	AlternativeTags [][]object.Pair
	Lock            *object.Lock     // It must be nil unless the bucket accepts locks.
	Envelope        *object.Envelope // Set if the body, or each part, is encrypted with a customer's key.
}

// Condition is evaluated when a write is applied. The zero Condition always holds.
type Condition struct {
	// IfMatch is an ETag without quotation marks, or "*". It fails with
	// ErrNoSuchKey if there is no object, and otherwise with ErrPreconditionFailed.
	IfMatch string
	// IfAbsent is If-None-Match: *. It fails with ErrPreconditionFailed.
	IfAbsent bool
	// Observed is a record that the caller read and based a decision on, such
	// as an authorization. The write fails with ErrRecordChanged unless the
	// object is unchanged.
	Observed *object.Record
	Restated *RestatedState // Set if the write may repeat what its client has read of the key.

	ifNotPurgedAfter *object.Version    // As in shard.Condition. It fails with ErrNoSuchKey.
	ifSettled        *restorationTarget // It fails with ErrKeyUnsettled.
}

// Edit replaces the metadata registers named in Registers.
type Edit struct {
	Registers object.Registers // Must not contain object.ContentRegister.
	Headers   []object.Pair
	Tags      []object.Pair
	Grants    []object.Grant
	// IsBound makes the edit apply only to the content that the object has when it
	// commits, and not to newer content that drains in.
	IsBound bool
	// HasDateCondition says that the condition may fail for another version with the same ETag.
	HasDateCondition bool
	VersionID        object.VersionID
	// Authority names the registers of Condition.Observed without which the user could not have set Grants.
	Authority object.Registers
	// Restricted names those of Registers that the user may not write in every object. They reach no content that drains in.
	Restricted object.Registers
	// IsACLDocument says that Grants are from a document, as GetObjectAcl returns it, and not from headers.
	IsACLDocument bool
	// UnsettledError, unless nil, refuses the edit while its key is unsettled. It wraps ErrKeyUnsettled.
	UnsettledError error
}

// Lease describes the lease under which a write was decided.
type Lease struct {
	Epoch     object.Epoch
	Undrained bool // An older epoch was undrained when the write was sent.
}

// WriteResult describes an acknowledged write.
type WriteResult struct {
	// Lease is also set together with an error that a shard decided, such as
	// ErrNoSuchKey or ErrPreconditionFailed.
	Lease      Lease
	Version    object.Version
	ETag       string              // Without quotation marks; set if the write replaced the headers.
	Checksum   object.Checksum     // Set by PutObject and CompleteUpload.
	Record     *object.Record      // What PutObject or CompleteUpload stored. Its versions and dates may be zero.
	ModifiedAt int64               // Unix milliseconds; set if the write replaced the headers.
	Versions   object.Versions     // Of the record after an edit.
	Target     *object.VersionInfo // The version that a put, delete or edit affected; nil in an unversioned bucket.
	UploadID   object.UploadID     // Set by CreateUpload.
	Part       *UploadedPart       // Set by UploadPart.
}

// Deletion names one object of DeleteObjects.
type Deletion struct {
	Name      string
	VersionID object.VersionID
	Owner     object.UserID // Of the delete marker, if it adds one.
	Condition Condition
	// BypassesGovernance permits the removal of a version whose only lock is a governance retention.
	BypassesGovernance bool
}

// DeletionResult is the outcome of one Deletion.
type DeletionResult struct {
	WriteResult
	Err error
}

// Upload describes a multipart upload in progress.
type Upload struct {
	ID          object.UploadID
	Name        string
	InitiatedAt int64 // Unix milliseconds.
	Metadata    Metadata
	Checksum    object.Checksum // Algorithm and Composite only.
}

// UploadedPart describes one part of an Upload.
type UploadedPart struct {
	Number     uint16
	Size       int64
	MD5        [16]byte
	Checksum   []byte // Raw digest, if the part has one.
	ModifiedAt int64  // Unix milliseconds.
}

// PartPage is the result of ListParts.
type PartPage struct {
	Upload      Upload
	Parts       []UploadedPart
	IsTruncated bool
}

// PartReference names one part in a Completion.
type PartReference struct {
	Number uint16
	MD5    [16]byte
}

// Completion holds the arguments of CompleteUpload.
type Completion struct {
	Parts     []PartReference
	Condition Condition
	// AuthorizeUpload, unless nil, runs before any part is compared. Its error is returned unchanged.
	AuthorizeUpload func(upload *Upload) error
	// CheckRepetition, unless nil, must accept the content and the parts that the upload has already produced.
	CheckRepetition func(content *object.Content, parts []UploadedPart) error
	// ComputeChecksum receives the stored parts that Parts selects, in order,
	// and returns the object's checksum. Its error is returned unchanged.
	ComputeChecksum func(upload *Upload, parts []UploadedPart) (object.Checksum, error)
	// RunSelfCopy replaces the publication of an upload whose parts are the whole current content of an unsettled key.
	// Its results are returned unchanged. It may be nil if no part has a SelfCopyRange.
	RunSelfCopy func(*MultipartSelfCopy) (WriteResult, error)
}

// ListQuery selects one page of objects or uploads.
type ListQuery struct {
	Prefix    string
	Delimiter string
	// StartAfter excludes every key up to and including it, and also the
	// common prefix that contains it.
	StartAfter string
	// StartAfterUpload makes ListUploads resume within the key StartAfter.
	StartAfterUpload *object.UploadID
	// StartAfterVersion does the same for ListVersions.
	StartAfterVersion *object.VersionInfo
	// Limit bounds entries and common prefixes together; at most 1000.
	Limit int
}

// ListedObject is one entry of an ObjectPage.
type ListedObject struct {
	Name       string
	Size       int64
	ETag       string // Without quotation marks.
	ModifiedAt int64  // Unix milliseconds.
	Owner      object.UserID
	// Only ListVersions sets these.
	Version  *object.VersionInfo
	IsLatest bool
}

// ObjectPage is the result of ListObjects and ListVersions.
type ObjectPage struct {
	Objects        []ListedObject
	CommonPrefixes []string
	IsTruncated    bool
	LastName       string              // The StartAfter of the next page.
	LastVersion    *object.VersionInfo // The StartAfterVersion of the next page.
}

// ListedUpload is one entry of an UploadPage.
type ListedUpload struct {
	Name        string
	ID          object.UploadID
	InitiatedAt int64 // Unix milliseconds.
	Owner       object.UserID
}

// UploadPage is the result of ListUploads.
type UploadPage struct {
	Uploads        []ListedUpload
	CommonPrefixes []string
	IsTruncated    bool
	LastName       string           // The StartAfter of the next page.
	LastUpload     *object.UploadID // The StartAfterUpload of the next page.
}
