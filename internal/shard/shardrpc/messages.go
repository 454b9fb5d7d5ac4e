package shardrpc

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard/listing"
	"github.com/epochstore/epochstore/internal/shard/routing"
)

//go:generate go tool msgp -file messages.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace object.Epoch with:uint32
//msgp:replace transport.Method with:uint16
//msgp:replace PullResult with:uint8
//msgp:vartuple writeDependency objectRequest ObjectReply ChunkRequest chunkReply UploadRequest UploadReply
//msgp:vartuple listRequest listReply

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
}

// ObjectReply is the result of Client.ReadObject.
type ObjectReply struct {
	Revision uint64         // The highest catalog revision that the shard has seen.
	Record   *object.Record // May be a tombstone; nil if the key has no record.
	Packed   *pack.Address  // Replaces Body if that is packed.
	Pull     PullResult
	Pending  *object.Record // The result of shard.Shard.FindPending.
	Body     []byte         `msg:"-"` // The inline body, which follows the message.
	// Payload holds Body. The receiver may pass it to transport.ReleasePayload.
	Payload []byte `msg:"-"`
}

// ChunkRequest names a range of a chunk for Client.LocateChunk.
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
}

// UploadReply is the result of Client.ReadUpload.
type UploadReply struct {
	Revision uint64
	Upload   *object.Upload // Nil if the upload does not exist.
	Parts    []object.UploadedPart
}

// listRequest asks one node, for each query, for a merged page of the shards that it leads.
type listRequest struct {
	Shards  []routing.Reference
	Queries []listing.Query
}

type listReply struct {
	Revision  uint64
	Pages     []listing.NodePage // One per query, or none if every shard is in Redirects.
	Redirects []routing.Redirect // The shards that Pages do not cover.
}
