package shard

import (
	"bytes"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple epochRetention StartRetention ExpireRetention
//msgp:ignore RetentionPeriod

// An epoch's drain log and retained copies expire together. The retention period starts
// when the shard's leader has seen the last addition to either.

// epochRetention describes what a shard retains of one epoch.
type epochRetention struct {
	Epoch      object.Epoch
	Log        queue // The indexes of the drain log's rows.
	Entries    queue // The positions in the dirty list to which those rows refer.
	CopyCount  int64
	StartedAt  int64 // Unix milliseconds; zero after an addition.
	IsExpiring bool
}

// findRetention returns nil if nothing of epoch is retained.
func (s *state) findRetention(epoch object.Epoch) *epochRetention {
	if index := slices.IndexFunc(s.Retention, func(r epochRetention) bool { return r.Epoch == epoch }); index >= 0 {
		return &s.Retention[index]
	}
	return nil
}

// extendRetention prepares for an addition to what is retained of epoch.
func (tx *transaction) extendRetention(epoch object.Epoch) *epochRetention {
	if retention := tx.state.findRetention(epoch); retention != nil {
		retention.StartedAt = 0
		return retention
	}
	tx.state.Retention = append(tx.state.Retention, epochRetention{Epoch: epoch})
	return &tx.state.Retention[len(tx.state.Retention)-1]
}

// RetentionPeriod says when the retention period of Epoch started.
type RetentionPeriod struct {
	Epoch     object.Epoch
	StartedAt int64 // Unix milliseconds; zero if it awaits a StartRetention.
}

// ListRetentionPeriods returns the periods of the epochs of which anything is retained.
func (s *Shard) ListRetentionPeriods() (periods []RetentionPeriod) {
	for _, retention := range s.published.Load().Retention {
		periods = append(periods, RetentionPeriod{Epoch: retention.Epoch, StartedAt: retention.StartedAt})
	}
	return periods
}

// HasRetainedCopies reports whether the shard retains a superseded object. Only this cluster has it.
func (s *Shard) HasRetainedCopies() bool {
	return slices.ContainsFunc(s.published.Load().Retention, func(r epochRetention) bool { return r.CopyCount > 0 })
}

// CountRetainedCopies returns the number of retained copies of all epochs.
func (s *Shard) CountRetainedCopies() (count int64) {
	for _, retention := range s.published.Load().Retention {
		count += retention.CopyCount
	}
	return count
}

// StartRetention starts the retention period of Epoch, unless it is running. It has no result.
type StartRetention struct {
	Epoch object.Epoch
	Time  int64 // Unix milliseconds.
}

func (c *StartRetention) apply(tx *transaction) (any, error) {
	if retention := tx.state.findRetention(c.Epoch); retention != nil && retention.StartedAt == 0 {
		retention.StartedAt = c.Time
	}
	return nil, nil
}

// ExpireRetention deletes one row of the drain log of Epoch, and its copies in the given
// retained rows. It has no effect if the period has restarted, and no result.
type ExpireRetention struct {
	Epoch     object.Epoch
	StartedAt int64
	RowKeys   [][]byte
}

func (c *ExpireRetention) apply(tx *transaction) (any, error) {
	retention := tx.state.findRetention(c.Epoch)
	if retention == nil || retention.StartedAt != c.StartedAt {
		return nil, nil
	}
	retention.IsExpiring, tx.state.ExpiredThrough = true, max(tx.state.ExpiredThrough, c.Epoch)
	for _, rowKey := range c.RowKeys {
		retained, err := tx.loadRetained(rowKey)
		if err == nil {
			err = tx.deleteCopies(retained, func(candidate retainedCopy) bool { return candidate.Epoch == c.Epoch })
		}
		if err != nil {
			return nil, err
		}
	}
	err := tx.deleteOldestLogRow(retention)
	if retention.CopyCount == 0 && retention.Log.isEmpty() {
		if index, found := searchCounters(tx.state.Counters, c.Epoch); found {
			tx.deleteLegacyKeys(&tx.state.Counters[index])
		}
		tx.state.Retention = slices.DeleteFunc(tx.state.Retention, func(r epochRetention) bool { return r.Epoch == c.Epoch })
	}
	return nil, err
}

// PlanExpiry returns the next command that expires period, and where to continue. from is nil at
// first. The command is nil once nothing of the epoch is left, or its period has restarted.
func (s *Shard) PlanExpiry(period RetentionPeriod, from []byte) (command *ExpireRetention, next []byte, err error) {
	retention := s.published.Load().findRetention(period.Epoch)
	if retention == nil || retention.StartedAt != period.StartedAt {
		return nil, nil, nil
	}
	command = &ExpireRetention{Epoch: period.Epoch, StartedAt: period.StartedAt}
	if retention.CopyCount > 0 {
		next, err = s.scanRetained(period.Epoch, []byte{prefixRetained}, from, func(rowKey []byte, _ *retainedContent) error {
			command.RowKeys = append(command.RowKeys, bytes.Clone(rowKey))
			return nil
		})
	}
	return command, next, err
}
