package shard

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple MergePurgeHistory

// MergePurgeHistory adds the peer's purges to the purge history of a shard that was restored or rebuilt. It is idempotent and has no result.
type MergePurgeHistory struct {
	Purges []purgeSlot
}

// GetClusterVersion implements release.VersionedCommand.
func (*MergePurgeHistory) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (c *MergePurgeHistory) apply(tx *transaction) (any, error) {
	for _, purge := range c.Purges {
		var exact, shared purgeSlot
		if _, err := getValue(tx.batch, makePurgeHashKey(purge.Hash), &exact); err != nil {
			return nil, err
		}
		if _, err := getValue(tx.batch, makePurgeSlotKey(purge.Hash), &shared); err != nil {
			return nil, err
		}
		if purge.Version.After(exact.Version) {
			tx.setValue(makePurgeHashKey(purge.Hash), &purgeSlot{Hash: purge.Hash, Version: purge.Version})
		}
		if purge.Evicted.After(shared.Evicted) {
			if shared.Evicted = purge.Evicted; shared.Version == (object.Version{}) {
				shared.Hash = purge.Hash
			}
			tx.setValue(makePurgeSlotKey(purge.Hash), &shared)
		}
	}
	return nil, nil
}

// WalkPurgeHistory passes every purge that the shard knows to visit, at most limit at a time.
// The prefix tombstones come first, because a collection can move one into the history at any time.
func (s *Shard) WalkPurgeHistory(limit int, visit func(*MergePurgeHistory) error) error {
	for _, readPage := range []func(from []byte, limit int) ([]purgeSlot, []byte, error){s.readPrefixPurges, s.readCollectedPurges} {
		for from, hasMore := []byte(nil), true; hasMore; hasMore = from != nil {
			purges, next, err := readPage(from, limit)
			if err == nil && len(purges) > 0 {
				err = visit(&MergePurgeHistory{Purges: purges})
			}
			if from = next; err != nil {
				return err
			}
		}
	}
	return nil
}

// readPrefixPurges starts at row key from, which is nil at first, and returns a nil next at the end.
func (s *Shard) readPrefixPurges(from []byte, limit int) (purges []purgeSlot, next []byte, err error) {
	if from == nil {
		from = makeRecordKey(object.Key{}.MakePrefixKey())
	}
	err = scanValues(s.table.Load(), from, []byte{prefixRecord + 1}, func(rowKey []byte, stored *storedRecord) bool {
		switch key := decodeRecordKey(rowKey); {
		case key.GetNamespace() != object.NamespacePrefixes:
			return false
		case len(purges) == limit:
			next = bytes.Clone(rowKey)
		default:
			purges = append(purges, purgeSlot{Hash: hashPrefix(key), Version: stored.Record.Content.Version})
		}
		return next == nil
	})
	return purges, next, err
}

// readCollectedPurges is readPrefixPurges for the purge history.
func (s *Shard) readCollectedPurges(from []byte, limit int) (purges []purgeSlot, next []byte, err error) {
	if from == nil {
		from = []byte{prefixPurgeHistory}
	}
	err = scanValues(s.table.Load(), from, []byte{prefixPurgeHistory + 1}, func(rowKey []byte, slot *purgeSlot) bool {
		if len(purges) == limit {
			next = bytes.Clone(rowKey)
		} else {
			purges = append(purges, *slot)
		}
		return next == nil
	})
	return purges, next, err
}
