package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple SummarizeVersions

// maxSummarizeLength is the number of rows in one SummarizeVersions. It limits how long the command delays a user's write.
const maxSummarizeLength = 256

// The row keys that bound the records of object.NamespaceVersions.
var (
	versionRowsStart = []byte{prefixRecord, byte(object.NamespaceVersions)}
	versionRowsEnd   = []byte{prefixRecord, byte(object.NamespaceVersions + 1)}
)

// SummarizeVersions adds the next versions to the summaries of their objects, which later writes
// keep current. Cluster versions before release.VersionSettledKeys had no summaries. It has no result.
type SummarizeVersions struct {
	RowLimit int
}

// GetClusterVersion implements release.VersionedCommand.
func (*SummarizeVersions) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (c *SummarizeVersions) apply(tx *transaction) (_ any, err error) {
	if tx.state.hasSummaries() {
		return nil, nil
	}
	rows, err := tx.batch.NewIterator(versionRowsStart, versionRowsEnd)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	start := tx.state.VersionsSummarizedBelow
	tx.state.VersionsSummarizedBelow = versionRowsEnd
	var row recordRow
	for rowCount, isValid := 0, rows.SeekGE(start); isValid; rowCount, isValid = rowCount+1, rows.Next() {
		if rowCount >= min(c.RowLimit, maxSummarizeLength) {
			tx.state.VersionsSummarizedBelow = bytes.Clone(rows.Key())
			break
		}
		row.key, row.rowKey, row.exists = decodeRecordKey(rows.Key()), rows.Key(), false
		if err := decodeValue(row.rowKey, rows.Row(), &row.storedRecord); err != nil {
			return nil, err
		}
		if err := tx.updateSummary(&row, &row.Record); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// PlanSummaries returns the next SummarizeVersions, or nil if every version is summarized.
func (s *Shard) PlanSummaries() (*SummarizeVersions, error) {
	if s.published.Load().hasSummaries() {
		return nil, nil
	}
	return &SummarizeVersions{RowLimit: maxSummarizeLength}, nil
}
