package shard

import (
	"bytes"
	"errors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore DrainLogScan scanPhase epochPage purgeFilter

const (
	// maxScanStepBytes is the size of the rows at which one step of a DrainLogScan ends.
	maxScanStepBytes = 16 << 10
	purgeFilterBits  = 1 << 22
)

// DrainLogScan finds the keys that the drain logs keep without need: those that they do not list, and those that a purge has deleted.
type DrainLogScan struct {
	shard     *Shard
	dirtyHead uint64      // At the start of the scan. Every result below it had been logged.
	phases    []scanPhase // Those that remain.
	purges    purgeFilter
	// resultMasks has a bit for each entry of a page for which the epoch's log has a result.
	resultMasks map[epochPage]uint16
}

// scanPhase visits the rows in [lower, upper). visitRow returns the offsets of the keys to erase.
type scanPhase struct {
	lower, upper []byte
	visitRow     func(rowKey []byte, row rowstore.Row) (offsets []uint64, err error)
}

type epochPage struct {
	epoch object.Epoch
	start uint64
}

// purgeFilter is a Bloom filter of hashPrefix. It saves most lookups in the purge history. Nil is empty.
type purgeFilter []byte

func (f *purgeFilter) addHash(hash uint64) {
	if *f == nil {
		*f = make(purgeFilter, purgeFilterBits/8)
	}
	(*f)[hash%purgeFilterBits/8] |= 1 << (hash % 8)
}

func (f *purgeFilter) mayCoverKey(key object.Key) bool {
	for length := 0; *f != nil && length <= len(key.Name); length++ {
		hash := hashPrefix(object.Key{Bucket: key.Bucket, Name: key.Name[:length]}.MakePrefixKey())
		if (*f)[hash%purgeFilterBits/8]&(1<<(hash%8)) != 0 {
			return true
		}
	}
	return false
}

// NewDrainLogScan starts a scan. It finds the keys of the purges whose tombstones have been collected.
func (s *Shard) NewDrainLogScan() *DrainLogScan {
	state := s.published.Load()
	scan := &DrainLogScan{shard: s, dirtyHead: state.Dirty.Head, resultMasks: map[epochPage]uint16{}}
	if len(state.Retention) > 0 {
		scan.phases = []scanPhase{
			{[]byte{prefixPurgeHistory}, []byte{prefixPurgeHistory + 1}, scan.visitPurge},
			{[]byte{prefixDrainLog}, []byte{prefixDrainLog + 1}, scan.visitLogRow},
			{[]byte{prefixSuperseded}, []byte{prefixSuperseded + 1}, scan.visitLegacyKey},
			{[]byte{prefixDirty}, appendPositionKey(nil, prefixDirty, state.Dirty.Head), scan.visitDirtyPage},
		}
	}
	return scan
}

// IsFinished reports whether the scan has visited every row.
func (s *DrainLogScan) IsFinished() bool { return len(s.phases) == 0 }

// PlanErasure visits the next rows of an unfinished scan. The command may be empty.
func (s *DrainLogScan) PlanErasure() (command EraseDrainedKeys, err error) {
	phase := &s.phases[0]
	iterator, err := s.shard.table.Load().NewIterator(phase.lower, phase.upper)
	if err != nil {
		return command, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for isValid, byteCount := iterator.First(), 0; isValid; isValid = iterator.Next() {
		rowKey := bytes.Clone(iterator.Key())
		if byteCount >= maxScanStepBytes {
			phase.lower = rowKey
			return command, nil
		}
		byteCount += len(iterator.Row().Value)
		if offsets, err := phase.visitRow(rowKey, iterator.Row()); err != nil {
			return command, err
		} else if len(offsets) > 0 {
			command.Rows = append(command.Rows, ErasedKeys{RowKey: rowKey, Offsets: offsets})
		}
	}
	s.phases = s.phases[1:]
	return command, nil
}

func (s *DrainLogScan) visitPurge(rowKey []byte, row rowstore.Row) ([]uint64, error) {
	var slot purgeSlot
	err := decodeValue(rowKey, row, &slot)
	s.purges.addHash(slot.Hash)
	return nil, err
}

func (s *DrainLogScan) visitLogRow(rowKey []byte, row rowstore.Row) (offsets []uint64, _ error) {
	var logRow drainLogRow
	if err := decodeValue(rowKey, row, &logRow); err != nil {
		return nil, err
	}
	epoch := object.Epoch(decodePositionKey(rowKey))
	for offset, result := range logRow.Results {
		if position := logRow.From + uint64(offset); result != 0 {
			s.resultMasks[epochPage{epoch, getPageStart(position)}] |= 1 << (position - getPageStart(position))
		}
	}
	for offset, drained := range logRow.Keys {
		if isObsolete, err := s.isKeyObsolete(drained.Key, drained.Since); err != nil {
			return nil, err
		} else if isObsolete {
			offsets = append(offsets, uint64(offset))
		}
	}
	return offsets, nil
}

func (s *DrainLogScan) visitLegacyKey(rowKey []byte, row rowstore.Row) ([]uint64, error) {
	var legacy legacySupersededKey
	if err := decodeValue(rowKey, row, &legacy); err != nil {
		return nil, err
	}
	if isObsolete, err := s.isKeyObsolete(legacy.Key, object.Version{Epoch: legacy.Epoch}); err != nil || !isObsolete {
		return nil, err
	}
	return []uint64{0}, nil
}

func (s *DrainLogScan) visitDirtyPage(rowKey []byte, row rowstore.Row) (offsets []uint64, err error) {
	start, remaining := decodePositionKey(rowKey), row.Value
	for offset := range min(queuePageLength, s.dirtyHead-start) {
		var entry DirtyEntry
		var value []byte
		value, remaining = cutPageEntry(remaining)
		if err := decodeValue(rowKey, rowstore.Row{Value: value}, &entry); err != nil {
			return nil, err
		}
		isObsolete := !isErased(entry.Key)
		if s.resultMasks[epochPage{entry.GetEpoch(), start}]&(1<<offset) != 0 {
			if isObsolete, err = s.isKeyObsolete(entry.Key, entry.OldestChange.Version); err != nil {
				return nil, err
			}
		}
		if isObsolete {
			offsets = append(offsets, offset)
		}
	}
	return offsets, nil
}

// isKeyObsolete reports whether a logged key is of a kind that is never listed, or was purged after version since.
// A purged key stays while it has a record or a retained copy, because its entry may also stand for a write after the purge.
func (s *DrainLogScan) isKeyObsolete(key object.Key, since object.Version) (bool, error) {
	if isErased(key) || !(KeyFilter{}).matchesKey(key) {
		return !isErased(key), nil
	}
	table, target := s.shard.table.Load(), key.GetObjectKey()
	if !s.purges.mayCoverKey(target) {
		return false, nil
	}
	if purge, _, err := findCollectedPurge(table, target); err != nil || !purge.After(since) {
		return false, err
	}
	var row recordRow
	if err := row.loadStored(table, key); err != nil || row.Record.HasContent() {
		return false, err
	}
	retained, err := s.shard.ListRetained(since.Epoch, KeyFilter{Bucket: target.Bucket, Prefix: target.Name + "\x00"}, nil)
	return len(retained.Keys) == 0, err
}
