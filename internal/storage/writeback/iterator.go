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
	base         baseCursor
	merger       merger
	lower, upper []byte
}

// NewIterator returns an iterator over a point-in-time view of the keys in
// [lower, upper), which it copies. A nil bound is unbounded.
func (t *Tree) NewIterator(lower, upper []byte) (*Iterator, error) {
	point, base, err := openReadPoint(t, func(point readPoint) (*pebble.Iterator, error) {
		return point.openRows(t.store.database, lower, upper)
	})
	if err != nil {
		return nil, err
	}
	return newIterator(point, base, lower, upper), nil
}

// newIterator takes ownership of base, which is nil if Pebble has no key in the range, and of the reference to point.view.
func newIterator(point readPoint, base *pebble.Iterator, lower, upper []byte) *Iterator {
	v := point.view
	i := &Iterator{view: v, base: baseCursor{rows: base, generation: point.tree.generation}, lower: bytes.Clone(lower), upper: bytes.Clone(upper)}
	store, directory := point.tree.store, findRangeDirectory(lower, upper)
	for index, m := range v.memtables {
		if len(directory) > 0 && !m.mayContainDirectory(store, store.hashKey(directory)) {
			continue
		}
		limit := point.limit
		if index > 0 {
			limit = m.getCommitted()
		}
		i.merger.cursors = m.appendCursors(i.merger.cursors, limit)
	}
	if base != nil {
		i.merger.cursors = append(i.merger.cursors, &i.base)
	}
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
	for ; current != nil && i.base.err == nil && (i.upper == nil || bytes.Compare(current.key, i.upper) < 0); current = i.merger.next() {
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
		if i.base.rows != nil {
			i.base.err = cmp.Or(i.base.err, i.base.rows.Close())
		}
		i.view.release()
		i.view = nil
	}
	return i.base.err
}

// baseCursor reads the rows of a tree from Pebble.
type baseCursor struct {
	rows       *pebble.Iterator
	generation generation
	keyBuffer  []byte
	err        error // The first error. Pebble clears it at the next seek.
}

// openRows returns nil if the tree's directory filter shows that Pebble has no key in [lower, upper).
func (p readPoint) openRows(reader pebble.Reader, lower, upper []byte) (rows *pebble.Iterator, err error) {
	if directory := findRangeDirectory(lower, upper); len(directory) == 0 || p.mayHaveFlushedDirectory(directory) {
		rows, err = p.tree.generation.newRowIterator(reader, lower, upper)
	}
	return rows, err
}

func (g generation) newRowIterator(reader pebble.Reader, lower, upper []byte) (*pebble.Iterator, error) {
	options := &pebble.IterOptions{LowerBound: g.makeKey(kindRow, lower), UpperBound: g.makeKey(kindRow, upper)}
	if upper == nil {
		options.UpperBound = g.makeKey(kindRow+1, nil)
	}
	options.PointKeyFilters = makePrefixFilters(options.LowerBound, options.UpperBound)
	return reader.NewIter(options)
}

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
