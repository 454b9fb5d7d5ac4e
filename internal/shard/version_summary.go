package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore versionSummary summarizedRow positionGap summaryDecoder

// An iterator over the versions of an object reads a block of every sstable that may have one. So each object with a row in
// object.NamespaceVersions also has a summary, which a point lookup finds. It is local to the cluster.

// prefixVersionSummary is the row prefix of: bucket, name -> versionSummary.
const prefixVersionSummary = 'V'

// maxRecentRowCount bounds versionSummary.recent.
const maxRecentRowCount = 4

// versionSummary describes the rows of one object in object.NamespaceVersions. CheckCounters verifies its invariants.
type versionSummary struct {
	// head is a row that is stored as visible, or zero. Every row above it is a tombstone, or is covered by a prefix tombstone.
	head             object.VersionID
	highest          object.VersionID // No row is above it.
	rowCount         uint64           // Tombstones included. The summary is deleted with the last row.
	latestDate       int64            // In Unix milliseconds. See getLatestDate; no row has a later one.
	mayHaveNullIndex bool             // If it is false, no row has one in prefixNullIndex.
	hasLifetimeIndex bool             // See hasLongHistory.
	// recent[:recentCount] are rows with their latest versions. No other row has a register above latestOfOthers.
	latestOfOthers object.Version
	recentCount    int
	recent         [maxRecentRowCount]summarizedRow
	gap            positionGap // It is valid, and stored, only unless isListed.
}

// positionGap is an open interval without a row. It lies beneath the uploads of the latest epoch, where the key edits of that epoch look for their target.
type positionGap struct{ low, high object.VersionID }

func (g positionGap) containsPosition(id object.VersionID) bool {
	return id.Compare(g.low) > 0 && id.Compare(g.high) < 0
}

// excludePosition keeps g valid when the row id is added. No other row is above highest.
func (g *positionGap) excludePosition(id, highest object.VersionID) {
	switch epoch := id.GetOrigin().Epoch; {
	case epoch > highest.GetOrigin().Epoch:
		*g = positionGap{low: highest, high: id}
	case !g.containsPosition(id):
	case epoch == g.high.GetOrigin().Epoch:
		g.high = id
	default:
		g.low = id
	}
}

type summarizedRow struct {
	id     object.VersionID
	latest object.Version
}

// makeSummaryKey returns the row key of the summary of the object that key belongs to.
func makeSummaryKey(key object.Key) []byte {
	key = key.GetObjectKey()
	return appendObjectKey(make([]byte, 0, objectKeyHeaderSize+len(key.Name)), prefixVersionSummary, key)
}

func (s *versionSummary) listRecent() []summarizedRow { return s.recent[:s.recentCount] }

func (s *versionSummary) hasHead() bool { return s.head != object.VersionID{} }

// isListed reports whether recent has every row.
func (s *versionSummary) isListed() bool { return s.rowCount == uint64(s.recentCount) }

// mayHaveRow reports false if no row is at position.
func (s *versionSummary) mayHaveRow(position object.VersionID) bool {
	if s.isListed() {
		return slices.ContainsFunc(s.listRecent(), func(row summarizedRow) bool { return row.id == position })
	}
	return position.Compare(s.highest) <= 0 && !s.gap.containsPosition(position)
}

// findNextPosition returns a position beneath the given one, such that no row lies between the two. It is zero if there is no lower row.
func (s *versionSummary) findNextPosition(position object.VersionID) (next object.VersionID, isKnown bool) {
	switch {
	case s.isListed():
		for _, row := range s.listRecent() {
			if row.id.Compare(position) < 0 && row.id.Compare(next) > 0 {
				next = row.id
			}
		}
		return next, true
	case position.Compare(s.highest) > 0:
		return s.highest, true
	}
	return s.gap.low, position == s.gap.high || s.gap.containsPosition(position)
}

// countNewRow precedes the first recordWrite of the row id.
func (s *versionSummary) countNewRow(id object.VersionID) {
	if s.isListed() && s.recentCount == maxRecentRowCount {
		var highest object.VersionID
		s.gap = positionGap{}
		for _, row := range s.recent {
			s.gap.excludePosition(row.id, highest)
			highest = slices.MaxFunc([]object.VersionID{highest, row.id}, object.VersionID.Compare)
		}
	}
	s.gap.excludePosition(id, s.highest)
	s.rowCount++
}

func (s *versionSummary) removeRecent(id object.VersionID) {
	s.recentCount = len(slices.DeleteFunc(s.listRecent(), func(row summarizedRow) bool { return row.id == id }))
}

func getLatestDate(record *object.Record) int64 {
	return max(record.Headers.ModifiedAt, record.GetDate().GetLatest())
}

// recordWrite accounts for record, which is stored in the row of version id. It never lowers the head.
func (s *versionSummary) recordWrite(id object.VersionID, record *object.Record) {
	if record.IsVisible() && id.Compare(s.head) > 0 {
		s.head = id
	}
	if id.Compare(s.highest) > 0 {
		s.highest = id
	}
	s.latestDate = max(s.latestDate, getLatestDate(record))
	s.removeRecent(id)
	added := summarizedRow{id: id, latest: record.GetLatestVersion()}
	if s.recentCount < maxRecentRowCount {
		s.recent[s.recentCount] = added
		s.recentCount++
		return
	}
	for index := range s.recent { // added ends as the row with the earliest change.
		if added.latest.After(s.recent[index].latest) {
			added, s.recent[index] = s.recent[index], added
		}
	}
	s.latestOfOthers = object.MaxVersion(s.latestOfOthers, added.latest)
}

func appendVersion(buffer []byte, version object.Version) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(version.Epoch)), version.Sequence)
}

func appendVersionID(buffer []byte, id object.VersionID) []byte {
	return appendVersion(appendVersion(buffer, id.Version), id.Source)
}

// The flags of an encoded versionSummary.
const (
	summaryMayHaveNullIndex = 1 << iota
	summaryHasGap
	summaryHasLifetimeIndex
)

// appendEncoding appends the fields as unsigned varints. The layout is part of the storage format.
func (s *versionSummary) appendEncoding(buffer []byte) []byte {
	buffer = appendVersionID(appendVersionID(buffer, s.head), s.highest)
	buffer = appendVersion(binary.AppendUvarint(binary.AppendUvarint(buffer, s.rowCount), uint64(s.latestDate)), s.latestOfOthers)
	var flags byte
	if s.mayHaveNullIndex {
		flags = summaryMayHaveNullIndex
	}
	if s.hasLifetimeIndex {
		flags |= summaryHasLifetimeIndex
	}
	if s.isListed() {
		buffer = append(buffer, flags)
	} else {
		buffer = appendVersionID(appendVersionID(append(buffer, flags|summaryHasGap), s.gap.low), s.gap.high)
	}
	for _, row := range s.listRecent() {
		buffer = appendVersion(appendVersionID(buffer, row.id), row.latest)
	}
	return buffer
}

// summaryDecoder reads a versionSummary or a keyEditIndex.
type summaryDecoder struct {
	data        []byte
	isTruncated bool
}

func (d *summaryDecoder) readInteger() uint64 {
	value, size := binary.Uvarint(d.data)
	d.data, d.isTruncated = d.data[max(size, 0):], d.isTruncated || size <= 0
	return value
}

func (d *summaryDecoder) readBytes() []byte {
	length := d.readInteger()
	value := d.data[:min(length, uint64(len(d.data)))]
	d.data, d.isTruncated = d.data[len(value):], d.isTruncated || uint64(len(value)) < length
	return value
}

func (d *summaryDecoder) readVersion() object.Version {
	return object.Version{Epoch: object.Epoch(d.readInteger()), Sequence: d.readInteger()}
}

func (d *summaryDecoder) readVersionID() object.VersionID {
	return object.VersionID{Version: d.readVersion(), Source: d.readVersion()}
}

func (s *versionSummary) decodeRow(rowKey []byte, row rowstore.Row) error {
	decoder := summaryDecoder{data: row.Value}
	s.head, s.highest = decoder.readVersionID(), decoder.readVersionID()
	s.rowCount, s.latestDate, s.latestOfOthers = decoder.readInteger(), int64(decoder.readInteger()), decoder.readVersion()
	flags := decoder.readInteger()
	s.hasLifetimeIndex = flags&summaryHasLifetimeIndex != 0
	if s.mayHaveNullIndex, s.gap = flags&summaryMayHaveNullIndex != 0, (positionGap{}); flags&summaryHasGap != 0 {
		s.gap = positionGap{low: decoder.readVersionID(), high: decoder.readVersionID()}
	}
	for s.recentCount = 0; len(decoder.data) > 0 && s.recentCount < maxRecentRowCount; s.recentCount++ {
		s.recent[s.recentCount] = summarizedRow{id: decoder.readVersionID(), latest: decoder.readVersion()}
	}
	if decoder.isTruncated || len(decoder.data) > 0 {
		return fmt.Errorf("decode row %q: %x is not a version summary", rowKey, row.Value)
	}
	return nil
}

// loadRow replaces s by the summary at rowKey, which is empty if the object has no row.
func (s *versionSummary) loadRow(rows rowReader, rowKey []byte) error {
	row, found, err := rows.Get(rowKey)
	if !found {
		*s = versionSummary{}
		return err
	}
	return s.decodeRow(rowKey, row)
}

// hasSummaries reports whether the summaries cover every row. Until then no read uses them.
func (s *state) hasSummaries() bool { return bytes.Equal(s.VersionsSummarizedBelow, versionRowsEnd) }

// isSummarized reports whether the summaries cover rowKey, the key of a version or of a key edit.
func (s *state) isSummarized(rowKey []byte) bool {
	return bytes.Compare(rowKey, s.VersionsSummarizedBelow) < 0
}

// loadSummary loads the summary of the object key. It reports false if there are no summaries yet, or after an error.
func (v view) loadSummary(key object.Key, summary *versionSummary) (isKnown bool, err error) {
	if !v.state.hasSummaries() {
		return false, nil
	}
	if v.versionCache == nil {
		err = summary.loadRow(v.rows, makeSummaryKey(key))
		return err == nil, err
	}
	cached, err := v.versionCache.loadSummary(v.rows, key)
	*summary = *cached
	return err == nil, err
}

// updateSummary follows each change to row, and updates row.exists if that is a version or a key edit. stored is nil if the row was deleted.
func (tx *transaction) updateSummary(row *recordRow, stored *object.Record) error {
	if row.key.GetNamespace() == object.NamespaceKeyEdits {
		return tx.updateKeyEditIndex(row, stored != nil)
	}
	cache := &tx.buffers.versions
	cache.recordNullRow(row.key, stored != nil)
	if !row.key.IsVersion() || !tx.state.isSummarized(row.rowKey) || (stored == nil && !row.exists) {
		return nil
	}
	key, id := row.key.GetObjectKey(), row.key.GetVersionID()
	summary, err := cache.loadSummary(tx.batch, key)
	if err != nil {
		return err
	}
	if !row.exists {
		summary.countNewRow(id)
	}
	staysVisible := row.exists && stored != nil && stored.IsVisible() && stored.Content.Version == row.storedVersion
	row.exists = stored != nil
	tx.updateNullIndex(summary, row.key, stored)
	if !staysVisible {
		if err := tx.updateLifetimeIndex(summary, row.key, stored); err != nil {
			return err
		}
	}
	hasOtherRows := summary.rowCount > 1
	switch {
	case stored != nil:
		summary.recordWrite(id, stored)
	case hasOtherRows:
		summary.rowCount--
		summary.removeRecent(id)
	default:
		*summary = versionSummary{}
		tx.batch.Delete(cache.rowKey)
		return nil
	}
	if id == summary.head && (stored == nil || !stored.IsVisible()) {
		if summary.head = (object.VersionID{}); hasOtherRows {
			if err := tx.findHeadBeneath(key, id, summary); err != nil {
				return err
			}
		}
	}
	tx.buffers.value = summary.appendEncoding(tx.buffers.value[:0])
	tx.batch.Set(cache.rowKey, tx.buffers.value, rowstore.Body{})
	return nil
}

// findHeadBeneath sets the head of summary, which is zero, to the highest visible version of the object key beneath removed.
// It ignores a row that SummarizeVersions has yet to reach, whose removal would not update the summary.
func (tx *transaction) findHeadBeneath(key object.Key, removed object.VersionID, summary *versionSummary) error {
	return tx.scanVersionRows(tx.getCursorSource(), key, removed, func(record *object.Record) bool {
		if position := record.GetPosition(); tx.state.isSummarized(makeRecordKey(key.MakeVersionKey(position))) {
			summary.head = position
		}
		return false
	})
}
