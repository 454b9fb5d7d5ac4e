package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// Each version of a hot key has its own dirty entry, and each batch with one of them carries the key's unit. In the
// order of the dirty list that is nearly every batch, and both clusters would read the key's rows and key edits for each.

// groupByObject moves the records of each unit in l.rows to its first, with the versions in descending order.
// If that changes the order, the entries without a row are dropped, and GetPosition stays until all rows are read.
func (l *dirtyLookup) groupByObject() {
	type groupedRow struct{ index, firstIndex int }
	order, firstIndexes, hasGroup := make([]groupedRow, len(l.rows)), map[object.Key]int{}, false
	for index := range l.rows {
		if order[index] = (groupedRow{index, index}); !l.rows[index].needsUnit {
			continue
		}
		key := l.rows[index].entry.Key.GetObjectKey()
		if first, found := firstIndexes[key]; found {
			order[index].firstIndex, hasGroup = first, true
		} else {
			firstIndexes[key] = index
		}
	}
	if !hasGroup {
		return
	}
	slices.SortFunc(order, func(x, y groupedRow) int {
		if x.firstIndex != y.firstIndex {
			return cmp.Compare(x.firstIndex, y.firstIndex)
		}
		return cmp.Or(bytes.Compare(l.rows[x.index].rowKey, l.rows[y.index].rowKey), cmp.Compare(x.index, y.index))
	})
	entries, rows := make([]DirtyEntry, len(order)), make([]readAheadRow, len(order))
	for index, grouped := range order {
		rows[index], entries[index] = l.rows[grouped.index], *l.rows[grouped.index].entry
		rows[index].entry = &entries[index]
	}
	l.groupedCount, l.entries, l.rows = len(l.entries), entries, rows
	l.nextLength = readAheadLength // Each lookup costs a hot key at least one more unit.
}
