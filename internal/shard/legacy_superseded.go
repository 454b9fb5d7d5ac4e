package shard

import (
	"github.com/epochstore/epochstore/internal/migrate"
	"github.com/epochstore/epochstore/internal/object"
)

// scheduleLegacyKeyExpiry gives each epoch that has rows of migrate.SupersededKey a retention period.
func (tx *transaction) scheduleLegacyKeyExpiry() error {
	for _, counters := range tx.state.Counters {
		found, err := migrate.HasSupersededKeys(tx.batch, counters.Epoch)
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
	err = migrate.ScanSupersededKeys(s.table.Load(), epoch, func(key *migrate.SupersededKey) {
		keys = append(keys, DrainedKey{Key: key.Key, Result: EntryResult{Superseded: key.Registers}})
	})
	return keys, err
}
