package rowstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/storage/writeback"
)

const (
	// importRequestBytes and importConcurrency bound the body bytes in flight.
	importRequestBytes = 1 << 20
	importConcurrency  = 2
	// stagingLifetime is how long the rows of an interrupted import are kept.
	stagingLifetime = 10 * time.Minute
)

var errImportCanceled = errors.New("import was aborted or superseded")

// ExportCaller delivers request to Export.Serve on another replica and returns
// the reply. It is called concurrently.
type ExportCaller func(ctx context.Context, request []byte) ([]byte, error)

// Import is a complete copy of another replica's table, waiting in the staging
// tree for Commit or Abort.
type Import struct {
	table        *Table
	call         ExportCaller
	tree         *writeback.Tree
	absentBodies lostBodySet // Those that the export could not supply.
}

// Import copies an export into the table's staging tree, superseding any other
// import. It transfers only the log bodies that neither the table nor an interrupted
// import already holds. The table's visible rows do not change.
func (t *Table) Import(ctx context.Context, call ExportCaller) (*Import, error) {
	t.lock()
	i := &Import{table: t, call: call, tree: t.staging}
	if i.tree == nil {
		t.unlock()
		return nil, ErrClosed
	}
	t.currentImport = i
	t.unlock()
	for startKey := []byte{}; startKey != nil; {
		var err error
		if startKey, err = i.copyPage(ctx, startKey); err != nil {
			i.Abort()
			return nil, fmt.Errorf("import table %d: %w", t.id, err)
		}
	}
	return i, nil
}

func (i *Import) callExport(ctx context.Context, request *exportRequest) (reply exportReply, err error) {
	encodedReply, err := i.call(ctx, encodeMessage(request))
	if err == nil {
		_, err = reply.UnmarshalMsg(encodedReply)
	}
	return reply, err
}

// newBatch returns a batch that fails unless i still owns the staging tree.
func (i *Import) newBatch() *Batch {
	batch := i.table.newTreeBatch(i.tree)
	if i.table.currentImport != i {
		batch.recordError(errImportCanceled)
	}
	return batch
}

// copyPage copies the rows from startKey onwards that fit in one reply, and
// returns the next page's start, or nil after the last page.
func (i *Import) copyPage(ctx context.Context, startKey []byte) (nextKey []byte, err error) {
	page, err := i.callExport(ctx, &exportRequest{StartKey: startKey})
	if err != nil {
		return nil, err
	}
	if page.HasMore {
		if len(page.Rows) == 0 {
			return nil, errors.New("the export returned an empty page before its end")
		}
		nextKey = append(bytes.Clone(page.Rows[len(page.Rows)-1].Key), 0)
	}
	batch := i.newBatch()
	missing, err := i.stageRows(batch, page.Rows, startKey, nextKey)
	batch.recordError(err)
	if err := batch.Commit(); err != nil {
		return nil, err
	}

	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(importConcurrency)
	for len(missing) > 0 && ctx.Err() == nil {
		count := 0
		for size := 0; count < len(missing) && size < importRequestBytes; count++ {
			size += int(missing[count].BodyLength)
		}
		rows := missing[:count]
		missing = missing[count:]
		group.Go(func() error { return i.copyBodies(ctx, rows) })
	}
	if err := group.Wait(); err != nil || len(missing) == 0 {
		return nextKey, err
	}
	return nil, ctx.Err()
}

// stageRows replaces the staged rows in [startKey, nextKey) by those of rows
// that need no transfer, and returns the others.
func (i *Import) stageRows(batch *Batch, rows []rowDescription, startKey, nextKey []byte) (missing []rowDescription, err error) {
	if batch.err != nil {
		return nil, batch.err
	}
	active, err := i.table.NewIterator(startKey, nextKey)
	if err != nil {
		return nil, err
	}
	stagedBodies := make([]Body, len(rows))
	err = scanRows(i.tree, startKey, nextKey, func(key []byte, staged Row) bool {
		index, found := slices.BinarySearchFunc(rows, key, func(row rowDescription, key []byte) int { return bytes.Compare(row.Key, key) })
		if found && rows[index].matchesRow(staged) {
			stagedBodies[index] = staged.Body
		} else {
			batch.Delete(key)
		}
		return true
	})
	for index, row := range rows {
		body := stagedBodies[index]
		if row.Packed != nil {
			body = NewPackedBody(*row.Packed)
		}
		if row.BodyLength > 0 && body.IsEmpty() {
			if !active.SeekGE(row.Key) || !bytes.Equal(active.Key(), row.Key) || !row.matchesRow(active.Row()) {
				missing = append(missing, row)
				continue
			}
			body = active.Row().Body
		}
		batch.Set(row.Key, row.Value, body)
		i.table.store.counters.reusedBodyBytes.Add(uint64(row.BodyLength))
	}
	return missing, errors.Join(err, active.Close())
}

// mayUseReserve reports whether the import may continue on a full disk. One that replaces rows
// may, because the bodies of the deleted ones are freed only when it is complete.
func (i *Import) mayUseReserve() bool {
	hasActiveRows, err := hasRows(i.table.active.Load())
	return err == nil && hasActiveRows && i.table.store.log.GetSpace().HasRoomToCatchUp(2*importRequestBytes*importConcurrency)
}

func hasRows(tree *writeback.Tree) (found bool, err error) {
	err = scanRows(tree, nil, nil, func([]byte, Row) bool {
		found = true
		return false
	})
	return found, err
}

// copyBodies fetches the bodies of rows and stages the rows.
func (i *Import) copyBodies(ctx context.Context, rows []rowDescription) error {
	s := i.table.store
	if s.log.IsFull() && !i.mayUseReserve() {
		return errors.New("the disk is full")
	}
	request := exportRequest{BodyKeys: make([][]byte, len(rows))}
	for index, row := range rows {
		request.BodyKeys[index] = row.Key
	}
	reply, err := i.callExport(ctx, &request)
	if err != nil {
		return err
	}
	for index, row := range rows {
		if index >= len(reply.Bodies) || len(reply.Bodies[index]) > 0 && !row.matchesBody(reply.Bodies[index]) {
			return fmt.Errorf("the exported body of row %q is missing or fails its checksum", row.Key)
		}
	}
	batch := i.newBatch()
	for index, row := range rows {
		if len(reply.Bodies[index]) == 0 {
			absent := newAbsentBody(row.BodyLength, row.BodyCRC)
			batch.Set(row.Key, row.Value, absent)
			i.absentBodies.add(row.Key, absent)
			continue
		}
		body := Body{Location: s.log.AppendBody(reply.Bodies[index]), CRC: row.BodyCRC}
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
	for key, body := range i.absentBodies.clone() {
		t.lostBodies.add([]byte(key), body)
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

// discardExpiredStaging clears the staging tree if no import has used it for
// stagingLifetime.
func (t *Table) discardExpiredStaging() error {
	t.lock()
	defer t.unlock()
	if t.currentImport != nil || t.stagingExpiry.IsZero() || !time.Now().After(t.stagingExpiry) {
		return nil
	}
	hasStagedRows, err := hasRows(t.staging)
	if t.stagingExpiry = (time.Time{}); hasStagedRows {
		t.resetStagingLocked()
	}
	return err
}
