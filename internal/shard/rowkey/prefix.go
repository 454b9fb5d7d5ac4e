package rowkey

// The first byte of a row key selects its kind. Integers are big-endian, so
// rows sort numerically.
const (
	PrefixPurgeHistory     = 'P' // 16 bits of a prefix's hash -> purgeSlot
	PrefixState            = 'S' // -> state
	PrefixBucketUsage      = 'U' // bucket -> BucketUsage
	PrefixUsedNamespace    = 'V' // namespace and bucket -> nothing; see mayHaveRecords
	PrefixReferencedBlob   = 'b' // blob -> blobState
	PrefixChunk            = 'c' // blob, index -> the chunk as the body
	PrefixDirty            = 'd' // position -> a queue's page of DirtyEntry
	PrefixDeferredUrgent   = 'e' // position -> DirtyEntry
	PrefixDeferredNormal   = 'f' // position -> DirtyEntry
	PrefixFence            = 'g' // bucket -> FenceBucket
	PrefixDrainLog         = 'j' // epoch, index -> drainLogRow
	PrefixSuperseded       = 'k' // epoch, index -> migrate.SupersededKey
	PrefixPurgeSummary     = 'l' // -> prefixSummary
	PrefixLocalUpload      = 'm' // bucket, name, 0, upload -> Upload
	PrefixPending          = 'n' // bucket, name -> pendingUnit
	PrefixRecord           = 'o' // namespace and bucket, name -> storedRecord, with an inline body
	PrefixLocalPart        = 'p' // upload, part number -> UploadedPart
	PrefixRetained         = 'r' // bucket, name, 0, content version -> retainedContent, with an inline body
	PrefixSession          = 's' // node -> sessionList
	PrefixTombstone        = 't' // position -> a queue's page of tombstoneEntry
	PrefixUnreferencedBlob = 'u' // blob -> blobState
	PrefixVersionSummary   = 'v' // bucket, name -> versionSummary
	PrefixSweep            = 'w' // bucket, prefix -> sweepProgress
)

// The row prefixes of the pack table.
const (
	PrefixUncheckedPack = 'Q' // number -> nothing
	PrefixPackTotals    = 'A' // -> PackTotals
	PrefixDiskPack      = 'D' // disk, pack number -> nothing
	PrefixPackHold      = 'H' // pack number -> nothing; the pack is reserved or open
	PrefixPackLayout    = 'L' // pack number -> pack.Layout
	PrefixManifest      = 'M' // pack number -> the pack's trimmed Manifest as the body
	PrefixPackUsage     = 'N' // pack number -> PackUsage
	PrefixDroppedPack   = 'X' // pack number -> pack.Layout
)
