package shard

import (
	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false -unexported
//msgp:replace topology.NodeID with:uint32
//msgp:replace release.ClusterVersion with:uint32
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
	getKind() commandKind
	// apply runs the command and returns its result. An error is a storage failure.
	apply(*transaction) (any, error)
}

// commandKind values are part of the storage format.
type commandKind uint8

const (
	kindWrite commandKind = iota + 1
	kindStageChunk
	kindFenceBucket
	kindAdvanceEpoch
	kindMerge
	kindAcknowledge
	kindSettleDeferred
	kindCollectTombstones
	kindDropBlobs
	kindExpireUpload
	kindMarkForCopy
	kindSweepPrefixes
	kindRemoveParts
	kindConvertUpload
	kindStartRetention
	kindExpireRetention
	kindApplyCollectedDeletes
	kindFinishRestore
	kindReservePacks
	kindCommitPack
	kindReplaceLayout
	kindReleasePacks
	kindRemovePacks
	kindStagePackedChunks
	kindRelocateBodies
	kindMarkDamaged
	kindCountUsage
	kindUpdateManifests
	kindFinishErasure
	kindExpireObjects
	kindDeleteRetained
	kindMergePurgeHistory
	kindAdoptUpload
	kindEraseDrainedKeys
	kindScanBoundEdits

	kindReleaseHeld commandKind = 37

	kindCommitUncheckedPack commandKind = 45
	kindMarkPackChecked     commandKind = 46

	kindAcknowledgeEarly  commandKind = 50
	kindSummarizeVersions commandKind = 57
	kindDigestRecords     commandKind = 58
	kindSetFeed           commandKind = 66
	kindAdvanceFeeds      commandKind = 67
	kindTrimFeed          commandKind = 68
	kindEraseFeedEntries  commandKind = 69
	kindRecordDelivery    commandKind = 70
	kindRequeueTombstones commandKind = 85

	kindIndexLifetimes   commandKind = 95
	kindSettleKeySlice   commandKind = 96
	kindRecordDeliveries commandKind = 120

	kindReleaseFeedEntries commandKind = 115

	kindMergeDateBound commandKind = 150
)

func (*Write) getKind() commandKind                 { return kindWrite }
func (*StageChunk) getKind() commandKind            { return kindStageChunk }
func (*SetFeed) getKind() commandKind               { return kindSetFeed }
func (*AdvanceFeeds) getKind() commandKind          { return kindAdvanceFeeds }
func (*TrimFeed) getKind() commandKind              { return kindTrimFeed }
func (*EraseFeedEntries) getKind() commandKind      { return kindEraseFeedEntries }
func (*ReleaseFeedEntries) getKind() commandKind    { return kindReleaseFeedEntries }
func (*RecordDelivery) getKind() commandKind        { return kindRecordDelivery }
func (*RecordDeliveries) getKind() commandKind      { return kindRecordDeliveries }
func (*RequeueTombstones) getKind() commandKind     { return kindRequeueTombstones }
func (*FenceBucket) getKind() commandKind           { return kindFenceBucket }
func (*AdvanceEpoch) getKind() commandKind          { return kindAdvanceEpoch }
func (*Merge) getKind() commandKind                 { return kindMerge }
func (*Acknowledge) getKind() commandKind           { return kindAcknowledge }
func (*AcknowledgeEarly) getKind() commandKind      { return kindAcknowledgeEarly }
func (*SettleDeferred) getKind() commandKind        { return kindSettleDeferred }
func (*CollectTombstones) getKind() commandKind     { return kindCollectTombstones }
func (*DropBlobs) getKind() commandKind             { return kindDropBlobs }
func (*ExpireUpload) getKind() commandKind          { return kindExpireUpload }
func (*MarkForCopy) getKind() commandKind           { return kindMarkForCopy }
func (*SweepPrefixes) getKind() commandKind         { return kindSweepPrefixes }
func (*RemoveParts) getKind() commandKind           { return kindRemoveParts }
func (*ConvertUpload) getKind() commandKind         { return kindConvertUpload }
func (*StartRetention) getKind() commandKind        { return kindStartRetention }
func (*ExpireRetention) getKind() commandKind       { return kindExpireRetention }
func (*ApplyCollectedDeletes) getKind() commandKind { return kindApplyCollectedDeletes }
func (*FinishRestore) getKind() commandKind         { return kindFinishRestore }
func (*ReservePacks) getKind() commandKind          { return kindReservePacks }
func (*CommitPack) getKind() commandKind            { return kindCommitPack }
func (*ReplaceLayout) getKind() commandKind         { return kindReplaceLayout }
func (*ReleasePacks) getKind() commandKind          { return kindReleasePacks }
func (*MarkDamaged) getKind() commandKind           { return kindMarkDamaged }
func (*RemovePacks) getKind() commandKind           { return kindRemovePacks }
func (*StagePackedChunks) getKind() commandKind     { return kindStagePackedChunks }
func (*RelocateBodies) getKind() commandKind        { return kindRelocateBodies }
func (*CountUsage) getKind() commandKind            { return kindCountUsage }
func (*UpdateManifests) getKind() commandKind       { return kindUpdateManifests }
func (*FinishErasure) getKind() commandKind         { return kindFinishErasure }
func (*ExpireObjects) getKind() commandKind         { return kindExpireObjects }
func (*DeleteRetained) getKind() commandKind        { return kindDeleteRetained }
func (*MergePurgeHistory) getKind() commandKind     { return kindMergePurgeHistory }
func (*MergeDateBound) getKind() commandKind        { return kindMergeDateBound }
func (*AdoptUpload) getKind() commandKind           { return kindAdoptUpload }
func (*EraseDrainedKeys) getKind() commandKind      { return kindEraseDrainedKeys }
func (*IndexLifetimes) getKind() commandKind        { return kindIndexLifetimes }
func (*SettleKeySlice) getKind() commandKind        { return kindSettleKeySlice }
func (*DigestRecords) getKind() commandKind         { return kindDigestRecords }
func (*SummarizeVersions) getKind() commandKind     { return kindSummarizeVersions }
func (*ScanBoundEdits) getKind() commandKind        { return kindScanBoundEdits }
func (*CommitUncheckedPack) getKind() commandKind   { return kindCommitUncheckedPack }
func (*MarkPackChecked) getKind() commandKind       { return kindMarkPackChecked }
func (*ReleaseHeld) getKind() commandKind           { return kindReleaseHeld }

var commandConstructors = [...]func() Command{
	kindWrite:                 func() Command { return new(Write) },
	kindStageChunk:            func() Command { return new(StageChunk) },
	kindSetFeed:               func() Command { return new(SetFeed) },
	kindAdvanceFeeds:          func() Command { return new(AdvanceFeeds) },
	kindTrimFeed:              func() Command { return new(TrimFeed) },
	kindEraseFeedEntries:      func() Command { return new(EraseFeedEntries) },
	kindRecordDeliveries:      func() Command { return new(RecordDeliveries) },
	kindReleaseFeedEntries:    func() Command { return new(ReleaseFeedEntries) },
	kindRecordDelivery:        func() Command { return new(RecordDelivery) },
	kindRequeueTombstones:     func() Command { return new(RequeueTombstones) },
	kindFenceBucket:           func() Command { return new(FenceBucket) },
	kindAdvanceEpoch:          func() Command { return new(AdvanceEpoch) },
	kindMerge:                 func() Command { return new(Merge) },
	kindAcknowledge:           func() Command { return new(Acknowledge) },
	kindAcknowledgeEarly:      func() Command { return new(AcknowledgeEarly) },
	kindSettleDeferred:        func() Command { return new(SettleDeferred) },
	kindCollectTombstones:     func() Command { return new(CollectTombstones) },
	kindDropBlobs:             func() Command { return new(DropBlobs) },
	kindExpireUpload:          func() Command { return new(ExpireUpload) },
	kindMarkForCopy:           func() Command { return new(MarkForCopy) },
	kindSweepPrefixes:         func() Command { return new(SweepPrefixes) },
	kindRemoveParts:           func() Command { return new(RemoveParts) },
	kindConvertUpload:         func() Command { return new(ConvertUpload) },
	kindStartRetention:        func() Command { return new(StartRetention) },
	kindExpireRetention:       func() Command { return new(ExpireRetention) },
	kindApplyCollectedDeletes: func() Command { return new(ApplyCollectedDeletes) },
	kindFinishRestore:         func() Command { return new(FinishRestore) },
	kindReservePacks:          func() Command { return new(ReservePacks) },
	kindCommitPack:            func() Command { return new(CommitPack) },
	kindReplaceLayout:         func() Command { return new(ReplaceLayout) },
	kindReleasePacks:          func() Command { return new(ReleasePacks) },
	kindMarkDamaged:           func() Command { return new(MarkDamaged) },
	kindRemovePacks:           func() Command { return new(RemovePacks) },
	kindStagePackedChunks:     func() Command { return new(StagePackedChunks) },
	kindRelocateBodies:        func() Command { return new(RelocateBodies) },
	kindCountUsage:            func() Command { return new(CountUsage) },
	kindUpdateManifests:       func() Command { return new(UpdateManifests) },
	kindFinishErasure:         func() Command { return new(FinishErasure) },
	kindExpireObjects:         func() Command { return new(ExpireObjects) },
	kindDeleteRetained:        func() Command { return new(DeleteRetained) },
	kindMergePurgeHistory:     func() Command { return new(MergePurgeHistory) },
	kindMergeDateBound:        func() Command { return new(MergeDateBound) },
	kindAdoptUpload:           func() Command { return new(AdoptUpload) },
	kindEraseDrainedKeys:      func() Command { return new(EraseDrainedKeys) },
	kindIndexLifetimes:        func() Command { return new(IndexLifetimes) },
	kindSettleKeySlice:        func() Command { return new(SettleKeySlice) },
	kindDigestRecords:         func() Command { return new(DigestRecords) },
	kindSummarizeVersions:     func() Command { return new(SummarizeVersions) },
	kindScanBoundEdits:        func() Command { return new(ScanBoundEdits) },
	kindCommitUncheckedPack:   func() Command { return new(CommitUncheckedPack) },
	kindMarkPackChecked:       func() Command { return new(MarkPackChecked) },
	kindReleaseHeld:           func() Command { return new(ReleaseHeld) },
}

// EncodeCommand returns the encoding of command followed by bodies. A caller
// that sends a body as a separate part of the same message passes none.
func EncodeCommand(command Command, bodies ...[]byte) []byte {
	size := 1 + command.Msgsize()
	for _, body := range bodies {
		size += len(body)
	}
	data := codec.Append(append(make([]byte, 0, size), byte(command.getKind())), command)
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
// catalog revision is at most Revision. Offers still merge. Its result is a FenceResult.
type FenceBucket struct {
	Bucket   object.BucketID
	Revision uint64
}

// FenceResult is the result of FenceBucket.
//
//msgp:vartuple FenceResult
type FenceResult struct {
	LatestDate int64 // See Status.
}

// AdvanceEpoch seals every epoch below Epoch. It has no result.
type AdvanceEpoch struct {
	Epoch object.Epoch
}
