package rowstore

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/storage/bodystore"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// readVerified returns the bytes of body from the local log.
func (s *Store) readVerified(body Body, buffer []byte) ([]byte, error) {
	return bodystore.Read(s.log, body.getReference(), buffer)
}

func (b Body) getReference() bodystore.Reference {
	return bodystore.Reference{Location: b.Location, CRC: b.CRC}
}

// ReadBodies is bodystore.ReadMany. For a nil element, ReadBody follows a relocation or repairs the body.
func (t *Table) ReadBodies(bodies []Body) [][]byte {
	return bodystore.ReadMany(t.store.log, len(bodies), func(index int) bodystore.Reference { return bodies[index].getReference() })
}

// ReadBody returns the verified bytes of a body in the log that was read from the row at
// key, in buffer if its capacity suffices. It follows a relocation and repairs
// a corrupt body from another copy. If the bytes are gone because the row has
// changed, it returns ErrBodyReplaced.
func (t *Table) ReadBody(key []byte, body Body, buffer []byte) ([]byte, error) {
	for {
		data, readError := t.store.readVerified(body, buffer)
		if readError == nil {
			return data, nil
		}
		row, _, err := t.Get(key)
		switch {
		case err != nil:
			return nil, err
		case !row.Body.IsInLog() || row.Body.getIdentity() != body.getIdentity():
			return nil, ErrBodyReplaced
		case row.Body.Location == body.Location:
			return t.repairBody(key, row, readError)
		}
		body = row.Body
	}
}

// relocateBody appends data to the log and points the row at it, unless the row
// no longer has body. Appending inside the batch keeps compaction from missing
// the new reference.
func (b *Batch) relocateBody(key []byte, body Body, data []byte) {
	row, _, err := b.Get(key)
	b.recordError(err)
	if row.Body == body {
		b.Set(key, row.Value, Body{Location: b.table.store.log.AppendBody(data), CRC: body.CRC, origin: body.getIdentity()})
	}
}

// scanPageRowCount is the number of rows that one scheduler slice reads.
const scanPageRowCount = 2048

// scanBodies calls visit with pages of the keys and bodies of the rows whose body is in the log.
// Each page is a separate view of the tree, so a slow visit retains no Pebble files.
func (s *Store) scanBodies(ctx context.Context, tree *writeback.Tree, visit func(page []KeyedRow) error) (err error) {
	for next := []byte{}; next != nil && err == nil; {
		var page []KeyedRow
		lower, rowCount := next, 0
		next = nil
		err = s.options.Scheduler.RunSlice(ctx, func() error {
			return scanRows(tree, lower, nil, func(key []byte, row Row) bool {
				if rowCount++; rowCount > scanPageRowCount {
					next = bytes.Clone(key)
				} else if row.Body.IsInLog() {
					page = append(page, KeyedRow{Key: bytes.Clone(key), Row: Row{Body: row.Body}})
				}
				return next == nil
			})
		})
		if err == nil {
			err = visit(page)
		}
	}
	return err
}

// loadBodies is loadBody for as many rows as one scheduler slice should read. An element is also nil if its body stays corrupt.
func (t *Table) loadBodies(ctx context.Context, tree *writeback.Tree, rows []KeyedRow) (contents [][]byte, err error) {
	err = t.store.options.Scheduler.RunSlice(ctx, func() error {
		contents = bodystore.ReadMany(t.store.log, len(rows), func(index int) bodystore.Reference { return rows[index].Body.getReference() })
		return nil
	})
	for index := 0; index < len(contents) && err == nil; index++ {
		if contents[index] != nil {
			continue
		}
		if contents[index], err = t.loadBody(tree, rows[index]); errors.Is(err, ErrBodyCorrupt) {
			err = nil
		}
	}
	return contents, err
}

// loadBody returns the verified bytes of a body in tree, repairing it if
// necessary. It returns nil if the row no longer has the body. A corrupt body
// in the staging tree is deleted with its row, for the import to copy again.
func (t *Table) loadBody(tree *writeback.Tree, reference KeyedRow) ([]byte, error) {
	data, readError := t.store.readVerified(reference.Body, nil)
	if readError == nil {
		return data, nil
	}
	batch := t.newTreeBatch(tree)
	row, _, err := batch.Get(reference.Key)
	batch.recordError(err)
	row.Value = bytes.Clone(row.Value)
	isActive := tree == t.active.Load()
	if row.Body == reference.Body && !isActive {
		t.currentImport, t.stagingExpiry = nil, time.Now().Add(stagingLifetime)
		batch.Delete(reference.Key)
	}
	if err := batch.Commit(); err != nil || row.Body != reference.Body || !isActive {
		return nil, err
	}
	return t.repairBody(reference.Key, row, readError)
}
