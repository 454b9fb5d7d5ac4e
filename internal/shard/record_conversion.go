package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple SummarizeVersions

// maxConversionLength is the number of rows in one SummarizeVersions or DigestRecords. It limits how long the command delays a user's write.
const maxConversionLength = 512

// The row keys that bound the records of object.NamespaceVersions and object.NamespaceKeyEdits.
var (
	versionRowsStart = []byte{prefixRecord, byte(object.NamespaceVersions)}
	versionRowsEnd   = []byte{prefixRecord, byte(object.NamespaceKeyEdits + 1)}
)

// SummarizeVersions adds the next versions and key edits to the summaries and indexes of their objects, which later
// writes keep current. Cluster versions before release.VersionSettledKeys had no summaries. It has no result.
type SummarizeVersions struct {
	RowLimit int
}

// GetClusterVersion implements release.VersionedCommand.
func (*SummarizeVersions) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (c *SummarizeVersions) apply(tx *transaction) (any, error) {
	return nil, tx.convertRecords(&tx.state.VersionsSummarizedBelow, versionRowsStart, c.RowLimit, func(row *recordRow) error {
		return tx.updateSummary(row, &row.Record)
	})
}

// convertRecords advances *position, a row key, over up to rowLimit records between start and versionRowsEnd.
// It passes each to convert as a row that did not exist, while *position is at the end.
func (tx *transaction) convertRecords(position *[]byte, start []byte, rowLimit int, convert func(*recordRow) error) (err error) {
	rows, err := tx.batch.NewIterator(start, versionRowsEnd)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	start, *position = *position, versionRowsEnd
	var row recordRow
	for rowCount, isValid := 0, rows.SeekGE(start); isValid; rowCount, isValid = rowCount+1, rows.Next() {
		if rowCount >= min(rowLimit, maxConversionLength) {
			*position = bytes.Clone(rows.Key())
			break
		}
		row.key, row.rowKey, row.exists = decodeRecordKey(rows.Key()), rows.Key(), false
		if err := decodeValue(row.rowKey, rows.Row(), &row.storedRecord); err != nil {
			return err
		}
		if err := convert(&row); err != nil {
			return err
		}
	}
	return nil
}

// PlanSummaries returns the next SummarizeVersions, or nil if every version is summarized.
func (s *Shard) PlanSummaries() (*SummarizeVersions, error) {
	if s.published.Load().hasSummaries() {
		return nil, nil
	}
	return &SummarizeVersions{RowLimit: maxConversionLength}, nil
}
