package shard

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore siblingBound

// Most changes are the only unshipped one of their object, so the due record is its whole unit. A DirtyReader finds that with
// batched lookups. They follow those of the records, and an unshipped row stays until it ships, so they miss none of that moment.

// siblingBound bounds the versions of the other records of a unit.
type siblingBound struct {
	latest  object.Version
	isKnown bool
}

// IsWholeUnit reports true if the unit of d had no other record above shipped when d.Record was read.
func (d *DirtyObject) IsWholeUnit(shipped object.Version) bool {
	return d.siblings.isKnown && !d.siblings.latest.After(shipped)
}

// findLatestExcept returns a bound for the versions of every row but that of key.
func (s *versionSummary) findLatestExcept(key object.Key) object.Version {
	var id object.VersionID
	if key.IsVersion() {
		id = key.GetVersionID()
	}
	latest := s.latestOfOthers
	for _, row := range s.listRecent() {
		if row.id != id {
			latest = object.MaxVersion(latest, row.latest)
		}
	}
	return latest
}

// boundSiblings sets the siblings of rows, which have been read and have their needsUnit. It leaves them unknown
// for an object with several of rows, and instead loads what AppendUnit will read of that object into the row cache.
func (s *Shard) boundSiblings(rows []readAheadRow) (err error) {
	source := s.getView()
	if !source.state.hasSummaries() {
		return nil
	}
	var rowKeys, cachedKeys [][]byte
	var rowIndexes []int // Of each of rowKeys.
	for index := range rows {
		key, row := rows[index].entry.Key, &rows[index]
		if !row.needsUnit || row.firstIndex != index {
			continue
		}
		if row.hasGroup {
			cachedKeys = appendSiblingKeys(cachedKeys, key)
			continue
		}
		if !row.exists || !key.IsObjectOrVersion() { // An oversized row is read again later.
			continue
		}
		if row.siblings.latest, err = source.findPrefixVersion(key.GetObjectKey()); err != nil {
			return err
		}
		row.siblings.isKnown = true
		for rowKeys = appendSiblingKeys(rowKeys, key); len(rowIndexes) < len(rowKeys); {
			rowIndexes = append(rowIndexes, index)
		}
	}
	if err := s.table.Load().Prefetch(cachedKeys); err != nil {
		return err
	}
	var summary versionSummary
	var null storedRecord
	readError := s.table.Load().GetMany(rowKeys, func(index int, found rowstore.Row) {
		rowKey, bound := rowKeys[index], &rows[rowIndexes[index]].siblings
		switch {
		case rowKey[0] == prefixVersionSummary:
			err = cmp.Or(err, summary.decodeRow(rowKey, found))
			bound.latest = object.MaxVersion(bound.latest, summary.findLatestExcept(rows[rowIndexes[index]].entry.Key))
		case object.Namespace(rowKey[1]) == object.NamespaceObjects:
			err = cmp.Or(err, decodeValue(rowKey, found, &null))
			bound.latest = object.MaxVersion(bound.latest, null.Record.GetLatestVersion())
		default: // The object has key edits.
			bound.isKnown = false
		}
	})
	return cmp.Or(readError, err)
}

// appendSiblingKeys appends the keys of the rows that show whether the object of key has other records.
func appendSiblingKeys(rowKeys [][]byte, key object.Key) [][]byte {
	objectKey := key.GetObjectKey()
	if rowKeys = append(rowKeys, makeSummaryKey(objectKey), makeRecordKey(makeKeyEditSentinel(objectKey))); key != objectKey {
		rowKeys = append(rowKeys, makeRecordKey(objectKey))
	}
	return rowKeys
}
