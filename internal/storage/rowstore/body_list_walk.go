package rowstore

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/epochstore/epochstore/internal/storage/writeback"
)

const (
	// walkStepLength is the number of entries from which a step of a walk takes no further page.
	walkStepLength = 128
	// areBodiesListedKey is the metadata that is absent while rows of release 63c24dd may lack their entries.
	areBodiesListedKey = "rowstore/are-bodies-listed"
)

// StopWalk ends a walk without an error when its visit function returns it.
var StopWalk = errors.New("stop the walk") //nolint:errname,revive,staticcheck // Named like fs.SkipAll.

// KeyedRow is a row with its key.
type KeyedRow struct {
	Key []byte
	Row
}

// WalkLogBodies calls visit with the rows whose bodies are in the log, a few at a time and oldest
// segment first. visit owns the rows and may block.
func (t *Table) WalkLogBodies(ctx context.Context, visit func([]KeyedRow) error) error {
	s := t.store
	if err := s.waitUntilBodiesListed(ctx); err != nil {
		return err
	}
	var ids []uint32
	for _, segment := range s.log.ListSegments() {
		ids = append(ids, segment.ID)
	}
	for active := s.log.GetActiveSegment(); ids[len(ids)-1] < active; { // These have no file yet.
		ids = append(ids, ids[len(ids)-1]+1)
	}
	tree := t.active.Load()
	for _, id := range ids {
		if err := t.walkBodyList(ctx, tree, id, visit); err != nil {
			return ignoreStop(err)
		}
	}
	return nil
}

func ignoreStop(err error) error {
	if errors.Is(err, StopWalk) {
		return nil
	}
	return err
}

// walkBodyList calls visit with the rows of tree that have a body in segment, and removes the other entries.
func (t *Table) walkBodyList(ctx context.Context, tree *writeback.Tree, segment uint32, visit func([]KeyedRow) error) error {
	pages, err := decodePageRange(decodeResult(tree.Get(makeBodyListKey(segment), new([]byte))))
	for err == nil && !pages.isEmpty() {
		var rows []KeyedRow
		if rows, err = t.pruneBodyPages(ctx, tree, segment, &pages); err == nil && len(rows) > 0 {
			err = visit(rows)
		}
	}
	return err
}

// checkedPage is a page of a body list after its rows were looked up.
type checkedPage struct {
	index       uint32
	entries     []byte
	liveEntries []byte
}

// pruneBodyPages consumes some of pages, removes their dead entries and returns the rows of the others.
func (t *Table) pruneBodyPages(ctx context.Context, tree *writeback.Tree, segment uint32, pages *pageRange) (rows []KeyedRow, err error) {
	t.pruneLock <- struct{}{}
	defer func() { <-t.pruneLock }()
	// The lookups run outside the batch, so that they do not delay the table's writer. A dead entry
	// stays dead: a row that gets the body again also gets a new entry.
	var checked []checkedPage
	err = t.store.options.Scheduler.RunSlice(ctx, func() (err error) {
		checked, rows, err = checkBodyPages(tree, segment, pages)
		return err
	})
	if checked = slices.DeleteFunc(checked, isFullyLive); err != nil || len(checked) == 0 {
		return rows, err
	}
	batch := t.newTreeBatch(tree)
	batch.recordError(batch.removeDeadEntries(segment, checked))
	return rows, batch.Commit()
}

func isFullyLive(page checkedPage) bool {
	return len(page.entries) > 0 && len(page.liveEntries) == len(page.entries)
}

func checkBodyPages(tree *writeback.Tree, segment uint32, pages *pageRange) (checked []checkedPage, rows []KeyedRow, err error) {
	var keys [][]byte
	for ; !pages.isEmpty() && len(keys) < walkStepLength; pages.head++ {
		page, _, err := decodeResult(tree.Get(makeBodyPageKey(segment, pages.head), new([]byte)))
		if err != nil {
			return nil, nil, err
		}
		checked = append(checked, checkedPage{index: pages.head, entries: page.Value})
		for key := range decodeBodyEntries(page.Value) {
			keys = append(keys, key)
		}
	}
	current := make([]Row, len(keys))
	err = tree.GetMany(keys, func(index int, encoded []byte) {
		if row := decodeRow(encoded); row.Body.Location.Segment == segment {
			current[index] = Row{Value: bytes.Clone(row.Value), Body: row.Body}
		}
	})
	for index := range checked {
		page := &checked[index]
		for key, offset := range decodeBodyEntries(page.entries) {
			if row := current[0]; row.Body.IsInLog() && row.Body.Location.Offset == offset {
				page.liveEntries, rows = appendBodyEntry(page.liveEntries, key, offset), append(rows, KeyedRow{Key: key, Row: row})
			}
			current = current[1:]
		}
	}
	return checked, rows, err
}

func (b *Batch) removeDeadEntries(segment uint32, checked []checkedPage) error {
	pages, err := decodePageRange(b.Get(makeBodyListKey(segment)))
	if err != nil {
		return err
	}
	for _, page := range checked {
		key := makeBodyPageKey(segment, page.index)
		stored, _, err := b.Get(key)
		if err != nil {
			return err
		}
		// Under pruneLock, a page can only have grown since it was checked.
		if remaining := slices.Concat(page.liveEntries, stored.Value[len(page.entries):]); len(remaining) > 0 {
			b.Set(key, remaining, Body{})
			continue
		}
		if len(page.entries) > 0 {
			b.Delete(key)
		}
		if page.index == pages.head && !pages.isEmpty() {
			pages.head++
			b.setPageRange(segment, pages)
		}
	}
	return nil
}

// hasBodyList reports whether either tree has a list for segment. If not, no row has
// a body there, and no later batch can read one.
func (t *Table) hasBodyList(segment uint32) (bool, error) {
	t.lock()
	defer t.unlock()
	for _, tree := range t.getTreesLocked() {
		if _, found, err := tree.Get(makeBodyListKey(segment), new([]byte)); found || err != nil {
			return true, err
		}
	}
	return false, nil
}

// listOldBodies adds the entries of rows that were written before the lists existed. It scans the index once.
func (s *Store) listOldBodies(ctx context.Context) error {
	for _, table := range s.getTables() {
		for _, tree := range table.getTrees() {
			err := s.scanBodies(ctx, tree, func(page []KeyedRow) error { return table.listBodies(tree, page) })
			if ignoreClosed(err) != nil {
				return err
			}
		}
	}
	s.markBodiesListed()
	return nil
}

func (s *Store) waitUntilBodiesListed(ctx context.Context) error {
	select {
	case <-s.bodiesListed:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

func (s *Store) markBodiesListed() {
	s.SetMetadata(areBodiesListedKey, []byte{1})
	close(s.bodiesListed)
}

func (s *Store) areBodiesListed() bool {
	value, _ := s.GetMetadata(areBodiesListedKey)
	return len(value) > 0
}

func (t *Table) listBodies(tree *writeback.Tree, references []KeyedRow) error {
	slices.SortFunc(references, func(a, b KeyedRow) int { return compareLogPositions(a.Body, b.Body) })
	for step := range slices.Chunk(references, walkStepLength) {
		batch := t.newTreeBatch(tree)
		for _, reference := range step {
			batch.listBody(reference.Key, reference.Body)
		}
		if err := batch.Commit(); err != nil {
			return err
		}
	}
	return nil
}
