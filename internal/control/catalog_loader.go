package control

import (
	"cmp"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// loadChunkLength is the number of rows that one goroutine decodes.
const loadChunkLength = 1024

// catalogLoader builds a Catalog from stored rows on all processors, because a node serves
// nothing until it has one. A later row replaces an earlier one, as in putRows.
type catalogLoader struct {
	decoders errgroup.Group
	pending  [][]byte
	chunks   [][]*catalogRow
}

func newCatalogLoader() *catalogLoader {
	l := new(catalogLoader)
	l.decoders.SetLimit(runtime.GOMAXPROCS(0))
	return l
}

// addRow takes ownership of the JSON encoding of a catalogRow.
func (l *catalogLoader) addRow(encoded []byte) {
	if l.pending = append(l.pending, encoded); len(l.pending) == loadChunkLength {
		l.decodePending()
	}
}

func (l *catalogLoader) decodePending() {
	encodings, rows := l.pending, make([]*catalogRow, len(l.pending))
	l.pending, l.chunks = nil, append(l.chunks, rows)
	l.decoders.Go(func() error {
		for index, encoded := range encodings {
			rows[index] = new(catalogRow)
			if err := errors.Join(json.Unmarshal(encoded, rows[index]), checkRowKinds(rows[index])); err != nil {
				return err
			}
		}
		return nil
	})
}

// buildCatalog must be called once, even after a failure to read the rows. It fills each tree on its own goroutine.
func (l *catalogLoader) buildCatalog() (*Catalog, error) {
	l.decodePending()
	if err := l.decoders.Wait(); err != nil {
		return nil, err
	}
	c, rows := NewCatalog(), slices.Concat(l.chunks...)
	var builders sync.WaitGroup
	for kind := range rowKindCount {
		builders.Go(func() {
			for _, row := range rows {
				if row.Kind == kind {
					c.rows[kind].Set(row.Name, row)
				}
			}
		})
	}
	builders.Wait()
	rows = rows[:0]
	for _, latest := range c.rows {
		rows = append(rows, latest.Values()...)
	}
	for index, definition := range indexDefinitions {
		builders.Go(func() {
			included := slices.DeleteFunc(slices.Clone(rows), func(row *catalogRow) bool { return !definition.includes(row) })
			if catalogIndex(index) == indexSecondaryKeys {
				sortBySecondaryKey(included)
			}
			for _, row := range included {
				c.indexes[index].Load(row) // It is Set, but faster in ascending order.
			}
		})
	}
	for _, row := range rows {
		c.totals.addRow(row, +1)
	}
	builders.Wait()
	c.evictTombstones()
	return c, nil
}

// sortBySecondaryKey sorts rows, which are in order of kind and name, as hasLowerSecondaryKey does.
// It reads each row once, where that function has several cache misses per comparison.
func sortBySecondaryKey(rows []*catalogRow) {
	type sortKey struct {
		row          *catalogRow
		kind         rowKind
		secondaryKey string
		index        int
	}
	keys := make([]sortKey, len(rows))
	for index, row := range rows {
		keys[index] = sortKey{row, row.Kind, row.getSecondaryKey(), index}
	}
	slices.SortFunc(keys, func(x, y sortKey) int {
		return cmp.Or(cmp.Compare(x.kind, y.kind), strings.Compare(x.secondaryKey, y.secondaryKey), x.index-y.index)
	})
	for index, key := range keys {
		rows[index] = key.row
	}
}
