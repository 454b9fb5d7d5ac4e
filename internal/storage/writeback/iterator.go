package writeback

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"
)

// Iterator reads keys in order. It starts unpositioned, and is not safe for
// concurrent use. After an error it is invalid, so callers must check Close.
type Iterator struct {
	view         *view // Nil after Close.
	base         flushedRows
	merger       merger
	lower, upper []byte
}

// flushedRows is the source of an iterator's rows that are not in memtables.
type flushedRows interface {
	// appendCursors appends cursors from the newest rows to the oldest.
	appendCursors(cursors []cursor) []cursor
	close()
	// getError returns the first error of a cursor or of close.
	getError() error
}

// NewIterator returns an iterator over a point-in-time view of the keys in
// [lower, upper), which it copies. A nil bound is unbounded.
func (t *Tree) NewIterator(lower, upper []byte) (*Iterator, error) {
	if v := t.acquireView(); v != nil {
		point := readPoint{tree: t, view: v, limit: v.memtables[0].getCommitted()}
		if selection := point.selectSSTables(lower, upper); selection != nil {
			return point.mergeWith(selection, lower, upper), nil
		}
		v.release()
	}
	point, base, err := openReadPoint(t, func() (*pebble.Iterator, error) {
		return t.generation.newRowIterator(t.store.database, lower, upper)
	})
	if err != nil {
		return nil, err
	}
	return newIterator(point, base, lower, upper), nil
}

// newIterator takes ownership of base and of the reference to point.view.
func newIterator(point readPoint, base *pebble.Iterator, lower, upper []byte) *Iterator {
	return point.mergeWith(&baseCursor{rows: base, generation: point.tree.generation}, lower, upper)
}

// mergeWith is newIterator for any flushed rows.
func (p readPoint) mergeWith(base flushedRows, lower, upper []byte) *Iterator {
	i := &Iterator{view: p.view, base: base, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
	store, directory, group := p.tree.store, findRangeDirectory(lower, upper), findRangeGroup(lower, upper)
	for index, m := range p.view.memtables {
		limit := p.limit
		if index > 0 {
			limit = m.getCommitted()
		}
		if group != nil {
			i.merger.cursors = m.appendGroupCursors(i.merger.cursors, limit, store, group)
		} else if len(directory) == 0 || m.mayContainDirectory(store, store.hashKey(directory)) {
			i.merger.cursors = m.appendCursors(i.merger.cursors, limit)
		}
	}
	i.merger.cursors = base.appendCursors(i.merger.cursors)
	return i
}

// First moves to the first key and reports whether there is one.
func (i *Iterator) First() bool { return i.SeekGE(i.lower) }

// SeekGE moves to the first key at or after key and reports whether there is one.
func (i *Iterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	return i.skipDeletions(i.merger.seek(key))
}

// Next moves to the next key and reports whether there is one.
func (i *Iterator) Next() bool { return i.skipDeletions(i.merger.next()) }

func (i *Iterator) skipDeletions(current *entry) bool {
	for ; current != nil && i.base.getError() == nil && (i.upper == nil || bytes.Compare(current.key, i.upper) < 0); current = i.merger.next() {
		if !current.isDeletion {
			return true
		}
	}
	return false
}

// Key returns the current key, which is valid until the iterator moves.
func (i *Iterator) Key() []byte { return i.merger.getCurrent().key }

// Value returns the current value, which is valid until the iterator moves.
func (i *Iterator) Value() []byte { return i.merger.getCurrent().value }

// Close releases the iterator and returns the error that ended it, if any.
// Further calls return the same result.
func (i *Iterator) Close() error {
	if i.view != nil {
		i.base.close()
		i.view.release()
		i.view = nil
	}
	return i.base.getError()
}

// baseCursor reads the rows of a tree from Pebble.
type baseCursor struct {
	rows       *pebble.Iterator
	generation generation
	keyBuffer  []byte
	err        error // The first error. Pebble clears it at the next seek.
}

func (g generation) newRowIterator(reader pebble.Reader, lower, upper []byte) (*pebble.Iterator, error) {
	options := &pebble.IterOptions{LowerBound: g.makeKey(kindRow, lower), UpperBound: g.makeKey(kindRow, upper)}
	if upper == nil {
		options.UpperBound = g.makeKey(kindRow+1, nil)
	}
	options.PointKeyFilters = makePrefixFilters(options.LowerBound, options.UpperBound)
	return reader.NewIter(options)
}

func (c *baseCursor) appendCursors(cursors []cursor) []cursor { return append(cursors, c) }
func (c *baseCursor) close()                                  { c.err = cmp.Or(c.err, c.rows.Close()) }
func (c *baseCursor) getError() error                         { return c.err }

func (c *baseCursor) seek(key []byte) (entry, bool) {
	c.keyBuffer = c.generation.appendKey(c.keyBuffer[:0], kindRow, key)
	return c.getCurrent(c.rows.SeekGE(c.keyBuffer))
}

func (c *baseCursor) next() (entry, bool) { return c.getCurrent(c.rows.Next()) }

func (c *baseCursor) getCurrent(isValid bool) (entry, bool) {
	if !isValid {
		c.err = cmp.Or(c.err, c.rows.Error())
		return entry{}, false
	}
	value, err := c.rows.ValueAndErr()
	c.err = cmp.Or(c.err, err)
	return entry{key: c.rows.Key()[keyPrefixSize:], value: value}, true
}
