package shard

import (
	"bytes"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:vartuple BucketUsage CountUsage
//msgp:ignore UsagePage usageChanges uncountedChange

// maxCountLength is the number of rows in one CountUsage. It limits how long the command delays a user's write.
const maxCountLength = 512

// objectRowsEnd is the lowest row key above the records of object.NamespaceObjects.
var objectRowsEnd = []byte{prefixRecord, byte(object.NamespaceObjects + 1)}

// BucketUsage counts the visible objects of a bucket, noncurrent versions included.
// Objects under a prefix tombstone count until they are swept.
type BucketUsage struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// Add returns the sum of u and other.
func (u BucketUsage) Add(other BucketUsage) BucketUsage {
	return BucketUsage{Objects: u.Objects + other.Objects, Bytes: u.Bytes + other.Bytes}
}

func measureRecord(record *object.Record) BucketUsage {
	if !record.HasContent() {
		return BucketUsage{}
	}
	return BucketUsage{Objects: 1, Bytes: record.Content.GetPlaintextSize()}
}

// usageChanges gathers the changes of one batch, so that it reads and writes each bucket's row once.
type usageChanges struct {
	byBucket  map[object.BucketID]BucketUsage
	uncounted []uncountedChange
	held      map[heldUsageID]BucketUsage
}

// uncountedChange is a change to a row that no CountUsage had reached when it was made.
type uncountedChange struct {
	rowKey []byte
	change BucketUsage
}

func (c *usageChanges) addChange(rowKey []byte, change BucketUsage) {
	if c.byBucket == nil {
		c.byBucket = map[object.BucketID]BucketUsage{}
	}
	bucket := object.BucketID(decodePositionKey(rowKey))
	c.byBucket[bucket] = c.byBucket[bucket].Add(change)
}

func (s *state) isCounted(rowKey []byte) bool { return bytes.Compare(rowKey, s.UsageCountedBelow) < 0 }

// setUsage records that row now holds usage.
func (tx *transaction) setUsage(row *recordRow, usage BucketUsage) {
	change := BucketUsage{Objects: usage.Objects - row.storedUsage.Objects, Bytes: usage.Bytes - row.storedUsage.Bytes}
	row.storedUsage = usage
	switch changes := &tx.buffers.usage; {
	case change == BucketUsage{} || !row.key.IsObjectOrVersion():
	case row.key.IsVersion(): // The first storage format has none.
		changes.addChange(makeRecordKey(row.key.GetObjectKey()), change)
	case tx.state.isCounted(row.rowKey):
		changes.addChange(row.rowKey, change)
	default:
		changes.uncounted = append(changes.uncounted, uncountedChange{bytes.Clone(row.rowKey), change})
	}
}

func (tx *transaction) saveUsage() error {
	changes := &tx.buffers.usage
	for _, uncounted := range changes.uncounted {
		if tx.state.isCounted(uncounted.rowKey) { // CountUsage saw the row as it was before the batch.
			changes.addChange(uncounted.rowKey, uncounted.change)
		}
	}
	changes.uncounted = nil
	defer clear(changes.byBucket)
	defer clear(changes.held)
	for bucket, change := range changes.byBucket {
		if err := tx.addToUsageRow(tx.makePositionKey(prefixBucketUsage, uint64(bucket)), change); err != nil {
			return err
		}
	}
	for id, change := range changes.held {
		if err := tx.addToUsageRow(makeHeldUsageKey(id.epoch, id.bucket), change); err != nil {
			return err
		}
	}
	return nil
}

// addToUsageRow deletes the row if its usage becomes zero.
func (tx *transaction) addToUsageRow(rowKey []byte, change BucketUsage) error {
	var usage BucketUsage
	if _, err := getValue(tx.batch, rowKey, &usage); err != nil {
		return err
	}
	if usage = usage.Add(change); usage == (BucketUsage{}) {
		tx.batch.Delete(rowKey)
	} else {
		tx.setValue(rowKey, &usage)
	}
	return nil
}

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
	return nil, scanValues(tx.table.Load(), start, c.EndRowKey, func(rowKey []byte, stored *storedRecord) bool {
		tx.buffers.usage.addChange(rowKey, measureRecord(&stored.Record))
		return true
	})
}

func (s *state) getFirstUncountedKey() []byte {
	if len(s.UsageCountedBelow) == 0 {
		return []byte{prefixRecord}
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
	err := scanValues(s.table.Load(), start, objectRowsEnd, func(rowKey []byte, _ *storedRecord) bool {
		if rowCount++; rowCount > maxCountLength {
			command.EndRowKey = bytes.Clone(rowKey)
		}
		return rowCount <= maxCountLength
	})
	return command, err
}

// UsagePage holds the usage of the non-empty buckets in a range of IDs.
type UsagePage struct {
	Usages map[object.BucketID]BucketUsage
	Next   object.BucketID // The start of the next page, or zero.
}

// ReadUsage returns up to limit buckets whose IDs are at least from. It returns nil until every record is counted.
func (s *Shard) ReadUsage(from object.BucketID, limit int) (*UsagePage, error) {
	if !bytes.Equal(s.published.Load().UsageCountedBelow, objectRowsEnd) {
		return nil, nil
	}
	page, start := &UsagePage{Usages: map[object.BucketID]BucketUsage{}}, appendPositionKey(nil, prefixBucketUsage, uint64(from))
	return page, scanValues(s.table.Load(), start, []byte{prefixBucketUsage + 1}, func(rowKey []byte, usage *BucketUsage) bool {
		if bucket := object.BucketID(decodePositionKey(rowKey)); len(page.Usages) < limit {
			page.Usages[bucket] = *usage
		} else {
			page.Next = bucket
		}
		return page.Next == 0
	})
}
