package object

import (
	"encoding/hex"
	"strconv"
)

//msgp:ignore Record Tags
//msgp:vartuple Key Fields Content Part Checksum Headers Pair

// BucketID identifies one incarnation of a bucket. IDs are never reused, so a
// re-created bucket cannot show its predecessor's objects.
type BucketID uint64

// UserID is the canonical ID of a user.
type UserID string

// UploadID identifies a multipart upload.
type UploadID [16]byte

// Key identifies an object.
type Key struct {
	Bucket BucketID
	Name   string
}

// Record is the replicated state of one object: four registers, each with the
// version of the write that set it. They hold what a read returns.
//
// Invariant: no metadata register is older than Content, because every write
// of Content sets all four.
type Record struct {
	Content Content
	Headers Headers
	Tags    Tags
	ACL     ACL
	// Unbound is nil unless a metadata register holds a bound edit, which applies
	// only to this Content. For each such register it has the highest unbound
	// write, to which newer content reverts it. Its other registers are zero.
	Unbound *Fields
	// ExplicitDate is nil if the date is Headers.ModifiedAt, issued with the headers. See GetDate.
	// It is immutable once a Record points to it.
	ExplicitDate *Date
	// Underived is nil unless the metadata shows key edits whose target is not yet final. A merge ignores those edits.
	Underived *Underived
}

// Fields holds the metadata registers. It is immutable once a Record points to it.
type Fields struct {
	Headers Headers
	Tags    Tags
	ACL     ACL
}

// Content describes a body, or is a tombstone if Deleted is set.
type Content struct {
	Version  Version
	Deleted  bool
	Size     int64
	MD5      [16]byte // Of the body; for a multipart upload, of the parts' MD5s.
	Checksum Checksum
	Owner    UserID
	// Parts lists the blobs that hold the body. If it is empty, the body is
	// inline: at most ChunkSize bytes, stored with the record.
	Parts     []Part
	InlineCRC uint32    // ComputeCRC of an inline body.
	Upload    *UploadID // The multipart upload that produced the body, if any.
	Flags     ContentFlags
	// Source is set in a self-copy of a version that may be stale. It is the origin of that
	// version, and is immutable once a Content points to it. See GetOrigin.
	Source *Version
	// Lock is nil unless the version has had a retention or a legal hold. Record encodes it, and omits it if it is nil.
	Lock *Lock `json:",omitempty" msg:"-"`
	// Envelope is nil unless the body is encrypted with a customer's key. The sizes, MD5 and CRC then describe the ciphertext,
	// and the checksums' digests are sealed. It is immutable once a Content points to it. Record encodes it like Lock.
	Envelope *Envelope `json:",omitempty" msg:"-"`
}

// Part is one contiguous piece of a body that is not inline.
type Part struct {
	Blob     BlobID
	Size     int64
	Number   uint16 // The S3 part number; 0 outside a multipart upload.
	Checksum []byte // Raw digest under Content.Checksum.Algorithm, if any.
}

// Checksum is the x-amz-checksum-* value of a body.
type Checksum struct {
	Algorithm string // S3's name, such as "CRC32"; empty if there is none.
	Composite bool   // Digest is computed over the parts' digests.
	Digest    []byte
}

// Headers holds the stored HTTP headers, with lower-case names.
type Headers struct {
	Version Version
	// ModifiedAt is the shard leader's wall clock in Unix milliseconds, or zero if another
	// clock timed the write. It orders nothing. Clients see Record.GetLastModified.
	ModifiedAt int64
	Values     []Pair
}

// Tags holds the tag set. An empty set has a version too.
type Tags struct {
	Version Version
	Values  []Pair
	// BaseVersion is zero unless the edit may not be valid for another copy of this version: a grantee's, or one with
	// a date condition. It is then the version of the last write that was not a grantee's, which may be Version itself.
	BaseVersion Version
	// Alternatives holds other tag sets that a single store might have given this version, if a merge could not decide whether a write
	// of tags applies to it. Reads show Values, but a policy or a lifecycle rule must accept each set. The slices are immutable.
	Alternatives [][]Pair
	// ChangedNames holds the sorted names of the tags that edits have changed since the version was last current. It is immutable.
	// The empty name stands for all names.
	ChangedNames []string
}

// Pair is one header or tag.
type Pair struct {
	Name, Value string
}

// NewTombstone returns the record that a delete at version writes.
func NewTombstone(version Version) Record {
	record := Record{Content: Content{Deleted: true}}
	record.SetVersions(AllRegisters, version)
	return record
}

// IsVisible reports whether the record describes an object that reads return.
func (r *Record) IsVisible() bool { return !r.Content.Deleted && r.Content.Version != Version{} }

// IsInline reports whether the body is stored with the record.
func (c *Content) IsInline() bool { return len(c.Parts) == 0 }

// GetETag returns the entity tag without quotation marks.
func (c *Content) GetETag() string {
	if c.Upload == nil {
		return FormatETag(c.MD5, 0)
	}
	return FormatETag(c.MD5, len(c.Parts))
}

// FormatETag returns an entity tag without quotation marks. partCount is zero unless the content is a multipart upload.
func FormatETag(md5 [16]byte, partCount int) string {
	digest := hex.EncodeToString(md5[:])
	if partCount == 0 {
		return digest
	}
	return digest + "-" + strconv.Itoa(partCount)
}
