package rowstore

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

var errChecksumMismatch = errors.New("checksum mismatch")

// readVerified returns the bytes of body from the local log.
func (s *Store) readVerified(body Body, buffer []byte) ([]byte, error) {
	if !body.IsInLog() {
		return buffer[:0], nil
	}
	data, err := s.log.Read(body.Location, buffer)
	if err == nil && object.ComputeCRC(data) != body.CRC {
		return nil, errChecksumMismatch
	}
	return data, err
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

// bodyReference names the body of one row.
type bodyReference struct {
	key  []byte
	body Body
}

const (
	scanPageRowCount = 2048
	// A scan runs for 1/scanDutyDivisor of the time. Its length grows with the index,
	// and at full speed it would take a processor from the node's requests.
	scanDutyDivisor = 16
	// A page that took longer than maxScanPageDuration was stalled, not busy.
	maxScanPageDuration = 20 * time.Millisecond
)

// scanBodies calls visit with pages of the log bodies that isSelected accepts, among
// the rows from lower on. Each page is a separate view of the tree, so a slow visit
// retains no Pebble files. resumeKey follows the page's last row, and is nil for the last page.
func (s *Store) scanBodies(ctx context.Context, tree *writeback.Tree, lower []byte, isSelected func(Body) bool,
	visit func(page []bodyReference, resumeKey []byte) error,
) error {
	for {
		var page []bodyReference
		var resumeKey []byte
		rowCount, startedAt := 0, time.Now()
		err := scanRows(tree, lower, nil, func(key []byte, row Row) bool {
			if rowCount++; rowCount > scanPageRowCount {
				resumeKey = bytes.Clone(key)
				return false
			}
			if row.Body.IsInLog() && isSelected(row.Body) {
				page = append(page, bodyReference{key: bytes.Clone(key), body: row.Body})
			}
			return true
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		pause := (scanDutyDivisor - 1) * min(time.Since(startedAt), maxScanPageDuration)
		if s.log.IsFull() {
			pause = 0 // Uploads wait for compaction.
		}
		if err := visit(page, resumeKey); err != nil || resumeKey == nil {
			return err
		}
		lower = resumeKey
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// loadBody returns the verified bytes of a body in tree, repairing it if
// necessary. It returns nil if the row no longer has the body. A corrupt body
// in the staging tree is deleted with its row, for the import to copy again.
func (t *Table) loadBody(tree *writeback.Tree, reference bodyReference) ([]byte, error) {
	data, readError := t.store.readVerified(reference.body, nil)
	if readError == nil {
		return data, nil
	}
	batch := t.newTreeBatch(tree)
	row, _, err := batch.Get(reference.key)
	batch.recordError(err)
	row.Value = bytes.Clone(row.Value)
	isActive := tree == t.active.Load()
	if row.Body == reference.body && !isActive {
		t.currentImport, t.stagingExpiry = nil, time.Now().Add(stagingLifetime)
		batch.Delete(reference.key)
	}
	if err := batch.Commit(); err != nil || row.Body != reference.body || !isActive {
		return nil, err
	}
	return t.repairBody(reference.key, row, readError)
}
