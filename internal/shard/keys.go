package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/object"
)

// The first byte of a row key selects its kind. Integers are big-endian, so
// rows sort numerically. This layout is part of the storage format. pack_keys.go has further kinds.
const (
	prefixEarlyResults     = 'C' // position / earlyPageLength -> one byte per position; see EarlyResults
	prefixWithheldEntry    = 'E' // bucket, row key of a record -> withheldEntry
	prefixFeedPage         = 'F' // bucket, end position -> feed.Page
	prefixFeedState        = 'G' // bucket -> feed.State
	prefixImport           = 'J' // -> importFence; bucket, row key of a record -> tombstoneEntry
	prefixDateSlot         = 'T' // 16 bits of an object's hash -> dateSlot
	prefixPurgeHistory     = 'P' // 64 or 16 bits of a prefix's hash -> purgeSlot
	prefixState            = 'S' // -> state
	prefixBucketUsage      = 'U' // bucket -> BucketUsage
	prefixCeiling          = 'a' // bucket, name -> accessCeiling
	prefixReferencedBlob   = 'b' // blob -> blobState
	prefixChunk            = 'c' // blob, index -> the chunk as the body
	prefixDirty            = 'd' // position -> a queue's page of DirtyEntry
	prefixDeferredUrgent   = 'e' // position -> DirtyEntry
	prefixDeferredNormal   = 'f' // position -> DirtyEntry
	prefixFence            = 'g' // bucket -> FenceBucket
	prefixDrainLog         = 'j' // epoch, index -> drainLogRow
	prefixSuperseded       = 'k' // epoch, index -> legacySupersededKey
	prefixPrefixSummary    = 'l' // -> prefixSummary
	prefixLocalUpload      = 'm' // bucket, name, 0, upload -> Upload
	prefixPending          = 'n' // bucket, name -> pendingUnit
	prefixRecord           = 'o' // namespace and bucket, name -> storedRecord, with an inline body
	prefixLocalPart        = 'p' // upload, part number -> UploadedPart
	prefixRetained         = 'r' // bucket, name, 0, content version -> retainedContent, with an inline body
	prefixSession          = 's' // node -> sessionList
	prefixTombstone        = 't' // position -> a queue's page of tombstoneEntry
	prefixUnreferencedBlob = 'u' // blob -> blobState
	prefixSweep            = 'w' // bucket, prefix -> sweepProgress
)

// objectKeyHeaderSize is the length of the prefix and the bucket ID.
const objectKeyHeaderSize = 1 + 8

var (
	stateKey         = []byte{prefixState}
	prefixSummaryKey = []byte{prefixPrefixSummary}
)

func appendPositionKey(buffer []byte, prefix byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, prefix), position)
}

func decodePositionKey(rowKey []byte) uint64 { return binary.BigEndian.Uint64(rowKey[1:]) }

func appendObjectKey(buffer []byte, prefix byte, key object.Key) []byte {
	return append(appendPositionKey(buffer, prefix, uint64(key.Bucket)), key.Name...)
}

func makeRecordKey(key object.Key) []byte {
	return appendObjectKey(make([]byte, 0, objectKeyHeaderSize+len(key.Name)), prefixRecord, key)
}

func decodeRecordKey(rowKey []byte) object.Key {
	return object.Key{Bucket: object.BucketID(decodePositionKey(rowKey)), Name: string(rowKey[objectKeyHeaderSize:])}
}

func makePendingKey(key object.Key) []byte {
	return appendObjectKey(nil, prefixPending, key.GetObjectKey())
}

func makeSweepKey(prefix object.Key) []byte { return appendObjectKey(nil, prefixSweep, prefix) }

func makeBlobKey(prefix byte, blob object.BlobID) []byte { return append([]byte{prefix}, blob[:]...) }

func makeChunkKey(blob object.BlobID, index uint32) []byte {
	return binary.BigEndian.AppendUint32(makeBlobKey(prefixChunk, blob), index)
}

func makeLocalUploadKey(key object.Key, upload object.UploadID) []byte {
	return append(append(appendObjectKey(nil, prefixLocalUpload, key), 0), upload[:]...)
}

func makeLocalPartKey(upload object.UploadID, number uint16) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{prefixLocalPart}, upload[:]...), number)
}

// makeUpperBound returns the lowest row key above every key that starts with prefix.
func makeUpperBound(prefix []byte) []byte {
	end := len(prefix) - 1
	for prefix[end] == 0xff { // The first byte is a letter, so the loop ends.
		end--
	}
	return append(prefix[:end:end], prefix[end]+1)
}
