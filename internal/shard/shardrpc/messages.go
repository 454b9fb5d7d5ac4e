package shardrpc

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace topology.ShardID with:uint32
//msgp:replace topology.NodeID with:uint32
//msgp:replace object.BucketID with:uint64
//msgp:replace object.Epoch with:uint32
//msgp:replace object.UserID with:string
//msgp:replace transport.Method with:uint16
//msgp:replace PullResult with:uint8
//msgp:replace VersionScope with:uint8
//msgp:vartuple shippingWait
//msgp:vartuple writeDependency objectRequest ObjectReply ChunkRequest chunkReply UploadRequest UploadReply
//msgp:vartuple ListQuery ListPosition ListEntry shardReference listRequest listReply nodePage redirect

// writeDependency precedes a write whose result depends on the state of Key.
type writeDependency struct {
	Key           object.Key
	Method        transport.Method // Of the write.
	IsOnExistence bool             // Only a missing object can make the write fail.
}

type objectRequest struct {
	Key           object.Key
	MaxBodySize   int64        // A larger inline body is left out of the reply. Zero also leaves out the address of a packed one.
	RetainedEpoch object.Epoch // Unless zero, it selects a retained copy, with its whole body.
	SelectsPurge  bool         // Asks only for the latest purge of Key, as a tombstone.
	// HeldContent, unless zero, narrows RetainedEpoch to the copy with this content version, which may be a held one.
	HeldContent object.Version
}

// ObjectReply is the result of Router.ReadObject.
type ObjectReply struct {
	Revision uint64         // The highest catalog revision that the shard has seen.
	Record   *object.Record // May be a tombstone; nil if the key has no record.
	Packed   *pack.Address  // Replaces Body if that is packed.
	Pull     PullResult
	Pending  *object.Record // The result of shard.Shard.FindPending.
	Unpulled *object.Record // The record before the pull, if the read waited for one.
	// SettledEpoch is the result of the SettlementLookup before Record was read. It is zero from a release before release.VersionSettledKeys.
	SettledEpoch object.Epoch
	// AccessLimits restrict Record while a later version lacks its body.
	AccessLimits []object.AccessLimit
	// ShippedIncarnation is the result of shard.Shard.FindShippedIncarnation for a Record with content.
	ShippedIncarnation uint64
	Body               []byte `msg:"-"` // The inline body, which follows the message.
	// Payload holds Body. The receiver may pass it to transport.ReleasePayload.
	Payload []byte `msg:"-"`
}

// shippingWait is the request and the reply of methodAwaitShipping.
type shippingWait struct {
	Keys []object.Key // Only in the request.
	// Version and DirtyTail are those of an observation. They are zero in the first request, and are then repeated from the last reply.
	Version   object.Version
	DirtyTail uint64
	// Only the reply has these.
	HasEnded        bool
	PeerIncarnation uint64
}

// ChunkRequest names a range of a chunk for Router.LocateChunk.
type ChunkRequest struct {
	Anchor         object.BlobID // The first blob of the content being read.
	Blob           object.BlobID
	Index          uint32
	Offset, Length uint32
}

// selectRange narrows the bytes or the address of a whole chunk to the requested range.
func (r *ChunkRequest) selectRange(chunk []byte, packed *pack.Address, err error) ([]byte, *pack.Address, error) {
	size, end := uint64(len(chunk)), uint64(r.Offset)+uint64(r.Length)
	if packed != nil {
		size = uint64(packed.Length)
	}
	switch {
	case err != nil:
		return nil, nil, err
	case end > size:
		return nil, nil, fmt.Errorf("chunk %d of blob %x has %d bytes, expected at least %d", r.Index, r.Blob, size, end)
	case packed != nil:
		packed.Offset, packed.Length = r.Offset, r.Length
		return nil, packed, nil
	}
	return chunk[r.Offset:end], nil, nil
}

// chunkReply is followed by the requested bytes, unless Packed is set.
type chunkReply struct {
	Packed *pack.Address
	CRC    uint32 // Of those bytes.
}

// UploadRequest selects a multipart upload and a range of its parts.
type UploadRequest struct {
	Key       object.Key
	ID        object.UploadID
	AfterPart uint16
	PartLimit int
	IsListing bool // A client will see the reply, so a forwarded read waits until it has shipped.
}

// UploadReply is the result of Router.ReadUpload.
type UploadReply struct {
	Revision uint64
	Upload   *shard.Upload // Nil if the upload does not exist.
	Parts    []shard.UploadedPart
}

// ListQuery selects the objects or the multipart uploads of a bucket.
type ListQuery struct {
	Bucket    object.BucketID
	IsUploads bool
	Versions  VersionScope
	Prefix    string
	Delimiter string
	// After excludes every entry up to it, and the common prefix that contains it.
	After ListPosition
	Limit int
	// From is where an earlier round stopped reading deleted records. No lower name is read.
	From string
}

// matchesPrefix reports whether a change to key can affect the listing.
func (q *ListQuery) matchesPrefix(key object.Key) bool {
	isPrefix, key := key.GetNamespace() == object.NamespacePrefixes, key.GetObjectKey()
	return key.Bucket == q.Bucket && (strings.HasPrefix(key.Name, q.Prefix) || (isPrefix && strings.HasPrefix(q.Prefix, key.Name)))
}

// ListPosition orders the entries of a listing.
type ListPosition struct {
	Name    string
	Upload  *object.UploadID    // Nil sorts after every upload of Name.
	Version *object.VersionInfo // Nil sorts after every version of Name.
}

// Compare orders positions by name, then by upload ID or from the highest version down.
func (p ListPosition) Compare(other ListPosition) int {
	switch {
	case p.Name != other.Name:
		return strings.Compare(p.Name, other.Name)
	case p.Upload != nil && other.Upload != nil:
		return bytes.Compare(p.Upload[:], other.Upload[:])
	case p.Version != nil && other.Version != nil:
		return other.Version.GetPosition().Compare(p.Version.GetPosition())
	}
	return cmp.Compare(other.countIDs(), p.countIDs())
}

func (p ListPosition) countIDs() int {
	if p.Upload == nil && p.Version == nil {
		return 0
	}
	return 1
}

// ListEntry is an object, an upload or a common prefix.
type ListEntry struct {
	Position ListPosition
	IsPrefix bool
	IsLatest bool // Set only for AllVersions.
	Size     int64
	ETag     string
	Time     int64 // Last-Modified of an object or the start of an upload, in Unix milliseconds.
	Owner    object.UserID
	// IsDeleted marks the deleted record at which a node stopped, to bound the work of one
	// request. It ends that node's reply, and is never part of a Page.
	IsDeleted bool
}

// shardReference names the shard of a request.
type shardReference struct {
	ID topology.ShardID
	// Incarnation is that of the latest restore that the sender knows, or zero. It keeps
	// the request from a leader that a partition has hidden the restore from.
	Incarnation uint32
}

// listRequest asks one node, for each query, for a merged page of the shards that it leads.
type listRequest struct {
	Shards  []shardReference
	Queries []ListQuery
}

type listReply struct {
	Revision  uint64
	Pages     []nodePage // One per query, or none if every shard is in Redirects.
	Redirects []redirect // The shards that Pages do not cover.
}

type nodePage struct {
	Entries []ListEntry
	HasMore bool
}

type redirect struct {
	Shard  topology.ShardID
	Leader topology.NodeID
}

// importStateRequest holds the arguments of Shard.ReadImportState.
//
//msgp:vartuple importStateRequest
type importStateRequest struct {
	Key           object.Key
	ListsVersions bool
}
