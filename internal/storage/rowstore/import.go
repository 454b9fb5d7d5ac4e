package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/storage/bodystore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// stagingLifetime is how long the rows of an interrupted import are kept.
const stagingLifetime = 10 * time.Minute

var errImportCanceled = errors.New("import was aborted or superseded")

// Import is a complete copy of another replica's table, waiting in the staging
// tree for Commit or Abort.
type Import struct {
	table        *Table
	tree         *writeback.Tree
	absentBodies bodystore.LostSet[Body] // Those that the export could not supply.
	bulk         *bulkImport             // Nil unless the rows are being loaded in bulk.
}

// Import copies an export into the table's staging tree, superseding any other
// import. It transfers only the log bodies that neither the table nor an interrupted
// import already holds. The table's visible rows do not change.
func (t *Table) Import(ctx context.Context, call snapshot.Caller) (*Import, error) {
	t.lock()
	i := &Import{table: t, tree: t.staging}
	if i.tree == nil {
		t.unlock()
		return nil, ErrClosed
	}
	t.currentImport = i
	t.unlock()
	if err := errors.Join(snapshot.Pull(ctx, call, i), i.closeBulk()); err != nil {
		i.Abort()
		return nil, fmt.Errorf("import table %d: %w", t.id, err)
	}
	return i, nil
}

// newBatch returns a batch that fails unless i still owns the staging tree.
func (i *Import) newBatch() *Batch {
	batch := i.table.newTreeBatch(i.tree)
	if i.table.currentImport != i {
		batch.recordError(errImportCanceled)
	}
	return batch
}

// StageRows implements snapshot.Target.
func (i *Import) StageRows(rows []snapshot.Row, startKey, nextKey []byte) ([]snapshot.Row, error) {
	if i.bulk != nil {
		return i.loadRows(rows, nextKey == nil)
	}
	batch := i.newBatch()
	missing, err := i.replaceStagedRows(batch, rows, startKey, nextKey)
	batch.recordError(err)
	return missing, batch.Commit()
}

func (i *Import) replaceStagedRows(batch *Batch, rows []snapshot.Row, startKey, nextKey []byte) (missing []snapshot.Row, err error) {
	if batch.err != nil {
		return nil, batch.err
	}
	stagedBodies, isUnchanged := make([]Body, len(rows)), make([]bool, len(rows))
	err = scanRows(i.tree, startKey, nextKey, func(key []byte, staged Row) bool {
		index, found := slices.BinarySearchFunc(rows, key, func(row snapshot.Row, key []byte) int { return bytes.Compare(row.Key, key) })
		if found && i.table.store.matchesDescription(staged, &rows[index]) {
			stagedBodies[index] = staged.Body
			isUnchanged[index] = rows[index].BodyLength == 0 && staged.Body == getPackedBody(&rows[index])
		} else {
			batch.Delete(key)
		}
		return true
	})
	var unstaged []snapshot.Row
	for index, row := range rows {
		switch {
		case isUnchanged[index]:
		case row.BodyLength == 0:
			batch.Set(row.Key, row.Value, getPackedBody(&row))
		case stagedBodies[index].IsEmpty():
			unstaged = append(unstaged, row)
		default:
			i.reuseBody(batch, &row, stagedBodies[index])
		}
	}
	if err != nil {
		return nil, err
	}
	return i.reuseActiveBodies(batch, unstaged)
}

// getPackedBody returns the body of row if that is in a pack, and otherwise the zero Body.
func getPackedBody(row *snapshot.Row) Body {
	if row.Packed == nil {
		return Body{}
	}
	return NewPackedBody(*row.Packed)
}

func (i *Import) reuseBody(batch *Batch, row *snapshot.Row, body Body) {
	batch.Set(row.Key, row.Value, body)
	i.table.store.counters.reusedBodyBytes.Add(uint64(row.BodyLength))
}

// reuseActiveBodies stages those of rows whose body the table already has in the log, and returns the others.
func (i *Import) reuseActiveBodies(batch *Batch, rows []snapshot.Row) (missing []snapshot.Row, err error) {
	keys, bodies := make([][]byte, len(rows)), make([]Body, len(rows))
	for index := range rows {
		keys[index] = rows[index].Key
	}
	err = i.table.GetMany(keys, func(index int, active Row) {
		if i.table.store.matchesDescription(active, &rows[index]) {
			bodies[index] = active.Body
		}
	})
	for index, row := range rows {
		if bodies[index].IsEmpty() {
			missing = append(missing, row)
		} else {
			i.reuseBody(batch, &row, bodies[index])
		}
	}
	return missing, err
}

// mayUseReserve reports whether the import may continue on a full disk. Any may use the part of the reserve that uploads
// may have filled on its source. One that replaces rows may use more, because the bodies of the deleted ones are freed only when it is complete.
func (i *Import) mayUseReserve() bool {
	hasActiveRows, err := hasRows(i.table.active.Load())
	space := i.table.store.log.GetSpace()
	return err == nil && (hasActiveRows || space.GetShortage() < segmentlog.ShortageNoUploads) && space.HasRoomToCatchUp(snapshot.MaxBytesInFlight)
}

func hasRows(tree *writeback.Tree) (found bool, err error) {
	err = scanRows(tree, nil, nil, func([]byte, Row) bool {
		found = true
		return false
	})
	return found, err
}

// CheckSpace implements snapshot.Target.
func (i *Import) CheckSpace() error {
	if i.table.store.log.IsFull() && !i.mayUseReserve() {
		return errors.New("the disk is full")
	}
	return nil
}

// StageBodies implements snapshot.Target.
func (i *Import) StageBodies(rows []snapshot.Row, bodies [][]byte) error {
	s := i.table.store
	batch := i.newBatch()
	for index, row := range rows {
		if len(bodies[index]) == 0 {
			absent := newAbsentBody(row.BodyLength, row.BodyCRC)
			batch.Set(row.Key, row.Value, absent)
			i.absentBodies.AddBody(row.Key, absent)
			continue
		}
		body := Body{Location: s.log.AppendBody(bodies[index]), CRC: row.BodyCRC}
		batch.Set(row.Key, row.Value, body)
		s.counters.importedBodyBytes.Add(uint64(row.BodyLength))
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	return s.log.WaitDurable() // Backpressure: the log buffers without limit.
}

// Get returns the imported row at key.
func (i *Import) Get(key []byte) (row Row, found bool, err error) {
	return decodeResult(i.tree.Get(key, new([]byte)))
}

// Commit atomically replaces the table's rows by the imported ones. The change
// is durable after the next Store.Flush. If the import was superseded, Commit
// fails and changes nothing.
func (i *Import) Commit() error {
	t := i.table
	t.lock()
	defer t.unlock()
	if t.currentImport != i {
		return errImportCanceled
	}
	t.active.Store(i.tree)
	for key, body := range i.absentBodies.ListBodies() {
		t.lostBodies.AddBody([]byte(key), body)
	}
	t.store.trees.RenameTree(getStagingTreeID(t.id), getActiveTreeID(t.id))
	t.resetStagingLocked()
	return nil
}

// resetStagingLocked replaces the staging tree by an empty one.
func (t *Table) resetStagingLocked() {
	t.store.trees.DropTree(getStagingTreeID(t.id))
	t.staging, t.currentImport, t.stagingExpiry = t.store.trees.OpenTree(getStagingTreeID(t.id)), nil, time.Time{}
	t.store.counters.mutations.Add(1)
}

// Abort ends the import and keeps its rows for a while, so that another import
// can reuse their bodies. It does nothing after Commit.
func (i *Import) Abort() {
	i.table.lock()
	defer i.table.unlock()
	if i.table.currentImport == i {
		i.table.currentImport, i.table.stagingExpiry = nil, time.Now().Add(stagingLifetime)
	}
}

func (s *Store) discardExpiredStaging(now time.Time) error {
	for _, table := range s.getTables() {
		if err := table.discardExpiredStaging(now); ignoreClosed(err) != nil {
			return err
		}
	}
	return nil
}

// discardExpiredStaging clears the staging tree if, as of now, no import has used it for stagingLifetime.
func (t *Table) discardExpiredStaging(now time.Time) error {
	t.lock()
	defer t.unlock()
	if t.currentImport != nil || t.stagingExpiry.IsZero() || now.Before(t.stagingExpiry) {
		return nil
	}
	hasStagedRows, err := hasRows(t.staging)
	if t.stagingExpiry = (time.Time{}); hasStagedRows {
		t.resetStagingLocked()
	}
	return err
}
