package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/migrate"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/shard/rowqueue"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple ErasePurgedKeys
//msgp:ignore purgedKeyEraser

// maxErasureStepBytes is the size of the rows at which one PlanPurgedKeyErasure ends.
const maxErasureStepBytes = 32 << 10

// drainLogPrefixes are those of the rows that hold the keys of a drain log, in ascending order.
var drainLogPrefixes = []byte{rowkey.PrefixDirty, rowkey.PrefixDrainLog, rowkey.PrefixSuperseded}

// ErasePurgedKeys removes the keys that a prefix tombstone has deleted from rows of the drain logs. The leader
// proposes it before it collects that tombstone, when every earlier change has been logged. It has no result.
type ErasePurgedKeys struct {
	RowKeys [][]byte
}

// GetClusterVersion implements release.VersionedCommand.
func (*ErasePurgedKeys) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (c *ErasePurgedKeys) validate(int64) error {
	for _, rowKey := range c.RowKeys {
		if len(rowKey) == 0 || !slices.Contains(drainLogPrefixes, rowKey[0]) {
			return fmt.Errorf("row key %q is not part of a drain log", rowKey)
		}
	}
	return nil
}

func (c *ErasePurgedKeys) apply(tx *transaction) (any, error) {
	tx.buffers.dirty.Flush()
	for _, rowKey := range c.RowKeys {
		row, found, err := tx.batch.Get(rowKey)
		var erased []byte
		if found {
			row.Value = bytes.Clone(row.Value) // The lookups reuse the batch's buffer.
			erased, err = tx.getView().erasePurgedKeys(rowKey, row)
		}
		if err != nil {
			return nil, err
		}
		if erased != nil {
			tx.batch.Set(rowKey, erased, rowstore.Body{})
		}
	}
	return nil, nil
}

// erasePurgedKeys returns the value of row without its purged keys, or nil if it has none.
func (v view) erasePurgedKeys(rowKey []byte, row rowstore.Row) (erased []byte, err error) {
	hasChanged := false
	isPurged := func(key object.Key, since object.Version) bool {
		isPurged, lookupError := v.isPurgedSince(key, since)
		hasChanged, err = hasChanged || isPurged, errors.Join(err, lookupError)
		return isPurged
	}
	switch rowKey[0] {
	case rowkey.PrefixDirty:
		for value, rest := rowqueue.CutEntry(row.Value); value != nil && err == nil; value, rest = rowqueue.CutEntry(rest) {
			var entry DirtyEntry
			if _, err = entry.UnmarshalMsg(value); entry.Position < v.state.Dirty.Head && isPurged(entry.Key, entry.OldestChange.Version) {
				value = codec.Encode(new(DirtyEntry))
			}
			erased = rowqueue.AppendEntry(erased, value)
		}
	case rowkey.PrefixDrainLog:
		var logRow drainLogRow
		err = rowcodec.DecodeValue(rowKey, row, &logRow)
		logRow.Keys = slices.DeleteFunc(logRow.Keys, func(key DrainedKey) bool { return isPurged(key.Key, key.Since) })
		erased = codec.Encode(&logRow)
	case rowkey.PrefixSuperseded:
		var legacy migrate.SupersededKey
		if err = rowcodec.DecodeValue(rowKey, row, &legacy); isPurged(legacy.Key, object.Version{}) {
			erased = codec.Encode(new(migrate.SupersededKey))
		}
	}
	if err != nil || !hasChanged {
		return nil, err
	}
	return erased, nil
}

// isPurgedSince reports whether a prefix tombstone above since covers key, and no later write has created key again.
func (v view) isPurgedSince(key object.Key, since object.Version) (bool, error) {
	covering, err := v.findPrefixVersion(key)
	if err != nil || !covering.After(since) {
		return false, err
	}
	var row recordRow
	err = row.loadStored(v.rows, key)
	return !row.Record.IsVisible() || covering.After(row.Record.Content.Version), err
}

// MayLogPurgedKeys reports whether the shard has both a drain log and a prefix tombstone.
func (s *Shard) MayLogPurgedKeys() bool {
	state := s.published.Load()
	return len(state.Retention) > 0 && len(state.prefixes.Lengths) > 0
}

// PlanPurgedKeyErasure checks the next rows of the drain logs. It starts at from, which is empty at first, and returns a nil next at the end.
func (s *Shard) PlanPurgedKeyErasure(from []byte) (command ErasePurgedKeys, next []byte, err error) {
	current, byteCount := s.getView(), 0
	for _, prefix := range drainLogPrefixes {
		iterator, err := current.rows.NewIterator([]byte{prefix}, []byte{prefix + 1})
		if err != nil {
			return command, nil, err
		}
		for isValid := iterator.SeekGE(from); isValid && err == nil; isValid = iterator.Next() {
			if byteCount >= maxErasureStepBytes {
				return command, bytes.Clone(iterator.Key()), iterator.Close()
			}
			var erased []byte
			if erased, err = current.erasePurgedKeys(iterator.Key(), iterator.Row()); erased != nil {
				command.RowKeys = append(command.RowKeys, bytes.Clone(iterator.Key()))
			}
			byteCount += len(iterator.Row().Value)
		}
		if err := errors.Join(err, iterator.Close()); err != nil {
			return command, nil, err
		}
	}
	return command, nil, nil
}
