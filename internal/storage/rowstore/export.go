package rowstore

import (
	"errors"
	"sync"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/snapshot"
	"github.com/epochstore/epochstore/internal/storage/writeback"
)

// Export is a point-in-time view of a table from which another replica can
// import. Compaction removes no segment that an open export may refer to. It is
// safe for concurrent use.
type Export struct {
	table *Table

	mutex    sync.Mutex
	snapshot *writeback.Snapshot // Nil if the table was already closed.
	useCount int                 // Calls in progress, plus one until Close.
	isClosed bool
}

// NewExport captures the table's committed rows.
func (t *Table) NewExport() *Export {
	s := t.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	export := &Export{table: t, useCount: 1}
	err := t.readActive(func(tree *writeback.Tree) (err error) {
		export.snapshot, err = tree.NewSnapshot()
		return err
	})
	if export.isClosed = err != nil; !export.isClosed {
		s.exports[export] = struct{}{}
	}
	return export
}

func (e *Export) acquireReference() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed {
		e.useCount++
	}
	return !e.isClosed
}

func (e *Export) releaseReference() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.useCount--; e.useCount == 0 {
		e.snapshot.Close()
		s := e.table.store
		s.mutex.Lock()
		delete(s.exports, e)
		s.mutex.Unlock()
	}
}

// Close releases the export once the calls in progress have returned.
func (e *Export) Close() {
	e.mutex.Lock()
	wasClosed := e.isClosed
	e.isClosed = true
	e.mutex.Unlock()
	if !wasClosed {
		e.releaseReference()
	}
}

// Get returns the exported row at key.
func (e *Export) Get(key []byte) (row Row, found bool, err error) {
	if !e.acquireReference() {
		return Row{}, false, ErrClosed
	}
	defer e.releaseReference()
	return decodeResult(e.snapshot.Get(key, new([]byte)))
}

// Serve answers one request of Table.Import. It may block on the disk.
func (e *Export) Serve(request []byte) ([]byte, error) {
	if !e.acquireReference() {
		return nil, ErrClosed
	}
	defer e.releaseReference()
	return snapshot.Serve(exportSource{e}, request)
}

// exportSource presents an acquired export as a snapshot.Source.
type exportSource struct{ *Export }

// ScanRows implements snapshot.Source.
func (e exportSource) ScanRows(startKey []byte, visit func(snapshot.Row) bool) error {
	s := e.table.store
	return s.options.Scheduler.RunSlice(scheduler.WithClass(s.lifetime, scheduler.ClassRepair), func() error {
		return scanRows(e.snapshot, startKey, nil, func(key []byte, row Row) bool {
			return visit(describeRow(key, row))
		})
	})
}

// EstimateRowCount implements snapshot.Source.
func (e exportSource) EstimateRowCount() int64 { return e.table.active.Load().EstimateKeyCount() }

// ReadBody implements snapshot.Source.
func (e exportSource) ReadBody(key []byte) ([]byte, error) {
	row, _, err := decodeResult(e.snapshot.Get(key, new([]byte)))
	if err != nil || e.table.lostBodies.Contains(key, row.Body) { // Another search could outlast the request.
		return nil, err
	}
	body, err := e.table.ReadBody(key, row.Body, nil)
	if errors.Is(err, ErrBodyCorrupt) {
		return nil, nil
	}
	return body, err
}
