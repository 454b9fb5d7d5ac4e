package writeback

import (
	"bytes"
	"cmp"
	"context"
	"errors"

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
	return r, nil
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

// findEntry returns the sstable's latest version of key, and ignores range deletions. Only
// if it finds one, it copies the value to *buffer, of which key may be a part. With nil
// blocks, it adds the blocks that it reads to the block cache.
func (r *sstableReader) findEntry(key []byte, blocks *block.BufferPool, buffer *[]byte) (latest entry, found bool, err error) {
	iterator, err := r.reader.NewPointIter(context.Background(), sstable.IterOptions{
		FilterBlockSizeLimit: sstable.NeverUseFilterBlock,
		Env:                  sstable.ReadEnv{Block: block.ReadEnv{BufferPool: blocks}},
		ReaderProvider:       sstable.MakeTrivialReaderProvider(r.reader),
	})
	if err != nil {
		return entry{}, false, err
	}
	if row := iterator.SeekGE(key, 0); row != nil && bytes.Equal(row.K.UserKey, key) {
		var value []byte
		value, _, err = row.Value(nil)
		*buffer = append((*buffer)[:0], value...)
		isSet := row.Kind() == pebble.InternalKeyKindSet || row.Kind() == pebble.InternalKeyKindSetWithDelete
		latest, found = entry{value: *buffer, isDeletion: !isSet}, true
	}
	return latest, found, cmp.Or(err, iterator.Close())
}
