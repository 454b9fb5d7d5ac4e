package shard

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple dateSlot

// A collected tombstone leaves its date behind, for a later write under a clock that has not passed it. If the collector's clock
// has passed it, it bounds the dates of the whole shard. Otherwise it may be years ahead, so it counts only for the keys of one slot.

// dateSlot is shared by the objects whose hashes end in the same 16 bits.
type dateSlot struct {
	Latest   int64     // In Unix milliseconds.
	Repeated dateRange // See recordRepeatedDate.
}

func makeDateSlotKey(key object.Key) []byte {
	return binary.BigEndian.AppendUint16([]byte{prefixDateSlot}, uint16(xxhash.Sum64(makeRecordKey(key.GetObjectKey()))))
}

// recordCollectedDate keeps the date of the tombstone in row, which is removed at now.
func (tx *transaction) recordCollectedDate(row *recordRow, now int64, clusterVersion release.ClusterVersion) error {
	dates, latest, keepsEveryDate := &tx.state.Dates, row.Record.GetDate().GetLatest(), clusterVersion >= release.VersionKeyUnits
	if latest < now {
		if !keepsEveryDate && object.ExceedsDateLead(dates.Collected, now) {
			dates.Collected = 0
		}
		dates.Collected = max(dates.Collected, latest)
	}
	if latest <= dates.Collected || !keepsEveryDate {
		return nil
	}
	var slot dateSlot
	rowKey := makeDateSlotKey(row.key)
	if _, err := getValue(tx.batch, rowKey, &slot); err != nil || latest <= slot.Latest {
		return err
	}
	dates.LatestSlot = max(dates.LatestSlot, latest)
	slot.Latest = latest
	tx.setValue(rowKey, &slot)
	return nil
}

// findCollectedDates bounds the dates of the collected tombstones of key that now has not passed:
// those that a date can follow within object.MaxDateLead, and the others. In normal operation it reads no row.
func (tx *transaction) findCollectedDates(key object.Key, now int64) (withinLead, beyondLead int64, err error) {
	dates := [2]int64{tx.state.Dates.Collected}
	if now < object.GetNextSecond(tx.state.Dates.LatestSlot) {
		var slot dateSlot
		_, err = getValue(tx.batch, makeDateSlotKey(key), &slot)
		dates[1] = slot.Latest
	}
	for _, date := range dates {
		if object.ExceedsDateLead(date, now) {
			beyondLead = max(beyondLead, date)
		} else {
			withinLead = max(withinLead, date)
		}
	}
	return withinLead, beyondLead, err
}
