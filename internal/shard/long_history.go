package shard

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple IndexLifetimes

// An object has a long history from the moment at which it has more than state.ShortHistoryLength rows in
// object.NamespaceVersions, until it has none. It then has a lifetimeIndex, and no command reads all of those rows.

// shortHistoryLength is the IndexLifetimes.ShortHistoryLength of a node. A settlement of so many rows takes about 0.3 ms.
const shortHistoryLength = 128

// IndexLifetimes adds the next versions to the lifetime indexes of the objects that need one, which later writes keep current.
// Once it has reached the last row, the shard bounds the work on one key by the rules of release.VersionRecoveryRules. It has no result.
type IndexLifetimes struct {
	RowLimit           int
	ShortHistoryLength uint64 // Only that of the first command counts.
}

// GetClusterVersion implements release.VersionedCommand.
func (*IndexLifetimes) GetClusterVersion() release.ClusterVersion {
	return release.VersionRecoveryRules
}

func (c *IndexLifetimes) apply(tx *transaction) (any, error) {
	if !tx.state.hasSummaries() {
		return nil, nil
	}
	tx.state.ShortHistoryLength = cmp.Or(tx.state.ShortHistoryLength, c.ShortHistoryLength, shortHistoryLength)
	return nil, tx.convertRecords(&tx.state.LifetimesIndexedBelow, versionRowsStart, c.RowLimit, func(row *recordRow) error {
		if !row.key.IsVersion() {
			return nil
		}
		cache := &tx.buffers.versions
		summary, err := cache.loadSummary(tx.batch, row.key.GetObjectKey())
		if err != nil {
			return err
		}
		hadIndex := summary.hasLifetimeIndex
		if err = tx.updateLifetimeIndex(summary, row.key, &row.Record); summary.hasLifetimeIndex != hadIndex {
			tx.batch.Set(cache.rowKey, summary.appendEncoding(nil), rowstore.Body{})
		}
		return err
	})
}

// PlanLifetimeIndexes returns the next IndexLifetimes, or nil if every long history has its index or the summaries are incomplete.
func (s *Shard) PlanLifetimeIndexes() (*IndexLifetimes, error) {
	if state := s.published.Load(); state.hasLifetimeIndexes() || !state.hasSummaries() {
		return nil, nil
	}
	return &IndexLifetimes{RowLimit: maxConversionLength, ShortHistoryLength: shortHistoryLength}, nil
}

// hasLifetimeIndexes reports whether IndexLifetimes has finished. Until then no read uses the indexes.
func (s *state) hasLifetimeIndexes() bool {
	return bytes.Equal(s.LifetimesIndexedBelow, versionRowsEnd)
}

// hasLongHistory reports whether the object key has a lifetime index that reads may use.
func (v view) hasLongHistory(key object.Key) (bool, error) {
	if !v.state.hasLifetimeIndexes() {
		return false, nil
	}
	var summary versionSummary
	_, err := v.loadSummary(key, &summary)
	return summary.hasLifetimeIndex && err == nil, err
}

// updateLifetimeIndex is the part of updateSummary for the lifetime index. summary must be that of the versionCache, and count the row of key.
func (tx *transaction) updateLifetimeIndex(summary *versionSummary, key object.Key, stored *object.Record) error {
	limit := tx.state.ShortHistoryLength
	if !summary.hasLifetimeIndex && (limit == 0 || summary.rowCount <= limit) {
		return nil
	}
	objectKey, changed := key.GetObjectKey(), lifetimeEntry{position: key.GetVersionID()}
	if stored != nil {
		changed.end = getLifetimeEnd(key, stored)
	}
	var rows []lifetimeEntry
	var err error
	if !summary.hasLifetimeIndex { // The object has further rows only if IndexLifetimes has yet to reach them.
		first, end := objectKey.MakeVersionKey(highestPosition), objectKey.MakeVersionKey(object.CurrentVersionID)
		err = scanValues(tx.batch, makeRecordKey(first), makeRecordKey(end), func(rowKey []byte, row *storedRecord) bool {
			versionKey := decodeRecordKey(rowKey)
			rows = append(rows, lifetimeEntry{position: versionKey.GetVersionID(), end: getLifetimeEnd(versionKey, &row.Record)})
			return uint64(len(rows)) <= limit
		})
		summary.hasLifetimeIndex = true
	}
	index := tx.getView().getLifetimeIndex(objectKey)
	for _, row := range append(rows, changed) {
		err = errors.Join(err, index.setLifetime(tx, row.position, row.end))
	}
	return err
}

// scanIndexedVersions is Shard.scanVersionRows for an object with a long history.
func (v view) scanIndexedVersions(key object.Key, above object.VersionID, visit func(*object.Record) bool) error {
	var row recordRow
	for index := v.getLifetimeIndex(key); ; {
		position, err := index.findPosition(above, false, beforeHighestVersion)
		if err != nil || position == (object.VersionID{}) {
			return err
		}
		// A prefix tombstone that covers one version covers all beneath it.
		if err := row.load(v, key.MakeVersionKey(position)); err != nil || !row.Record.IsVisible() || !visit(&row.Record) {
			return err
		}
		above = position
	}
}
