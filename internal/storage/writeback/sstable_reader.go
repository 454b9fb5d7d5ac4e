package writeback

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/block/blockkind"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// sstableReader looks keys up in one of Pebble's sstables. It keeps the file open, so it
// stays valid after a compaction has deleted the file.
type sstableReader struct {
	reader            *sstable.Reader
	smallest, largest []byte
	filter            []byte // The sstable's Bloom filter, or nil.
	directories       string // Its filter of directories, or empty.
	// referenceCount includes one for sstableSets.readers, and one for each sstableSelection.
	referenceCount *atomic.Int32
}

func getSSTableName(info *pebble.SSTableInfo) string { return info.BackingSSTNum.String() + ".sst" }

func (s *Store) openSSTable(info *pebble.SSTableInfo, needsFilter bool) (sstableReader, error) {
	fs := s.pebbleOptions.FS
	file, err := fs.Open(fs.PathJoin(s.options.Directory, getSSTableName(info)), vfs.RandomReadsOption)
	if err != nil {
		return sstableReader{}, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return sstableReader{}, errors.Join(err, file.Close())
	}
	options := s.readerOptions
	options.CacheOpts.FileNum = info.BackingSSTNum
	r := sstableReader{smallest: info.Smallest.UserKey, largest: info.Largest.UserKey}
	if r.reader, err = sstable.NewReader(context.Background(), readable, options); err == nil && needsFilter {
		r.filter, err = readFilterBlock(r.reader)
	}
	if err != nil {
		return sstableReader{}, errors.Join(err, readable.Close())
	}
	if property := r.reader.UserProperties[prefixFilterName]; property != "" {
		r.directories = property[1:] // Pebble prepends the collector's ID.
	}
	r.referenceCount = new(atomic.Int32)
	r.referenceCount.Store(1)
	return r, nil
}

func (r *sstableReader) release() {
	if r.referenceCount.Add(-1) == 0 {
		_ = r.reader.Close() // The file was only read.
	}
}

func readFilterBlock(reader *sstable.Reader) ([]byte, error) {
	layout, err := reader.Layout()
	if err != nil {
		return nil, err
	}
	handle, found := layout.FilterByName("fullfilter." + filterPolicy.Name())
	if !found {
		return nil, nil
	}
	var pool block.BufferPool // Bypasses the block cache.
	defer pool.Release()
	ignoreMetadata := func(*block.Metadata, []byte) error { return nil }
	buffer, err := reader.BlockReader().Read(context.Background(), block.ReadEnv{BufferPool: &pool}, nil, handle, blockkind.Filter, ignoreMetadata)
	if err != nil {
		return nil, err
	}
	defer buffer.Release()
	return bytes.Clone(buffer.BlockData()), nil
}

// mayContain reads no block.
func (r *sstableReader) mayContain(key []byte) bool {
	return (r.filter == nil || filterPolicy.MayContain(pebble.TableFilter, r.filter, key)) &&
		bytes.Compare(r.smallest, key) <= 0 && bytes.Compare(key, r.largest) <= 0
}

// newIterator reads into blocks. If that is nil, it adds the blocks that it reads to the block cache.
func (r *sstableReader) newIterator(blocks *block.BufferPool) (sstable.Iterator, error) {
	return r.reader.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env:                  sstable.ReadEnv{Block: block.ReadEnv{BufferPool: blocks}},
		ReaderProvider:       sstable.MakeTrivialReaderProvider(r.reader),
	})
}

func isDeletionKind(kind pebble.InternalKeyKind) bool {
	return kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete
}

// findEntry returns the sstable's latest version of key, and ignores range deletions. Only
// if it finds one, it copies the value to *buffer, of which key may be a part.
func (r *sstableReader) findEntry(key []byte, blocks *block.BufferPool, buffer *[]byte) (latest entry, found bool, err error) {
	iterator, err := r.newIterator(blocks)
	if err != nil {
		return entry{}, false, err
	}
	if row := iterator.SeekGE(key, 0); row != nil && bytes.Equal(row.K.UserKey, key) {
		var value []byte
		value, _, err = row.Value(nil)
		*buffer = append((*buffer)[:0], value...)
		latest, found = entry{value: *buffer, isDeletion: isDeletionKind(row.Kind())}, true
	}
	return latest, found, cmp.Or(err, iterator.Close())
}
