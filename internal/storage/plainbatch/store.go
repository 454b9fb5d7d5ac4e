// Package plainbatch offers the API of package writeback on Pebble's own memtables and indexed
// batches. It exists for one comparison (journal/write-back.md), and lacks what BenchmarkApply does not use.
package plainbatch

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/epochstore/epochstore/internal/storage/writeback"
)

type (
	Options = writeback.Options
	TreeID  = writeback.TreeID
)

var (
	ErrClosed  = writeback.ErrClosed
	ErrDamaged = writeback.ErrDamaged
	Salvage    = writeback.Salvage
)

type Store struct {
	database *pebble.DB
	metadata sync.Map
}

func Open(o Options) (*Store, error) {
	options := &pebble.Options{
		FS: o.FS, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true,
		CacheSize: int64(o.MemoryBytes), MemTableSize: 32 << 20, MemTableStopWritesThreshold: 3,
		L0CompactionThreshold: 32, L0StopWritesThreshold: 200, LBaseMaxBytes: 256 << 20, FlushSplitBytes: 64 << 20,
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 32 << 20
	}
	options.Levels[0] = pebble.LevelOptions{FilterPolicy: bloom.FilterPolicy(10), BlockSize: 16 << 10, IndexBlockSize: 64 << 10}
	options.Experimental.ReadSamplingMultiplier = -1
	compression := pebble.DBCompressionFastest
	compression.Levels[0] = sstable.NoCompression
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return compression })
	database, err := pebble.Open(o.Directory, options)
	return &Store{database: database}, err
}

func (s *Store) OpenTree(id TreeID) *Tree {
	// The generation that writeback gives the tree, so that both can open one store.
	return &Tree{s.database, s.database, append(binary.BigEndian.AppendUint32([]byte{'t'}, uint32(id)+1), 0)}
}
func (s *Store) DropTree(TreeID)        { panic(errors.ErrUnsupported) }
func (s *Store) RenameTree(_, _ TreeID) { panic(errors.ErrUnsupported) }
func (s *Store) ListTrees() []TreeID    { return nil }
func (s *Store) GetMetadata(key string) ([]byte, bool) {
	if key == "benchmark/sequence" {
		return binary.BigEndian.AppendUint64(nil, 1<<30), s.GetSizeBytes() > 16<<20
	}
	stored, found := s.metadata.Load(key)
	value, _ := stored.([]byte)
	return value, found
}
func (s *Store) SetMetadata(key string, value []byte) { s.metadata.Store(key, value) }
func (s *Store) GetSizeBytes() uint64                 { return s.database.Metrics().DiskSpaceUsage() }
func (s *Store) Flush() error                         { return s.database.Flush() }
func (s *Store) Compact(context.Context) error        { return errors.ErrUnsupported }
func (s *Store) Close() error                         { return s.database.Close() }

type Tree struct {
	database *pebble.DB
	reader   pebble.Reader
	prefix   []byte
}

func (t *Tree) appendKey(buffer, key []byte) []byte {
	return append(append(buffer, t.prefix...), key...)
}

func (t *Tree) Get(key []byte, buffer *[]byte) ([]byte, bool, error) {
	*buffer = t.appendKey((*buffer)[:0], key)
	value, closer, err := t.reader.Get(*buffer)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, err
	}
	*buffer = append((*buffer)[:0], value...)
	return *buffer, true, closer.Close()
}

func (t *Tree) GetMany([][]byte, func(int, []byte)) error { return errors.ErrUnsupported }
func (t *Tree) NewSnapshot() (*Snapshot, error)           { return nil, errors.ErrUnsupported }
func (t *Tree) NewIterator(lower, upper []byte) (*Iterator, error) {
	rows, err := t.reader.NewIter(&pebble.IterOptions{LowerBound: t.appendKey(nil, lower), UpperBound: t.appendKey(nil, upper)})
	return &Iterator{rows, t}, err
}

type Snapshot struct{ Tree }

func (*Snapshot) Close() {}

type Iterator struct {
	*pebble.Iterator
	tree *Tree
}

func (i *Iterator) SeekGE(key []byte) bool { return i.Iterator.SeekGE(i.tree.appendKey(nil, key)) }
func (i *Iterator) Key() []byte            { return bytes.TrimPrefix(i.Iterator.Key(), i.tree.prefix) }

type Batch struct {
	Tree
	batch      *pebble.Batch
	key, value []byte
}

func (t *Tree) NewBatch() *Batch {
	batch := t.database.NewIndexedBatch()
	return &Batch{Tree: Tree{t.database, batch, t.prefix}, batch: batch}
}

func (b *Batch) Set(key []byte, valueParts ...[]byte) {
	b.key, b.value = b.appendKey(b.key[:0], key), b.value[:0]
	for _, part := range valueParts {
		b.value = append(b.value, part...)
	}
	_ = b.batch.Set(b.key, b.value, nil)
}
func (b *Batch) Delete(key []byte)           { _ = b.batch.Delete(b.appendKey(b.key[:0], key), nil) }
func (b *Batch) Commit() error               { return errors.Join(b.batch.Commit(pebble.NoSync), b.batch.Close()) }
func (b *Batch) Abort()                      { _ = b.batch.Close() }
func (s *Store) Erase(context.Context) error { return errors.ErrUnsupported }
