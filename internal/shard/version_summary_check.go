package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// countSummary adds what the summary in row says about the rows of its object.
func (r *recount) countSummary(rowKey []byte, row rowstore.Row) error {
	var summary versionSummary
	err := summary.decodeRow(rowKey, row)
	r.addStored(rowKey, "rowCount", int64(summary.rowCount))
	r.addStored(rowKey, "recentCount", int64(summary.recentCount))
	if summary.hasHead() {
		r.addStored(rowKey, "the number of visible heads", 1)
	}
	if summary.rowCount == 0 {
		r.addStored(rowKey, "the number of summaries without a row", 1)
	}
	return err
}

// countVersion compares the record at rowKey with the summary of its object, if that covers it.
func (r *recount) countVersion(rowKey []byte, record *object.Record) error {
	key := decodeRecordKey(rowKey)
	if !key.IsVersion() || !r.state.isSummarized(rowKey) {
		return nil
	}
	var summary versionSummary
	id, summaryKey, shown := key.GetVersionID(), makeSummaryKey(key), *record
	covering, err := view{rows: r.rows, state: &r.state}.findCoveringVersion(key)
	if err := cmp.Or(err, summary.loadRow(r.rows, summaryKey)); err != nil {
		return err
	}
	applyCoveringVersion(&shown, covering)
	r.addRecomputed(summaryKey, "rowCount", 1)
	if id == summary.head && record.IsVisible() {
		r.addRecomputed(summaryKey, "the number of visible heads", 1)
	}
	if id.Compare(summary.highest) > 0 || (id.Compare(summary.head) > 0 && shown.IsVisible()) {
		r.addRecomputed(summaryKey, "the number of rows above highest, or visible above head,", 1)
	}
	if isLong := summary.hasLifetimeIndex || summary.rowCount > r.state.ShortHistoryLength; isLong && r.state.hasLifetimeIndexes() && getLifetimeEnd(key, record) != (object.Version{}) {
		r.addRecomputed(summaryKey, "the number of rows in the lifetime index", 1)
	}
	if !summary.mayHaveRow(id) {
		r.addRecomputed(summaryKey, "the number of rows that mayHaveRow denies", 1)
	}
	if record.Content.Flags.MayCoverVersions() {
		r.addRecomputed(makeNullIndexKey(key), "the row count", 1)
	}
	if getLatestDate(record) > summary.latestDate {
		r.addRecomputed(summaryKey, "the number of rows after latestDate", 1)
	}
	if latest := record.GetLatestVersion(); slices.Contains(summary.listRecent(), summarizedRow{id: id, latest: latest}) {
		r.addRecomputed(summaryKey, "recentCount", 1)
	} else if latest.After(summary.latestOfOthers) {
		r.addRecomputed(summaryKey, "the number of other rows above latestOfOthers", 1)
	}
	return nil
}
