package rowstore

import "github.com/epochstore/epochstore/internal/storage/writeback"

// Snapshot is a table as of one moment.
type Snapshot struct{ rows *writeback.Snapshot }

// NewSnapshot captures the committed batches. The caller must close the result.
func (t *Table) NewSnapshot() (snapshot Snapshot, err error) {
	err = t.readActive(func(tree *writeback.Tree) error {
		snapshot.rows, err = tree.NewSnapshot()
		return err
	})
	return snapshot, err
}

// Get is like Table.Get.
func (s Snapshot) Get(key []byte) (row Row, found bool, err error) {
	return decodeResult(s.rows.Get(key, new([]byte)))
}

// NewIterator is like Table.NewIterator.
func (s Snapshot) NewIterator(lower, upper []byte) (Iterator, error) {
	iterator, err := s.rows.NewIterator(lower, excludeBodyLists(upper))
	return Iterator{iterator}, err
}

// Close releases the snapshot. It must be called once.
func (s Snapshot) Close() { s.rows.Close() }
