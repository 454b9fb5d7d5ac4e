package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
)

//msgp:vartuple CountUsage SummarizeVersions

// maxCountLength is the number of rows in one CountUsage. It limits how long the command delays a user's write.
const maxCountLength = 512

// CountUsage adds the uncounted records below EndRowKey to the usage of their buckets, which
// later writes keep current. The first storage format had no counters. It has no result.
type CountUsage struct {
	EndRowKey []byte
}

func (c *CountUsage) apply(tx *transaction) (any, error) {
	start := tx.state.getFirstUncountedKey()
	if bytes.Compare(c.EndRowKey, start) <= 0 || bytes.Compare(c.EndRowKey, objectRowsEnd) > 0 {
		return nil, nil
	}
	tx.state.UsageCountedBelow = c.EndRowKey
	return nil, rowcodec.ScanValues(tx.table.Load(), start, c.EndRowKey, func(rowKey []byte, stored *storedRecord) bool {
		tx.buffers.usage.addChange(rowKey, measureRecord(&stored.Record))
		return true
	})
}

func (s *state) getFirstUncountedKey() []byte {
	if len(s.UsageCountedBelow) == 0 {
		return []byte{rowkey.PrefixRecord}
	}
	return s.UsageCountedBelow
}

// PlanCount returns the next CountUsage, or nil if every record is counted.
func (s *Shard) PlanCount() (*CountUsage, error) {
	start := s.published.Load().getFirstUncountedKey()
	if bytes.Equal(start, objectRowsEnd) {
		return nil, nil
	}
	command, rowCount := &CountUsage{EndRowKey: objectRowsEnd}, 0
	err := rowcodec.ScanValues(s.table.Load(), start, objectRowsEnd, func(rowKey []byte, _ *storedRecord) bool {
		if rowCount++; rowCount > maxCountLength {
			command.EndRowKey = bytes.Clone(rowKey)
		}
		return rowCount <= maxCountLength
	})
	return command, err
}

// maxSummarizeLength is the number of rows in one SummarizeVersions. It limits how long the command delays a user's write.
const maxSummarizeLength = 256

// SummarizeVersions adds the next rows of cluster version 2 to the summaries. From the
// first such command on, every change keeps the summaries current. It has no result.
type SummarizeVersions struct{}

// GetClusterVersion implements release.VersionedCommand.
func (*SummarizeVersions) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (*SummarizeVersions) apply(tx *transaction) (any, error) {
	start := tx.state.SummarizedBelow
	if len(start) == 0 {
		start = summarizedRowsStart
	}
	tx.state.SummarizedBelow = summarizedRowsEnd
	var updateError error
	rowCount := 0
	err := rowcodec.ScanValues(tx.batch, start, summarizedRowsEnd, func(rowKey []byte, stored *storedRecord) bool {
		if rowCount++; rowCount > maxSummarizeLength {
			tx.state.SummarizedBelow = bytes.Clone(rowKey)
			return false
		}
		updateError = tx.updateSummary(rowkey.DecodeObject(rowKey), &stored.Record)
		return updateError == nil
	})
	return nil, errors.Join(err, updateError)
}

// PlanSummaries returns the next SummarizeVersions, or nil if every version is summarized.
func (s *Shard) PlanSummaries() (*SummarizeVersions, error) {
	if s.published.Load().isSummarized() {
		return nil, nil
	}
	return new(SummarizeVersions), nil
}
