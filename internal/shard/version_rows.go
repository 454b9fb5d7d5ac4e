package shard

import (
	"bytes"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore listedRows versionRows

// rowScanner reads rows in the order of their keys.
type rowScanner interface {
	First() bool
	Next() bool
	Key() []byte
	Row() rowstore.Row
	Close() error
}

// rowIterator is a rowstore.Iterator or a listedRows.
type rowIterator interface {
	rowScanner
	SeekGE(rowKey []byte) bool
}

// versionRows iterates over the rows of one object in object.NamespaceVersions, highest first. It uses point lookups
// where the object's summary names the next position, and opens an iterator only where it does not.
type versionRows struct {
	rows         rowReader
	key          object.Key // Of the object.
	highest, end object.VersionID
	summary      versionSummary
	hasSummary   bool
	changes      keyChanges     // Empty, or the latest changes to the rows.
	visibleIndex *lifetimeIndex // Unless nil, it selects the rows that are stored as visible.

	position object.VersionID // These describe the current row.
	rowKey   []byte
	row      rowstore.Row

	iterator          rowIterator // Nil until it is needed.
	isIteratorCurrent bool        // It is at the current row.
	err               error
}

// openVersionRows returns the rows of the object key from position highest down to, but excluding, position end.
// No row of the object may change while they are open, and Row is valid until the next read of v.
func (v view) openVersionRows(key object.Key, highest, end object.VersionID) (_ *versionRows, err error) {
	r := &versionRows{rows: v.rows, key: key, highest: highest, end: end}
	r.hasSummary, err = v.loadSummary(key, &r.summary)
	return r, err
}

// openVisibleRows is openVersionRows for a caller that ignores tombstones. It skips those of a long history.
func (v view) openVisibleRows(key object.Key, highest, end object.VersionID) (*versionRows, error) {
	r, err := v.openVersionRows(key, highest, end)
	if r.summary.hasLifetimeIndex && v.state.hasLifetimeIndexes() {
		r.visibleIndex = v.getLifetimeIndex(key)
	}
	return r, err
}

// scanStoredVersions is scanValues for the rows of the object key at or beneath position highest.
func (v view) scanStoredVersions(key object.Key, highest object.VersionID, visit func(rowKey []byte, stored *storedRecord) bool) error {
	rows, err := v.openVersionRows(key, highest, object.CurrentVersionID)
	if err != nil {
		return err
	}
	return scanIterator(rows, visit)
}

func (r *versionRows) First() bool { return r.seekPosition(r.highest) }

// seekPosition moves to the highest row at or beneath position, which must not be above that of First.
func (r *versionRows) seekPosition(position object.VersionID) bool {
	if r.visibleIndex != nil {
		return r.moveBeneath(position, true)
	}
	if r.hasSummary && r.summary.mayHaveRow(position) && r.loadRow(position) {
		return true
	}
	return r.moveBeneath(position, !r.hasSummary)
}

func (r *versionRows) Next() bool {
	if r.isIteratorCurrent {
		return r.followIterator(r.iterator.Next())
	}
	return r.moveBeneath(r.position, false)
}

// loadRow moves to the row at position, if that exists and is above end.
func (r *versionRows) loadRow(position object.VersionID) (found bool) {
	if position.Compare(r.end) <= 0 || r.err != nil {
		return false
	}
	r.position, r.rowKey, r.isIteratorCurrent = position, makeRecordKey(r.key.MakeVersionKey(position)), false
	r.row, found, r.err = r.rows.Get(r.rowKey)
	return found
}

// moveBeneath moves to the highest row beneath position, or at it if includesPosition is set.
func (r *versionRows) moveBeneath(position object.VersionID, includesPosition bool) bool {
	if r.visibleIndex != nil && r.err == nil {
		position, r.err = r.visibleIndex.findPosition(position, includesPosition, beforeHighestVersion)
		return r.loadRow(position)
	}
	for r.hasSummary {
		next, isKnown := r.summary.findNextPosition(position)
		if !isKnown {
			next, isKnown = r.changes.findNextPosition(position)
		}
		if !isKnown {
			break
		}
		if position = next; r.loadRow(position) {
			return true
		}
		if position.Compare(r.end) <= 0 {
			return false
		}
	}
	if r.iterator == nil && r.err == nil {
		iterator, err := r.rows.NewIterator(makeRecordKey(r.key.MakeVersionKey(r.highest)), makeRecordKey(r.key.MakeVersionKey(r.end)))
		if r.err = err; err == nil {
			r.iterator = iterator
		}
	}
	start := r.key.MakeVersionKey(position)
	if !includesPosition {
		start = makeFollowingKey(start)
	}
	return r.err == nil && r.followIterator(r.iterator.SeekGE(makeRecordKey(start)))
}

func (r *versionRows) followIterator(isValid bool) bool {
	if r.isIteratorCurrent = isValid; isValid {
		r.rowKey, r.row = r.iterator.Key(), r.iterator.Row()
		r.position = decodeRecordKey(r.rowKey).GetVersionID()
	}
	return isValid
}

func (r *versionRows) Key() []byte       { return r.rowKey }
func (r *versionRows) Row() rowstore.Row { return r.row }

func (r *versionRows) Close() error {
	if r.iterator == nil {
		return r.err
	}
	return errors.Join(r.err, r.iterator.Close())
}

// listedRows iterates over the rows that exist among rowKeys, which are in ascending order.
type listedRows struct {
	rows    rowReader
	rowKeys [][]byte
	index   int
	row     rowstore.Row
	err     error
}

func (l *listedRows) First() bool { return l.SeekGE(nil) }

func (l *listedRows) SeekGE(rowKey []byte) bool {
	index, _ := slices.BinarySearchFunc(l.rowKeys, rowKey, bytes.Compare)
	l.index = index - 1
	return l.Next()
}

func (l *listedRows) Next() (isValid bool) {
	for !isValid && l.err == nil && l.index+1 < len(l.rowKeys) {
		l.index++
		l.row, isValid, l.err = l.rows.Get(l.rowKeys[l.index])
	}
	return isValid
}

func (l *listedRows) Key() []byte       { return l.rowKeys[l.index] }
func (l *listedRows) Row() rowstore.Row { return l.row }
func (l *listedRows) Close() error      { return l.err }
