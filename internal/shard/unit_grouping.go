package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// Each version of a hot key has its own dirty entry, and each batch with one of them carries the key's unit. In the
// order of the dirty list that is nearly every batch, and both clusters would read the key's rows and key edits for each.

// findGroups sets firstIndex and hasGroup of rows, which have their needsUnit.
func findGroups(rows []readAheadRow) {
	var firstIndexes map[object.Key]int
	for index := range rows {
		if rows[index].firstIndex = index; !rows[index].needsUnit {
			continue
		}
		if firstIndexes == nil {
			firstIndexes = make(map[object.Key]int, len(rows)-index)
		}
		key := rows[index].entry.Key.GetObjectKey()
		if first, found := firstIndexes[key]; found {
			rows[index].firstIndex, rows[first].hasGroup = first, true
		} else {
			firstIndexes[key] = index
		}
	}
}

// groupByObject moves the records of each unit in l.rows to its first, with the versions in descending order.
// If that changes the order, the entries without a row are dropped, and GetPosition stays until all rows are read.
func (l *dirtyLookup) groupByObject() {
	if !slices.ContainsFunc(l.rows, func(row readAheadRow) bool { return row.hasGroup }) {
		return
	}
	type groupedRow struct{ index, firstIndex int }
	order := make([]groupedRow, len(l.rows))
	for index := range l.rows {
		order[index] = groupedRow{index, l.rows[index].firstIndex}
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
