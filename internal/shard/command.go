package shard

import (
	"reflect"
	"slices"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/object"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace topology.NodeID with:uint32
//msgp:replace object.Epoch with:uint32
//msgp:replace object.Registers with:uint8
//msgp:replace object.BucketID with:uint64
//msgp:replace object.UserID with:string
//msgp:limit arrays:1048576
//msgp:ignore commandKind commandDecoder regex:^test
//msgp:vartuple StageChunk FenceBucket AdvanceEpoch

// Command is one entry of a shard's log. Its encoding is a kind byte, the
// fields in MessagePack, then any bodies as raw bytes.
type Command interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
	// apply runs the command and returns its result. An error is a storage failure.
	apply(*transaction) (any, error)
}

// commandKind values are part of the storage format.
type commandKind uint8

// commandTypes holds the type of each commandKind.
var commandTypes = [...]reflect.Type{
	1:  reflect.TypeFor[Write](),
	2:  reflect.TypeFor[StageChunk](),
	3:  reflect.TypeFor[FenceBucket](),
	4:  reflect.TypeFor[AdvanceEpoch](),
	5:  reflect.TypeFor[Merge](),
	6:  reflect.TypeFor[Acknowledge](),
	7:  reflect.TypeFor[SettleDeferred](),
	8:  reflect.TypeFor[CollectTombstones](),
	9:  reflect.TypeFor[DropBlobs](),
	10: reflect.TypeFor[ExpireUpload](),
	11: reflect.TypeFor[MarkForCopy](),
	12: reflect.TypeFor[SweepPrefixes](),
	13: reflect.TypeFor[RemoveParts](),
	14: reflect.TypeFor[ConvertUpload](),
	15: reflect.TypeFor[StartRetention](),
	16: reflect.TypeFor[ExpireRetention](),
	17: reflect.TypeFor[ApplyCollectedDeletes](),
	18: reflect.TypeFor[FinishRestore](),
	19: reflect.TypeFor[ReservePacks](),
	20: reflect.TypeFor[CommitPack](),
	21: reflect.TypeFor[ReplaceLayout](),
	22: reflect.TypeFor[ReleasePacks](),
	23: reflect.TypeFor[RemovePacks](),
	24: reflect.TypeFor[StagePackedChunks](),
	25: reflect.TypeFor[RelocateBodies](),
	26: reflect.TypeFor[MarkDamaged](),
	27: reflect.TypeFor[CountUsage](),
	28: reflect.TypeFor[UpdateManifests](),
	29: reflect.TypeFor[FinishErasure](),
	30: reflect.TypeFor[ExpireObjects](),
	31: reflect.TypeFor[DeleteRetained](),
	32: reflect.TypeFor[ErasePurgedKeys](),
	33: reflect.TypeFor[SummarizeVersions](),
	34: reflect.TypeFor[CommitUncheckedPack](),
	35: reflect.TypeFor[MarkPackChecked](),
}

// getKind returns zero, which ValidateCommand refuses, for a type that commandTypes lacks.
func getKind(command Command) commandKind {
	return commandKind(max(0, slices.Index(commandTypes[:], reflect.TypeOf(command).Elem())))
}

// EncodeCommand returns the encoding of command followed by bodies. A caller
// that sends a body as a separate part of the same message passes none.
func EncodeCommand(command Command, bodies ...[]byte) []byte {
	size := 1 + command.Msgsize()
	for _, body := range bodies {
		size += len(body)
	}
	data := codec.Append(append(make([]byte, 0, size), byte(getKind(command))), command)
	for _, body := range bodies {
		data = append(data, body...)
	}
	return data
}

// StageChunk stores the bytes that follow the command as one chunk of a blob.
// It is idempotent and has no result.
type StageChunk struct {
	Blob object.BlobID
	// Anchor is the first blob of the body that is being staged: Blob itself,
	// except when several are staged together. Blobs with one anchor expire together.
	Anchor object.BlobID
	Index  uint32
	CRC    uint32
}

// FenceBucket makes the shard reject writes to Bucket from gateways whose
// catalog revision is at most Revision. Offers still merge. It has no result.
type FenceBucket struct {
	Bucket   object.BucketID
	Revision uint64
}

// AdvanceEpoch seals every epoch below Epoch. It has no result.
type AdvanceEpoch struct {
	Epoch object.Epoch
}
