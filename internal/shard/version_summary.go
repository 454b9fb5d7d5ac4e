package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple versionSummary

// An iterator over the versions of an object reads a block of every sstable that has one. So each object with a row in
// object.NamespaceVersions also has a summary, which point lookups find in memory. It is local to the cluster.

// maxHeadSearchLength is the number of tombstones after which findHead settles for one.
const maxHeadSearchLength = 64

// The row keys that bound the records of object.NamespaceVersions and object.NamespaceKeyEdits.
var (
	summarizedRowsStart = []byte{rowkey.PrefixRecord, byte(object.NamespaceVersions)}
	summarizedRowsEnd   = []byte{rowkey.PrefixRecord, byte(object.NamespaceKeyEdits + 1)}
)

// versionSummary describes the rows of one object in object.NamespaceVersions.
//
// Invariant: the row of the head exists, and no version above it is visible.
type versionSummary struct {
	HeadVersion, HeadSource object.Version // The object.VersionID of the head.
	IsHeadVisible           bool
	Latest                  object.Version // No row has a later register.
	LatestOfOthers          object.Version // The same without the head. If it is zero, the head is the only row.
}

func (s *versionSummary) getHead() object.VersionID {
	return object.VersionID{Version: s.HeadVersion, Source: s.HeadSource}
}

func (s *versionSummary) isEmpty() bool { return s.getHead() == object.VersionID{} }

func (s *versionSummary) hasOthers() bool { return s.LatestOfOthers != object.Version{} }

func (s *versionSummary) setHead(id object.VersionID, isVisible bool) {
	if id != s.getHead() {
		s.LatestOfOthers = s.Latest
	}
	s.HeadVersion, s.HeadSource, s.IsHeadVisible = id.Version, id.Source, isVisible
}

func (s *state) isSummarized() bool { return bytes.Equal(s.SummarizedBelow, summarizedRowsEnd) }

// loadSummary returns the summary of an object, which is empty if that has no versions.
func (v view) loadSummary(key object.Key) (summary versionSummary, isKnown bool, err error) {
	if !v.state.isSummarized() {
		return summary, false, nil
	}
	_, err = rowcodec.GetValue(v.rows, rowkey.MakeSummary(key), &summary)
	return summary, true, err
}

// mayHaveRecords reports false if bucket has no record. Its ID includes object.NamespaceVersions or object.NamespaceKeyEdits.
func (v view) mayHaveRecords(bucket object.BucketID) (bool, error) {
	first := object.Key{Bucket: bucket}
	if v.state.isSummarized() { // Key edits are temporary, so their marker alone would keep a bucket slow for good.
		if _, found, err := v.rows.Get(rowkey.AppendPosition(nil, rowkey.PrefixUsedNamespace, uint64(bucket))); !found || first.IsVersion() {
			return found, err
		}
	}
	rows, err := v.rows.NewIterator(rowkey.MakeRecord(first), rowkey.MakeRecord(makePrefixEnd(first)))
	if err != nil {
		return false, err
	}
	return rows.First(), rows.Close()
}

// updateSummary follows each change to the row of key. stored is nil if the row was deleted.
func (tx *transaction) updateSummary(key object.Key, stored *object.Record) error {
	if key.IsObject() || !key.IsInUnit() || len(tx.state.SummarizedBelow) == 0 {
		return nil
	}
	if tx.batch.Set(tx.batch.MakePositionKey(rowkey.PrefixUsedNamespace, uint64(key.Bucket)), nil, rowstore.Body{}); !key.IsVersion() {
		return nil
	}
	id, rowKey, summary := key.GetVersionID(), rowkey.MakeSummary(key.GetObjectKey()), new(versionSummary)
	if _, err := rowcodec.GetValue(tx.batch, rowKey, summary); err != nil || stored == nil && id != summary.getHead() {
		return err
	}
	var needsSearch bool
	if stored != nil {
		needsSearch = summary.addRecord(id, stored)
	} else {
		needsSearch = summary.hasOthers()
		summary.setHead(object.VersionID{}, false)
	}
	if needsSearch {
		head, isVisible, err := tx.getView().findHead(key.GetObjectKey())
		if err != nil {
			return err
		}
		summary.setHead(head, isVisible)
	}
	if summary.isEmpty() {
		tx.batch.Delete(rowKey)
	} else {
		tx.batch.SetValue(rowKey, summary)
	}
	return nil
}

// addRecord accounts for the record of version id. It reports whether a visible version may have become the better head.
func (s *versionSummary) addRecord(id object.VersionID, record *object.Record) (needsSearch bool) {
	latest := record.GetLatestVersion()
	if s.isEmpty() || id == s.getHead() || record.IsVisible() && id.Compare(s.getHead()) > 0 {
		s.setHead(id, record.IsVisible())
		needsSearch = !s.IsHeadVisible && s.hasOthers()
	} else {
		s.LatestOfOthers = object.MaxVersion(s.LatestOfOthers, latest)
		needsSearch = !s.IsHeadVisible && record.IsVisible()
	}
	s.Latest = object.MaxVersion(s.Latest, latest)
	return needsSearch
}

// findHead returns the highest visible version of an object, or else the last tombstone that it has read, or zero.
func (v view) findHead(key object.Key) (head object.VersionID, isVisible bool, err error) {
	prefix := key.MakeUnitPrefix(object.NamespaceVersions)
	iterator, err := v.openRecordIterator(rowkey.MakeRecord(prefix), rowkey.MakeRecord(makePrefixEnd(prefix)))
	if err != nil {
		return head, false, err
	}
	defer func() { err = errors.Join(err, iterator.close()) }()
	var stored storedRecord
	for rowCount, isValid := 1, iterator.rows.First(); isValid; rowCount, isValid = rowCount+1, iterator.rows.Next() {
		versionKey, err := iterator.decodeCurrent(&stored)
		if head = versionKey.GetVersionID(); err != nil || stored.Record.IsVisible() || rowCount == maxHeadSearchLength {
			return head, stored.Record.IsVisible(), err
		}
	}
	return head, false, nil
}
