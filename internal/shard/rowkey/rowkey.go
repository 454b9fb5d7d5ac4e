package rowkey

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// ObjectHeaderSize is the length of the prefix and the bucket ID.
const ObjectHeaderSize = 1 + 8

// The keys of the rows that exist once.
var (
	State        = []byte{PrefixState}
	PurgeSummary = []byte{PrefixPurgeSummary}
	PackTotals   = []byte{PrefixPackTotals}
)

// AppendPosition appends the key of a row that one integer identifies.
func AppendPosition(buffer []byte, prefix byte, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(buffer, prefix), position)
}

// DecodePosition returns the integer that follows the prefix.
func DecodePosition(rowKey []byte) uint64 { return binary.BigEndian.Uint64(rowKey[1:]) }

// AppendObject appends the key of a row that key identifies.
func AppendObject(buffer []byte, prefix byte, key object.Key) []byte {
	return append(AppendPosition(buffer, prefix, uint64(key.Bucket)), key.Name...)
}

// MakeRecord returns the key of a record's row.
func MakeRecord(key object.Key) []byte {
	return AppendObject(make([]byte, 0, ObjectHeaderSize+len(key.Name)), PrefixRecord, key)
}

// DecodeObject is the inverse of AppendObject.
func DecodeObject(rowKey []byte) object.Key {
	return object.Key{Bucket: object.BucketID(DecodePosition(rowKey)), Name: string(rowKey[ObjectHeaderSize:])}
}

// MakeSweep returns the key of the sweep of a prefix tombstone.
func MakeSweep(prefix object.Key) []byte { return AppendObject(nil, PrefixSweep, prefix) }

// MakeBlob returns the key of a row that blob identifies.
func MakeBlob(prefix byte, blob object.BlobID) []byte { return append([]byte{prefix}, blob[:]...) }

// MakeChunk returns the key of a chunk's row.
func MakeChunk(blob object.BlobID, index uint32) []byte {
	return binary.BigEndian.AppendUint32(MakeBlob(PrefixChunk, blob), index)
}

// MakeLocalUpload returns the key of a local upload.
func MakeLocalUpload(key object.Key, upload object.UploadID) []byte {
	return append(append(AppendObject(nil, PrefixLocalUpload, key), 0), upload[:]...)
}

// MakeLocalPart returns the key of a part of a local upload.
func MakeLocalPart(upload object.UploadID, number uint16) []byte {
	return binary.BigEndian.AppendUint16(append([]byte{PrefixLocalPart}, upload[:]...), number)
}

// MakeUpperBound returns the lowest row key above every key that starts with prefix.
func MakeUpperBound(prefix []byte) []byte {
	end := len(prefix) - 1
	for prefix[end] == 0xff { // The first byte is a letter, so the loop ends.
		end--
	}
	return append(prefix[:end:end], prefix[end]+1)
}

// MakePack returns the key of a row that a pack's number identifies.
func MakePack(prefix byte, number uint64) []byte { return AppendPosition(nil, prefix, number) }

// MakeDiskPack returns the key that indexes a pack under disk.
func MakeDiskPack(disk topology.DiskID, number uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendPosition(nil, PrefixDiskPack, uint64(disk)), number)
}

// MakeManifest returns the key of the row that holds the trimmed manifest of a pack.
func MakeManifest(number uint64) []byte { return MakePack(PrefixManifest, number) }

// MakePending returns the key of the pending offers of key's object.
func MakePending(key object.Key) []byte {
	return AppendObject(nil, PrefixPending, key.GetObjectKey())
}

// MakeSummary returns the key of the summary of an object's versions.
func MakeSummary(key object.Key) []byte {
	return AppendObject(make([]byte, 0, ObjectHeaderSize+len(key.Name)), PrefixVersionSummary, key)
}

// MakeDrainLog returns the key of a row of an epoch's drain log.
func MakeDrainLog(epoch object.Epoch, index uint64) []byte {
	return binary.BigEndian.AppendUint64(AppendPosition(nil, PrefixDrainLog, uint64(epoch)), index)
}

// MakePurgeSlot returns the key of the slot of hash in the purge history.
func MakePurgeSlot(hash uint64) []byte {
	return binary.BigEndian.AppendUint16([]byte{PrefixPurgeHistory}, uint16(hash))
}

// retainedKeySuffixSize is the length of a zero byte and the content version.
const retainedKeySuffixSize = 1 + 4 + 8

// MakeRetained returns the key of the retained copies of one content.
func MakeRetained(key object.Key, content object.Version) []byte {
	rowKey := append(AppendObject(nil, PrefixRetained, key.GetObjectKey()), 0)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(rowKey, uint32(content.Epoch)), content.Sequence)
}

// DecodeRetained returns the object of a result of MakeRetained.
func DecodeRetained(rowKey []byte) object.Key {
	return DecodeObject(rowKey[:len(rowKey)-retainedKeySuffixSize])
}

// IsRetained reports whether rowKey is valid for DecodeRetained.
func IsRetained(rowKey []byte) bool {
	return len(rowKey) >= ObjectHeaderSize+retainedKeySuffixSize && rowKey[0] == PrefixRetained
}
