package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple sweepProgress SweepPrefixes SweepStep

// maxSweepLength is the number of prefixes and rows in one SweepPrefixes. It limits how
// long the command delays a user's write.
const maxSweepLength = 256

// sweepProgress is stored for each prefix tombstone that is not yet merged into every
// row under it. It is local to the cluster.
type sweepProgress struct {
	Version    object.Version // Of the prefix tombstone.
	NextRowKey []byte         // The rows below it are swept.
}

// restartSweep schedules the sweep of the prefix tombstone in row, which is rising to version.
func (tx *transaction) restartSweep(row *recordRow, version object.Version) error {
	if !row.exists {
		tx.countPrefix(row.key.Name, 1)
	}
	sweepKey := makeSweepKey(row.key)
	_, isScheduled, err := tx.batch.Get(sweepKey)
	if !isScheduled {
		tx.countSweep(1)
	}
	tx.setValue(sweepKey, &sweepProgress{Version: version})
	return err
}

// SweepPrefixes raises the stable version, and merges prefix tombstones into rows
// that they cover. It never clears a dirty entry, and has no result.
type SweepPrefixes struct {
	Stable object.Version // As in CollectTombstones.
	Steps  []SweepStep
	// Time and ClusterVersion are as in CollectTombstones.
	Time           int64
	ClusterVersion release.ClusterVersion
}

// SweepStep advances the sweep of one prefix tombstone.
type SweepStep struct {
	Prefix  object.Key // In object.NamespacePrefixes.
	Version object.Version
	RowKeys [][]byte // All covered rows from the sweep's position up to the last of these.
	IsLast  bool
}

func (s *SweepPrefixes) apply(tx *transaction) (any, error) {
	tx.state.raiseStable(s.Stable)
	for index := range s.Steps {
		step := &s.Steps[index]
		for _, rowKey := range step.RowKeys {
			if err := tx.sweepRow(rowKey, s.Time, s.ClusterVersion); err != nil {
				return nil, err
			}
		}
		if err := tx.advanceSweep(step); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// sweepRow stores what reads of a record already return. A tombstone that could be collected
// is not stored: at or below the stable version it is not dirty, and the peer has the delete.
func (tx *transaction) sweepRow(rowKey []byte, now int64, clusterVersion release.ClusterVersion) error {
	switch rowKey[0] {
	case prefixLocalUpload:
		_, err := tx.sweepLocalUpload(rowKey)
		return err
	case prefixRetained:
		return tx.sweepRetained(rowKey)
	}
	row, err := tx.loadRecord(decodeRecordKey(rowKey))
	switch {
	case err != nil || !row.exists || row.storedVersion == row.Record.Content.Version:
		return err
	case row.isSelfCopy():
		// A self-copy can be above the purge, so its offer may arrive after the peer has collected that. Its tombstone must follow.
		row.DirtyPosition = tx.state.Dirty.Tail
		if err := tx.enqueueDirty(DirtyEntry{Key: row.key, OldestChange: ChangeStamp{Time: now}}); err != nil {
			return err
		}
		fallthrough
	case row.Record.GetLatestVersion().After(tx.state.Stable), row.Record.GetDate().DelaysCollection(now):
		return tx.replaceRecord(row, &row.Record, rowstore.Body{})
	}
	if err := tx.recordCollectedDate(row, now, clusterVersion); err != nil {
		return err
	}
	if err := tx.scheduleCeilingCollection(row.key, row.Record.GetLatestVersion()); err != nil {
		return err
	}
	return tx.removeRecord(row)
}

func (r *recordRow) isSelfCopy() bool {
	return r.key.IsVersion() && r.key.GetVersionID().Source != object.Version{}
}

// advanceSweep stores the position after step, unless a newer tombstone has restarted the
// sweep. The last step makes the prefix tombstone eligible for collection.
func (tx *transaction) advanceSweep(step *SweepStep) error {
	var progress sweepProgress
	sweepKey := makeSweepKey(step.Prefix)
	if found, err := getValue(tx.batch, sweepKey, &progress); err != nil || !found || progress.Version != step.Version {
		return err
	}
	if step.IsLast {
		tx.batch.Delete(sweepKey)
		tx.countSweep(-1)
		return tx.scheduleCollection(step.Prefix, step.Version)
	}
	if count := len(step.RowKeys); count > 0 {
		progress.NextRowKey = append(bytes.Clone(step.RowKeys[count-1]), 0)
		tx.setValue(sweepKey, &progress)
	}
	return nil
}

// PlanSweep returns the next steps of the sweeps whose prefixes are at or above from.
func (s *Shard) PlanSweep(from object.Key) (steps []SweepStep, err error) {
	if s.published.Load().prefixes.UnsweptCount == 0 {
		return nil, nil
	}
	table, remaining := s.table.Load(), maxSweepLength
	// A step's rows are read after its progress. Any row that it misses was written
	// later, and so with the prefix tombstone merged in.
	scanError := scanValues(table, makeSweepKey(from), []byte{prefixSweep + 1}, func(sweepKey []byte, progress *sweepProgress) bool {
		step := SweepStep{Prefix: decodeRecordKey(sweepKey), Version: progress.Version}
		step.RowKeys, err = listCoveredRows(table, step.Prefix.GetObjectKey(), progress.NextRowKey, remaining)
		step.IsLast = len(step.RowKeys) < remaining
		steps, remaining = append(steps, step), remaining-len(step.RowKeys)-1
		return err == nil && remaining > 0
	})
	return steps, errors.Join(err, scanError)
}

// listCoveredRows returns the keys of up to limit rows under prefix, starting at row key from.
func listCoveredRows(table *rowstore.Table, prefix object.Key, from []byte, limit int) (rowKeys [][]byte, err error) {
	for _, lower := range [][]byte{ // In ascending order.
		appendObjectKey(nil, prefixLocalUpload, prefix), makeRecordKey(prefix), makeRecordKey(prefix.MakeUploadPrefix()), makeRecordKey(prefix.MakeVersionPrefix()), appendObjectKey(nil, prefixRetained, prefix),
	} {
		iterator, err := table.NewIterator(lower, makeUpperBound(lower))
		if err != nil {
			return nil, err
		}
		for isValid := iterator.SeekGE(from); isValid && len(rowKeys) < limit; isValid = iterator.Next() {
			rowKeys = append(rowKeys, bytes.Clone(iterator.Key()))
		}
		if err := iterator.Close(); err != nil {
			return nil, err
		}
	}
	return rowKeys, nil
}
