package shard

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore listedRows

// rowIterator is a rowstore.Iterator or a listedRows.
type rowIterator interface {
	First() bool
	SeekGE(rowKey []byte) bool
	Next() bool
	Key() []byte
	Row() rowstore.Row
	Close() error
}

// openVersionRows returns an iterator over the rows of the object key from position highest down to, but excluding, position end.
// If the object's summary lists them all, it uses point lookups. No row of the object may change while it is open, and Row is valid until the next read of v.
func (v view) openVersionRows(key object.Key, highest, end object.VersionID) (rowIterator, error) {
	var summary versionSummary
	isKnown, err := v.loadSummary(key, &summary)
	if err != nil {
		return nil, err
	}
	if !isKnown || summary.rowCount > uint64(summary.recentCount) {
		return v.rows.NewIterator(makeRecordKey(key.MakeVersionKey(highest)), makeRecordKey(key.MakeVersionKey(end)))
	}
	listed := &listedRows{rows: v.rows}
	for _, recent := range summary.listRecent() {
		if recent.id.Compare(highest) <= 0 && recent.id.Compare(end) > 0 {
			listed.rowKeys = append(listed.rowKeys, makeRecordKey(key.MakeVersionKey(recent.id)))
		}
	}
	slices.SortFunc(listed.rowKeys, bytes.Compare)
	return listed, nil
}

// scanStoredVersions is scanValues for the rows of the object key at or beneath position highest.
func (v view) scanStoredVersions(key object.Key, highest object.VersionID, visit func(rowKey []byte, stored *storedRecord) bool) error {
	rows, err := v.openVersionRows(key, highest, object.CurrentVersionID)
	if err != nil {
		return err
	}
	return scanIterator(rows, visit)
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
