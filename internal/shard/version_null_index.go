package shard

import (
	"errors"
	"math"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// The tombstone of a null version lies among the named versions of its object, which may be thousands. So it also has an index row.

// prefixNullIndex replaces prefixRecord in the row key of such a tombstone. The row is empty.
const prefixNullIndex = 'v'

func makeNullIndexKey(key object.Key) []byte { return appendObjectKey(nil, prefixNullIndex, key) }

// updateNullIndex is the part of updateSummary for the index row of key.
func (tx *transaction) updateNullIndex(summary *versionSummary, key object.Key, stored *object.Record) {
	if stored != nil && stored.Content.Flags.MayCoverVersions() {
		summary.mayHaveNullIndex = true
		tx.batch.Set(makeNullIndexKey(key), nil, rowstore.Body{})
	} else if summary.mayHaveNullIndex {
		tx.batch.Delete(makeNullIndexKey(key))
	}
}

// listNullTombstones returns the positions of the tombstones of null versions of the object key. It requires state.hasSummaries.
func (v view) listNullTombstones(key object.Key) ([]object.VersionID, error) {
	return v.listFirstNullTombstones(key, highestPosition, math.MaxInt)
}

// listFirstNullTombstones is listNullTombstones for the first limit positions at or beneath highest.
func (v view) listFirstNullTombstones(key object.Key, highest object.VersionID, limit int) (positions []object.VersionID, err error) {
	rows, err := v.rows.NewIterator(makeNullIndexKey(key.MakeVersionKey(highest)), makeNullIndexKey(key.MakeVersionKey(object.CurrentVersionID)))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	for isValid := rows.First(); isValid && len(positions) < limit; isValid = rows.Next() {
		positions = append(positions, decodeRecordKey(rows.Key()).GetVersionID())
	}
	return positions, nil
}

// hasEndedEarlierNulls reports whether w, the removal of a null version that has found replaced, needs no tombstone of its own.
// That holds if it removes nothing, and a tombstone of its epoch has already ended every null version that can drain in.
func (w *Write) hasEndedEarlierNulls(tx *transaction, replaced *object.Content) (bool, error) {
	if w.ClusterVersion < release.VersionRecoveryRules || !tx.state.hasLifetimeIndexes() || !replaced.Deleted || replaced.Flags != 0 || replaced.Version.Epoch != w.Epoch {
		return false, nil
	}
	highest, err := tx.getView().listFirstNullTombstones(w.Key, highestPosition, 1)
	return len(highest) > 0 && highest[0].Version.Epoch == w.Epoch, err
}
