package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:vartuple prefixSummary prefixLength
//msgp:ignore prefixCursor coveringPrefix

// A prefix tombstone is a tombstone in object.NamespacePrefixes. It acts as a delete, at its
// version, of every object and upload under the prefix, whether or not the shard has seen it.
// Each read merges it into the records that it covers, until the sweep has done so in the table.
//
// A prefix tombstone is collected after its sweep. So a reader must look for prefix
// tombstones before it reads a record; in the other order it could miss both.

// prefixSummary describes the shard's prefix tombstones, which can be too many to keep in memory.
type prefixSummary struct {
	// Lengths is in ascending order, and copied on write. A key is looked up only at these lengths.
	Lengths []prefixLength
	// UnsweptCount is the number of unfinished sweeps. While it is zero, every row already
	// includes the prefix tombstones, and only a missing record needs a lookup.
	UnsweptCount int64
}

type prefixLength struct {
	Length int
	Count  int64
	// LastByteMask has the bit getLastByteBit of each prefix. Most prefixes end in a
	// delimiter, so it rules out most lengths without a lookup.
	LastByteMask uint64
}

func getLastByteBit(prefix string) uint64 {
	if prefix == "" {
		return 1
	}
	return 1 << (prefix[len(prefix)-1] % 64)
}

// countPrefix records that the tombstone of prefix was created (increment 1) or collected (-1).
func (tx *transaction) countPrefix(prefix string, increment int64) {
	lengths := slices.Clone(tx.state.prefixes.Lengths)
	index, found := slices.BinarySearchFunc(lengths, len(prefix), func(entry prefixLength, length int) int { return cmp.Compare(entry.Length, length) })
	if !found {
		lengths = slices.Insert(lengths, index, prefixLength{Length: len(prefix)})
	}
	lengths[index].LastByteMask |= getLastByteBit(prefix)
	if lengths[index].Count += increment; lengths[index].Count == 0 {
		lengths = slices.Delete(lengths, index, index+1)
	}
	tx.state.prefixes.Lengths = lengths
	tx.setValue(prefixSummaryKey, &tx.state.prefixes)
}

// countSweep records that a sweep was scheduled (increment 1) or finished (-1).
func (tx *transaction) countSweep(increment int64) {
	tx.state.prefixes.UnsweptCount += increment
	tx.setValue(prefixSummaryKey, &tx.state.prefixes)
}

// deletePrefix issues the tombstone of the objects whose names start with prefix.Name.
func (tx *transaction) deletePrefix(prefix object.Key, time int64) (object.Version, error) {
	row, err := tx.loadRecord(prefix.MakePrefixKey())
	if err != nil {
		return object.Version{}, err
	}
	err = tx.writeRecord(row, object.NewTombstone(object.Version{}), time)
	return tx.state.Version, err
}

// findCoveringVersion returns the version of a delete that the row of key may not include
// yet, or zero. The tombstone of an upload is a prefix tombstone for its parts.
func (v view) findCoveringVersion(key object.Key) (object.Version, error) {
	switch {
	case key.GetNamespace() == object.NamespaceParts:
		return v.findUploadEnd(key.GetUploadKey(), object.Version{})
	case v.state.prefixes.UnsweptCount > 0:
		return v.findPrefixVersion(key)
	}
	return object.Version{}, nil
}

// findPrefixVersion returns the version of the highest prefix tombstone that covers key, or zero.
func (v view) findPrefixVersion(key object.Key) (object.Version, error) {
	_, highest, err := v.findPrefixTombstone(key)
	return highest, err
}

// AppendPrefixTombstone adds to merge the highest prefix tombstone that covers key, if it is above shipped.
func (s *Shard) AppendPrefixTombstone(merge *Merge, key object.Key, shipped object.Version) error {
	prefix, highest, err := s.getView().findPrefixTombstone(key)
	if highest.After(shipped) {
		merge.Offers = append(merge.Offers, Offer{Key: prefix, Record: object.NewTombstone(highest)})
	}
	return err
}

func (v view) findPrefixTombstone(key object.Key) (prefix object.Key, highest object.Version, err error) {
	if len(v.state.prefixes.Lengths) == 0 || key.GetNamespace() == object.NamespacePrefixes {
		return prefix, highest, nil
	}
	key = key.GetObjectKey().MakePrefixKey()
	rowKey := makeRecordKey(key)
	for _, entry := range v.state.prefixes.Lengths {
		if entry.Length > len(key.Name) {
			break
		}
		if entry.LastByteMask&getLastByteBit(key.Name[:entry.Length]) == 0 {
			continue
		}
		row, found, err := v.rows.Get(rowKey[:objectKeyHeaderSize+entry.Length])
		if found {
			var stored storedRecord
			err = decodeValue(rowKey, row, &stored)
			if version := stored.Record.Content.Version; version.After(highest) {
				prefix, highest = object.Key{Bucket: key.Bucket, Name: key.Name[:entry.Length]}, version
			}
		}
		if err != nil {
			return prefix, highest, err
		}
	}
	return prefix, highest, nil
}

// applyCoveringVersion merges a delete at version, which may be zero, into record.
// A self-copy is deleted with its source, at the version of its key edit.
func applyCoveringVersion(record *object.Record, version object.Version) {
	if content := &record.Content; content.Source != nil && version.After(*content.Source) {
		version = object.MaxVersion(version, object.Version{Epoch: content.Version.Epoch, Sequence: content.Version.Sequence + 1})
	}
	if version.After(record.Content.Version) {
		covered, tombstone := *record, object.NewTombstone(version)
		*record = object.Merge(covered, tombstone)
		record.MergeDates(&covered, &tombstone)
	}
}

// prefixCursor is findPrefixVersion for a scan. It reads the unswept prefix tombstones as
// of the moment it was opened, and is fastest for keys in ascending order.
type prefixCursor struct {
	iterator rowstore.Iterator // Zero if the shard has no unswept prefix tombstone.
	isValid  bool              // The iterator is at the first row above target.
	target   []byte            // The last key, as the row key of a sweep.
	covering []coveringPrefix  // The prefixes of target, shortest first.
}

type coveringPrefix struct {
	rowKeyLength int
	highest      object.Version // Of this prefix and the shorter ones.
}

func (v view) openPrefixCursor() (cursor prefixCursor, err error) {
	if v.state.prefixes.UnsweptCount > 0 {
		cursor.iterator, err = v.rows.NewIterator([]byte{prefixSweep}, []byte{prefixSweep + 1})
	}
	return cursor, err
}

func (c *prefixCursor) findPrefixVersion(key object.Key) (object.Version, error) {
	if c.iterator.Iterator == nil || key.GetNamespace() == object.NamespacePrefixes {
		return object.Version{}, nil
	}
	target := makeSweepKey(key.GetObjectKey().MakePrefixKey())
	sharedLength := countSharedBytes(target, c.target)
	if c.target == nil || bytes.Compare(target, c.target) < 0 {
		c.isValid, sharedLength = c.iterator.SeekGE(target[:objectKeyHeaderSize]), 0
	}
	c.target = target
	c.covering = slices.DeleteFunc(c.covering, func(prefix coveringPrefix) bool { return prefix.rowKeyLength > sharedLength })
	for c.isValid && bytes.Compare(c.iterator.Key(), target) <= 0 {
		rowKey := c.iterator.Key()
		if length := countSharedBytes(rowKey, target); length < len(rowKey) {
			c.isValid = c.iterator.SeekGE(target[:length+1]) // The lowest prefix of target above rowKey.
			continue
		}
		var progress sweepProgress
		if err := decodeValue(rowKey, c.iterator.Row(), &progress); err != nil {
			return object.Version{}, err
		}
		c.covering = append(c.covering, coveringPrefix{len(rowKey), object.MaxVersion(c.getHighest(), progress.Version)})
		c.isValid = c.iterator.Next()
	}
	return c.getHighest(), nil
}

func (c *prefixCursor) getHighest() object.Version {
	if len(c.covering) == 0 {
		return object.Version{}
	}
	return c.covering[len(c.covering)-1].highest
}

func (c *prefixCursor) close() error {
	if c.iterator.Iterator == nil {
		return nil
	}
	return c.iterator.Close()
}

// countSharedBytes returns the length of the longest common prefix of x and y.
func countSharedBytes(x, y []byte) (count int) {
	for count < min(len(x), len(y)) && x[count] == y[count] {
		count++
	}
	return count
}
