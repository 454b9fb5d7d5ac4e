package shard

import (
	"encoding/binary"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple legacySupersededKey

// The first storage format had no drain log. It kept a row for each of the first
// superseded keys of an epoch. Only its commands write such rows.

const maxLegacyKeys = 1000

type legacySupersededKey struct {
	Epoch     object.Epoch
	Key       object.Key
	Registers object.Registers
}

func makeLegacySupersededKey(epoch object.Epoch, index int64) []byte {
	return binary.BigEndian.AppendUint64(appendPositionKey(nil, prefixSuperseded, uint64(epoch)), uint64(index))
}

func (tx *transaction) storeLegacyKeys(counters *EpochCounters, keys []legacySupersededKey) {
	keyCount := counters.SupersededObjects
	for index := range min(len(keys), maxLegacyKeys) {
		if key := &keys[index]; key.Epoch == counters.Epoch && keyCount < maxLegacyKeys {
			tx.setValue(makeLegacySupersededKey(key.Epoch, keyCount), key)
			keyCount++
		}
	}
}

func (tx *transaction) deleteLegacyKeys(counters *EpochCounters) {
	for index := range min(counters.SupersededObjects, maxLegacyKeys) {
		tx.batch.Delete(makeLegacySupersededKey(counters.Epoch, index))
	}
}

// scheduleLegacyKeyExpiry gives each epoch that has such rows a retention period.
func (tx *transaction) scheduleLegacyKeyExpiry() error {
	for _, counters := range tx.state.Counters {
		_, found, err := tx.batch.Get(makeLegacySupersededKey(counters.Epoch, 0))
		if err != nil {
			return err
		}
		if found && tx.state.findRetention(counters.Epoch) == nil {
			tx.extendRetention(counters.Epoch)
		}
	}
	return nil
}

func (s *Shard) listLegacyKeys(epoch object.Epoch) (keys []DrainedKey, err error) {
	err = scanValues(s.table.Load(), makeLegacySupersededKey(epoch, 0), makeLegacySupersededKey(epoch, maxLegacyKeys), func(_ []byte, key *legacySupersededKey) bool {
		keys = append(keys, DrainedKey{Key: key.Key, Result: EntryResult{Superseded: key.Registers}})
		return true
	})
	return keys, err
}
