package writeback

import "github.com/cockroachdb/pebble/v2"

// readPoint is the memtables of a tree as of one moment, and a reference to them.
type readPoint struct {
	tree        *Tree
	view        *view
	limit       position
	directories *keyFilter // Has every directory of the tree that Pebble had at that moment. It may be nil.
}

// baseReader is a view of Pebble as of one moment.
type baseReader interface {
	*pebble.Iterator | *pebble.Snapshot
	Close() error
}

// openReadPoint returns the tree's present state, with the result of openBase, which
// captures Pebble's. Pebble then has every write before the view's memtables, and none after limit.
func openReadPoint[T baseReader](t *Tree, openBase func(readPoint) (T, error)) (point readPoint, base T, err error) {
	for v := t.acquireView(); v != nil; v = t.acquireView() {
		point = readPoint{tree: t, view: v, limit: v.memtables[0].getCommitted(), directories: t.directories.current.Load()}
		if base, err = openBase(point); err == nil && t.view.Load() == v {
			return point, base, nil
		}
		v.release()
		if err != nil {
			return readPoint{}, base, err
		}
		if base != nil {
			_ = base.Close() // Unused, so it has no error to report.
		}
	}
	return readPoint{}, base, ErrClosed
}

// Snapshot is a tree as of one moment. Its methods, except Close, are safe for concurrent use.
type Snapshot struct {
	readPoint
	base *pebble.Snapshot
}

// NewSnapshot captures the committed batches.
func (t *Tree) NewSnapshot() (*Snapshot, error) {
	point, base, err := openReadPoint(t, func(readPoint) (*pebble.Snapshot, error) { return t.store.database.NewSnapshot(), nil })
	if err != nil {
		return nil, err
	}
	return &Snapshot{readPoint: point, base: base}, nil
}

// Get is like Tree.Get. It does not consult the key filter, which drops deleted keys.
func (s *Snapshot) Get(key []byte, buffer *[]byte) (value []byte, found bool, err error) {
	if latest, found := s.view.findEntry(key, s.tree.store.hashKey(key), s.limit); found {
		*buffer = append((*buffer)[:0], latest.value...)
		return *buffer, !latest.isDeletion, nil
	}
	return getValue(s.base, s.tree.generation.makeKey(kindRow, key), buffer)
}

// NewIterator is like Tree.NewIterator.
func (s *Snapshot) NewIterator(lower, upper []byte) (*Iterator, error) {
	base, err := s.openRows(s.base, lower, upper)
	if err != nil {
		return nil, err
	}
	s.view.referenceCount.Add(1)
	return newIterator(s.readPoint, base, lower, upper), nil
}

// Close releases the snapshot. It must be called once.
func (s *Snapshot) Close() {
	s.view.release()
	_ = s.base.Close() // Closing a snapshot cannot fail.
}
