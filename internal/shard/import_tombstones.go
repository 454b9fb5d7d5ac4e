package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple importFence RequeueTombstones

// A tombstone is the only evidence that a user has deleted a key which an open import has yet to reach. So the collection
// keeps it, and moves its entry from the queue to a row of its own. The tombstones of other buckets are not delayed.

var importFenceKey = []byte{prefixImport}

// importFence holds the highest CollectTombstones.ImportRevision.
type importFence struct{ Revision uint64 }

func loadImportRevision(rows rowReader) (uint64, error) {
	var fence importFence
	_, err := getValue(rows, importFenceKey, &fence)
	return fence.Revision, err
}

// applyImportFence makes the shard refuse the imports of gateways whose catalog precedes ImportRevision.
func (c *CollectTombstones) applyImportFence(tx *transaction) error {
	if c.ImportRevision == 0 {
		return nil
	}
	revision, err := loadImportRevision(tx.batch)
	if err == nil && c.ImportRevision > revision {
		tx.setValue(importFenceKey, &importFence{Revision: c.ImportRevision})
	}
	return err
}

// keepForImport reports whether an open import needs the tombstone in row, and then stores its entry for RequeueTombstones.
func (c *CollectTombstones) keepForImport(tx *transaction, row *recordRow) bool {
	key := row.key
	isDelete := row.Record.Content.Deleted && (key.IsObjectOrVersion() || key.GetNamespace() == object.NamespacePrefixes)
	if !isDelete || !slices.Contains(c.ImportingBuckets, key.GetBucketID()) {
		return false
	}
	tx.setValue(makeKeptTombstoneKey(key), &tombstoneEntry{Key: key, Version: row.Record.GetLatestVersion()})
	return true
}

func makeKeptTombstonePrefix(bucket object.BucketID) []byte {
	return appendPositionKey(nil, prefixImport, uint64(bucket))
}

func makeKeptTombstoneKey(key object.Key) []byte {
	return appendObjectKey(makeKeptTombstonePrefix(key.GetBucketID()), prefixRecord, key)
}

// RequeueTombstones returns a bounded number of the tombstones that were kept for an import of Bucket to the queue. It has no result.
type RequeueTombstones struct {
	Bucket object.BucketID
}

// GetClusterVersion implements release.VersionedCommand.
func (*RequeueTombstones) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r *RequeueTombstones) apply(tx *transaction) (any, error) {
	var entries []*tombstoneEntry
	prefix := makeKeptTombstonePrefix(r.Bucket)
	err := scanValues(tx.batch, prefix, makeUpperBound(prefix), func(_ []byte, entry *tombstoneEntry) bool {
		entries = append(entries, entry)
		return len(entries) < MaxTombstonesPerCommand
	})
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		tx.batch.Delete(makeKeptTombstoneKey(entry.Key))
		if err := tx.scheduleCollection(entry.Key, entry.Version); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// PlanRequeue returns a command for a bucket that has kept tombstones and is not among importingBuckets, or nil.
func (s *Shard) PlanRequeue(importingBuckets []object.BucketID) (*RequeueTombstones, error) {
	for first := object.BucketID(0); ; {
		var command *RequeueTombstones
		err := scanValues(s.table.Load(), makeKeptTombstonePrefix(first), makeUpperBound(importFenceKey), func(_ []byte, entry *tombstoneEntry) bool {
			command = &RequeueTombstones{Bucket: entry.Key.GetBucketID()}
			return false
		})
		if err != nil || command == nil || !slices.Contains(importingBuckets, command.Bucket) {
			return command, err
		}
		first = command.Bucket + 1
	}
}
