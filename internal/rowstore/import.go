package rowstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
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

// Import is a complete copy of another replica's table, waiting in the inactive
// slot for Commit or Abort.
type Import struct {
	table  *Table
	call   ExportCaller
	prefix keyPrefix
}

// Import copies an export into the table's inactive slot, superseding any other
// import. It transfers only the bodies that neither the table nor an interrupted
// import already holds. The table's visible rows do not change.
func (t *Table) Import(ctx context.Context, call ExportCaller) (*Import, error) {
	batch := t.NewBatch()
	i := &Import{table: t, call: call, prefix: makePrefix(t.id, batch.state.slot.getOther())}
	t.currentImport = i
	if err := batch.Commit(); err != nil {
		return nil, err
	}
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

// newBatch returns a batch that fails unless i still owns the inactive slot.
func (i *Import) newBatch() *Batch {
	batch := i.table.NewBatch()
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
		nextKey = makeSuccessor(page.Rows[len(page.Rows)-1].Key)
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
	s := i.table.store
	active, err := batch.NewIterator(startKey, nextKey)
	if err != nil {
		return nil, err
	}
	staged, err := newIterator(s.database, i.prefix, startKey, nextKey)
	if err != nil {
		return nil, errors.Join(err, active.Close())
	}
	if staged.First() {
		batch.deleteSlotRange(i.prefix, startKey, nextKey)
	}
	for _, row := range rows {
		body, isAvailable := findLocalBody(row, staged, active)
		if !isAvailable {
			missing = append(missing, row)
			continue
		}
		batch.setRow(i.prefix.makeKey(row.Key), Row{Value: row.Value, Body: body})
		s.counters.reusedBodyBytes.Add(uint64(row.BodyLength))
	}
	return missing, errors.Join(staged.Close(), active.Close())
}

func findLocalBody(row rowDescription, iterators ...*Iterator) (body Body, isAvailable bool) {
	if row.BodyLength == 0 {
		return Body{}, true
	}
	for _, iterator := range iterators {
		if iterator.SeekGE(row.Key) && string(iterator.Key()) == string(row.Key) && row.matchesRow(iterator.Row()) {
			return iterator.Row().Body, true
		}
	}
	return Body{}, false
}

// copyBodies fetches the bodies of rows and stages the rows.
func (i *Import) copyBodies(ctx context.Context, rows []rowDescription) error {
	s := i.table.store
	if s.log.IsFull() {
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
		if index >= len(reply.Bodies) || !row.matchesBody(reply.Bodies[index]) {
			return fmt.Errorf("the exported body of row %q is missing or fails its checksum", row.Key)
		}
	}
	batch := i.newBatch()
	for index, row := range rows {
		body := Body{Location: s.log.AppendBody(reply.Bodies[index]), CRC: row.BodyCRC}
		batch.setRow(i.prefix.makeKey(row.Key), Row{Value: row.Value, Body: body})
		s.counters.importedBodyBytes.Add(uint64(row.BodyLength))
	}
	if err := batch.Commit(); err != nil {
		return err
	}
	return s.log.WaitDurable() // Backpressure: the log buffers without limit.
}

// Get returns the imported row at key.
func (i *Import) Get(key []byte) (row Row, found bool, err error) {
	return getRow(i.table.store.database, i.prefix.makeKey(key))
}

// Commit atomically replaces the table's rows by the imported ones. The change
// is durable after the next Store.Flush. If the import was superseded, Commit
// fails and changes nothing.
func (i *Import) Commit() error {
	t := i.table
	batch := i.newBatch()
	if batch.err == nil {
		previous := batch.state
		t.currentImport, t.stagingExpiry = nil, time.Time{}
		t.setActiveSlot(previous.slot.getOther())
		batch.recordError(batch.rows.Set(makeTableKey(t.id), []byte{byte(previous.slot.getOther())}, nil))
		batch.DeleteRange(nil, nil)
	}
	return batch.Commit()
}

// Abort ends the import and keeps its rows for a while, so that another import
// can reuse their bodies. It does nothing after Commit.
func (i *Import) Abort() {
	batch := i.newBatch()
	defer batch.Abort()
	if batch.err == nil {
		i.table.currentImport, i.table.stagingExpiry = nil, time.Now().Add(stagingLifetime)
	}
}

// discardExpiredStaging clears the inactive slot if no import has used it for
// stagingLifetime.
func (t *Table) discardExpiredStaging() error {
	batch := t.NewBatch()
	if batch.err == nil && t.currentImport == nil && !t.stagingExpiry.IsZero() && time.Now().After(t.stagingExpiry) {
		t.stagingExpiry = time.Time{}
		prefix := makePrefix(t.id, batch.state.slot.getOther())
		batch.recordError(scanRange(t.store.database, prefix.makeKey(nil), prefix.makeUpperBound(nil), func(_, _ []byte) bool {
			batch.deleteSlotRange(prefix, nil, nil)
			return false
		}))
	}
	return batch.Commit()
}
