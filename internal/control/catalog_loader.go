package control

import (
	"encoding/json"
	"errors"
	"runtime"
	"slices"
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
			for _, row := range rows {
				if definition.includes(row) {
					c.indexes[index].Set(row)
				}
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
