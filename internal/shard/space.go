package shard

import (
	"strings"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
)

const (
	// maxPurgeProbeCount bounds the deleted records that ClassifyDelete reads under one prefix.
	maxPurgeProbeCount = 1024
	// Removing a record and a body below minFreeingBytes frees no more than its tombstone and its dirty entry take.
	minFreeingBytes = 1 << 10
	// From maxPromptTombstoneCount tombstones on, a shard does not collect them as fast as they are added.
	maxPromptTombstoneCount = 256
)

// DeleteEffect says what a delete does to the space of its shard.
type DeleteEffect uint8

// The values of DeleteEffect.
const (
	// DeleteAddsRow adds a delete marker or a tombstone, and removes nothing.
	DeleteAddsRow DeleteEffect = iota
	// DeletePurgesOtherShards is a purge that removes nothing here. It succeeds only if every shard applies it.
	DeletePurgesOtherShards
	// DeleteAwaitsCollection removes a small version, and frees space only once the tombstones before its own are collected.
	DeleteAwaitsCollection
	// DeleteRemoves removes a version or an upload, or adds no row.
	DeleteRemoves
)

// ClassifyDelete returns the effect that the encoded Write would have now. It reads the disk.
func (s *Shard) ClassifyDelete(encoded []byte) (DeleteEffect, error) {
	command, _, err := DecodeCommand(encoded)
	write, isWrite := command.(*Write)
	switch {
	case err != nil || !isWrite:
		return DeleteAddsRow, err
	case write.Operation == OperationAbortUpload:
		return DeleteRemoves, nil
	case write.Operation == OperationDeletePrefix:
		return s.classifyPurge(write.Key)
	case write.Versioning == VersioningEnabled:
		return DeleteAddsRow, nil
	}
	record, err := s.GetRecord(write.Key)
	switch {
	case record == nil:
		return DeleteAddsRow, err
	case record.Content.Deleted: // A repeated delete replaces its tombstone, and must succeed as the first did.
		return DeleteRemoves, nil
	case !record.HasContent() && write.Versioning != VersioningExact:
		return DeleteAddsRow, nil
	case s.ShouldAwaitCollection(record):
		return DeleteAwaitsCollection, nil
	}
	return DeleteRemoves, nil
}

// ShouldAwaitCollection reports whether the removal of record frees space only once the shard's tombstones are collected.
func (s *Shard) ShouldAwaitCollection(record *object.Record) bool {
	return record.Content.Size+int64(len(codec.Encode(record))) < minFreeingBytes && s.GetTombstoneCount() >= maxPromptTombstoneCount
}

func (s *Shard) classifyPurge(prefix object.Key) (effect DeleteEffect, err error) {
	effect = DeletePurgesOtherShards
	for _, first := range []object.Key{prefix, prefix.MakeVersionPrefix(), prefix.MakeUploadPrefix()} {
		probeCount := 0
		err = s.ScanRecords(first, func(key object.Key, record *object.Record) bool {
			if key.Bucket != first.Bucket || !strings.HasPrefix(key.Name, first.Name) {
				return false
			}
			if probeCount++; record.IsVisible() || probeCount > maxPurgeProbeCount {
				effect = DeleteRemoves
			}
			return effect != DeleteRemoves
		})
		if err != nil || effect == DeleteRemoves {
			break
		}
	}
	return effect, err
}

// SumUnreferencedBlobBytes returns the size of the replaced content whose chunks await their deletion, and that of incomplete content.
func (s *Shard) SumUnreferencedBlobBytes() (releasedBytes, stagedBytes int64, err error) {
	err = scanValues(s.table.Load(), []byte{prefixUnreferencedBlob}, []byte{prefixUnreferencedBlob + 1}, func(_ []byte, blob *blobState) bool {
		if blob.IsReleased {
			releasedBytes += blob.Size
		} else {
			stagedBytes += blob.Size
		}
		return true
	})
	return releasedBytes, stagedBytes, err
}
