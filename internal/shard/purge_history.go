package shard

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple purgeSlot PurgedQuery DeleteRetained

// Retained copies are local to a cluster. So a shard that is restored from an old replica can have
// copies that a purge had deleted, and by then the peer may have collected the prefix tombstone.
// The purge history lets the peer still recognize them. It has a row for the hash of each prefix, and no names.
// Before release.VersionKeyUnits, the prefixes whose hashes end in the same 16 bits share a row.

// purgeSlot describes the collected prefix tombstones of one row.
type purgeSlot struct {
	Hash    uint64         // Of the prefix that was collected last.
	Version object.Version // Its highest version.
	Evicted object.Version // The highest version of any other prefix.
}

func hashPrefix(prefix object.Key) uint64 { return xxhash.Sum64(makeRecordKey(prefix)) }

func makePurgeSlotKey(hash uint64) []byte {
	return binary.BigEndian.AppendUint16([]byte{prefixPurgeHistory}, uint16(hash))
}

func makePurgeHashKey(hash uint64) []byte { return appendPositionKey(nil, prefixPurgeHistory, hash) }

// recordCollectedPurge adds the tombstone of prefix, which is in object.NamespacePrefixes, to the history.
func (tx *transaction) recordCollectedPurge(prefix object.Key, version object.Version, clusterVersion release.ClusterVersion) error {
	var slot purgeSlot
	hash := hashPrefix(prefix)
	rowKey := makePurgeHashKey(hash)
	if clusterVersion < release.VersionKeyUnits {
		rowKey = makePurgeSlotKey(hash)
	}
	_, err := getValue(tx.batch, rowKey, &slot)
	if slot.Hash != hash {
		slot = purgeSlot{Hash: hash, Evicted: object.MaxVersion(slot.Evicted, slot.Version)}
	}
	slot.Version = object.MaxVersion(slot.Version, version)
	tx.setValue(rowKey, &slot)
	return err
}

// findCollectedPurge returns the version of the highest collected prefix tombstone that covers key, and that of an evicted one that may.
func findCollectedPurge(reader rowReader, key object.Key) (purge, evicted object.Version, err error) {
	for length := range len(key.Name) + 1 {
		var slot, exact purgeSlot
		hash := hashPrefix(object.Key{Bucket: key.Bucket, Name: key.Name[:length]}.MakePrefixKey())
		if _, err := getValue(reader, makePurgeHashKey(hash), &exact); err != nil {
			return purge, evicted, err
		}
		purge = object.MaxVersion(purge, exact.Version)
		if _, err := getValue(reader, makePurgeSlotKey(hash), &slot); err != nil {
			return purge, evicted, err
		}
		if evicted = object.MaxVersion(evicted, slot.Evicted); slot.Hash == hash {
			purge = object.MaxVersion(purge, slot.Version)
		}
	}
	return purge, evicted, nil
}

// mayBePurged reports whether a collected prefix tombstone above since covers key. It is also true after an eviction above since.
func mayBePurged(reader rowReader, key object.Key, since object.Version) (bool, error) {
	purge, evicted, err := findCollectedPurge(reader, key)
	return purge.After(since) || evicted.After(since), err
}

// evaluatePurges returns StatusApplied if IfNotPurgedAfter holds for key. c may be nil.
// A long upload can outlast the prefix tombstone, so the history counts too.
func (c *Condition) evaluatePurges(source view, key object.Key) (WriteStatus, error) {
	if c == nil || c.IfNotPurgedAfter == nil {
		return StatusApplied, nil
	}
	stored, storedError := source.findPrefixVersion(key)
	collected, _, historyError := findCollectedPurge(source.rows, key.GetObjectKey())
	if object.MaxVersion(stored, collected).After(*c.IfNotPurgedAfter) {
		return StatusNoSuchKey, errors.Join(storedError, historyError)
	}
	return StatusApplied, errors.Join(storedError, historyError)
}

// PurgedQuery asks the peer of a restored shard which of its retained rows were purged. The answer is a DeleteRetained.
type PurgedQuery struct {
	RowKeys [][]byte
	// Since holds, for each row, the version through which no purge covers it.
	Since []object.Version
}

// PlanPurgedQuery returns the query for up to limit retained rows. It starts at from, which is nil at first, and returns a nil next at the end.
func (s *Shard) PlanPurgedQuery(from []byte, limit int) (query PurgedQuery, next []byte, err error) {
	if from == nil {
		from = []byte{prefixRetained}
	}
	stable := s.published.Load().Stable // The shard has merged every purge up to it.
	err = scanValues(s.table.Load(), from, []byte{prefixRetained + 1}, func(rowKey []byte, row *retainedContent) bool {
		if len(query.RowKeys) == limit {
			next = bytes.Clone(rowKey)
			return false
		}
		query.RowKeys = append(query.RowKeys, bytes.Clone(rowKey))
		query.Since = append(query.Since, object.MaxVersion(stable, row.getContent().Version))
		return true
	})
	return query, next, err
}

// FindPurged answers query from the applied state.
func (s *Shard) FindPurged(query *PurgedQuery) (purged DeleteRetained, err error) {
	if err := (&DeleteRetained{RowKeys: query.RowKeys}).validate(0); err != nil || len(query.Since) != len(query.RowKeys) {
		return purged, errors.Join(errors.New("malformed query for purged copies"), err)
	}
	for index, rowKey := range query.RowKeys {
		if isPurged, err := mayBePurged(s.table.Load(), decodeRetainedKey(rowKey), query.Since[index]); err != nil {
			return purged, err
		} else if isPurged {
			purged.RowKeys = append(purged.RowKeys, rowKey)
		}
	}
	return purged, nil
}

// DeleteRetained deletes retained rows. It has no result.
type DeleteRetained struct {
	RowKeys [][]byte
	// KeepsHeld spares the rows' held copies. An older release may ignore it, because no copy is held before release.VersionSettledKeys.
	KeepsHeld bool
}

func (c *DeleteRetained) apply(tx *transaction) (any, error) {
	for _, rowKey := range c.RowKeys {
		retained, err := tx.loadRetained(rowKey)
		if err == nil && c.KeepsHeld {
			err = tx.deleteCopies(retained, func(retainedCopy) bool { return true })
		} else if err == nil {
			err = tx.deleteAllCopies(retained)
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}
