package shard

import "github.com/epochstore/epochstore/internal/object"

//msgp:vartuple dateRange

// A version whose predecessor's date is beyond object.MaxDateLead gets the clock's time, which an older version of the key may have too.
// Deletes can make that one current again. The key's dateSlot keeps the range of such dates, so that no write must search the versions.

// dateRange is an inclusive range of Unix seconds. The zero value is empty.
type dateRange struct {
	First, Last int64
}

func (r *dateRange) containsSecond(second int64) bool {
	return r.Last != 0 && r.First <= second && second <= r.Last
}

func (r *dateRange) addSecond(second int64) {
	if r.Last == 0 {
		r.First = second
	}
	r.First, r.Last = min(r.First, second), max(r.Last, second)
}

// recordRepeatedDate records that several versions of key may have date, in Unix milliseconds.
func (tx *transaction) recordRepeatedDate(key object.Key, date int64) error {
	var slot dateSlot
	rowKey, second := makeDateSlotKey(key), date/1000
	if _, err := getValue(tx.batch, rowKey, &slot); err != nil || slot.Repeated.containsSecond(second) {
		return err
	}
	slot.Repeated.addSecond(second)
	tx.state.Dates.Repeated.addSecond(second)
	tx.setValue(rowKey, &slot)
	return nil
}

// markRepeatedDate marks the date of record, a copy of the current version of key, as shared if another version may have had it.
// In normal operation it reads no row.
func (v view) markRepeatedDate(key object.Key, record *object.Record) error {
	date := record.GetDate()
	if !record.HasContent() || date.Conflict != 0 || !v.state.Dates.Repeated.containsSecond(date.Time/1000) {
		return nil
	}
	var slot dateSlot
	if _, err := getValue(v.rows, makeDateSlotKey(key), &slot); err != nil || !slot.Repeated.containsSecond(date.Time/1000) {
		return err
	}
	date.IsShared = true
	record.SetDate(date)
	return nil
}
