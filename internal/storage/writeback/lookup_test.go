package writeback

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// observedFS tracks the sstables that are open for reading.
type observedFS struct {
	vfs.FS
	openNames     sync.Map // By *observedFile.
	afterRead     atomic.Pointer[func(data []byte)]
	prefetchCount atomic.Int32
}

type observedFile struct {
	vfs.File
	fs *observedFS
}

func (f *observedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err == nil && strings.HasSuffix(name, ".sst") {
		file = &observedFile{File: file, fs: f}
		f.openNames.Store(file, name)
	}
	return file, err
}

func (f *observedFile) ReadAt(data []byte, offset int64) (int, error) {
	if afterRead := f.fs.afterRead.Load(); afterRead != nil {
		defer (*afterRead)(data)
	}
	return f.File.ReadAt(data, offset)
}

func (f *observedFile) Prefetch(offset, length int64) error {
	f.fs.prefetchCount.Add(1)
	return f.File.Prefetch(offset, length)
}

func (f *observedFile) Close() error {
	f.fs.openNames.Delete(f)
	return f.File.Close()
}

const testSSTableCount, testKeysPerSSTable = 12, 100

// openUncachedStore returns a store with an empty row cache, whose tree 1 has rows in testSSTableCount sstables.
func openUncachedStore(t *testing.T) (*Store, *observedFS) {
	disk := &observedFS{FS: vfs.NewMem()}
	store := openStore(t, disk)
	for index := range testSSTableCount {
		setNumbers(t, store.OpenTree(1), index*testKeysPerSSTable, (index+1)*testKeysPerSSTable)
		require.NoError(t, store.Flush())
	}
	require.NoError(t, store.Close())
	options := makeOptions(t, disk)
	options.MemoryBytes = 16 << 20
	store = require.Value(Open(options))
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	synctest.Wait()
	return store, disk
}

func TestFirstLookupReadsOneBlockAndSecondReadsNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = testSSTableCount * testKeysPerSSTable
		store, disk := openUncachedStore(t)
		readCount := 0
		disk.afterRead.Store(new(func([]byte) { readCount++ }))
		for _, maxReadCount := range []int{testSSTableCount + 3, 0} { // A Bloom filter passes 1% of absent keys.
			readCount = 0
			for number := 0; number < keyCount; number += testKeysPerSSTable {
				key := fmt.Sprint(number)
				requireRow(t, store.OpenTree(1).Get, key, map[string]string{key: "value"})
			}
			if readCount > maxReadCount {
				t.Errorf("%d lookups read %d blocks, expected at most %d", testSSTableCount, readCount, maxReadCount)
			}
		}
	})
}

func TestGetManyStartsAllReadsBeforeItWaitsForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, disk := openUncachedStore(t)
		var keys [][]byte
		for index := range testSSTableCount {
			keys = append(keys, fmt.Append(nil, index*testKeysPerSSTable))
		}
		requireRow(t, store.OpenTree(1).Get, "1", map[string]string{"1": "value"}) // Loads the block index of the last level.
		disk.afterRead.Store(new(func([]byte) {
			if count := disk.prefetchCount.Load(); count < testSSTableCount-1 {
				t.Errorf("a block was read after %d prefetches, expected %d", count, testSSTableCount-1)
			}
		}))
		foundCount := 0
		require.NoError(t, store.OpenTree(1).GetMany(keys, func(int, []byte) { foundCount++ }))
		if foundCount != len(keys) {
			t.Errorf("GetMany found %d rows, expected %d", foundCount, len(keys))
		}
	})
}

func TestLookupsReadSmallCompressedBlocksAndJoinAdjacentOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, maxBlockSize = 100, 3 << 10 // Half of a value is compressible.
		store, disk := openUncachedStore(t)
		tree, rows := store.OpenTree(1), map[string]string{}
		var keys [][]byte
		batch, random, value := tree.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, 500) // Options.IsReadSoon rejects an even length.
		for number := range keyCount {
			key := fmt.Sprintf("1-%03d", number)
			_, _ = random.Read(value[:len(value)/2])
			keys, rows[key] = append(keys, []byte(key)), string(value)
			batch.Set(keys[number], []byte(rows[key]))
		}
		require.NoError(t, errors.Join(batch.Commit(), store.Flush()))
		synctest.Wait()
		var readSizes []int
		disk.afterRead.Store(new(func(data []byte) { readSizes = append(readSizes, len(data)) }))

		rand.New(rand.NewPCG(1, 0)).Shuffle(keyCount, func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
		actual := map[string]string{}
		require.NoError(t, tree.GetMany(keys, func(index int, value []byte) { actual[string(keys[index])] = string(value) }))
		if !maps.Equal(actual, rows) || len(readSizes) != 1 {
			t.Errorf("GetMany found %d rows with reads of %v bytes, expected %d rows with one read", len(actual), readSizes, keyCount)
		}
		readSizes = nil
		requireRow(t, tree.Get, "1-050", rows)
		if len(readSizes) != 1 || readSizes[0] > maxBlockSize {
			t.Errorf("Get made reads of %v bytes, expected one of at most %d", readSizes, maxBlockSize)
		}
	})
}

func TestScanOfAnUnusedFirstByteBypassesPebble(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, _ := openUncachedStore(t)
		tree := store.OpenTree(1)
		hasRow := func() (found, usesPebble bool) {
			rows := require.Value(tree.NewIterator([]byte("m"), []byte("n")))
			_, usesPebble = rows.base.(*baseCursor)
			found = rows.First()
			require.NoError(t, rows.Close())
			return found, usesPebble
		}
		for _, key := range []string{"l\xff", "n", "m", "z"} {
			batch := tree.NewBatch()
			batch.Set([]byte(key), nil)
			require.NoError(t, batch.Commit())
			expected := key == "m" || key == "z"
			if found, _ := hasRow(); found != expected {
				t.Errorf("after writing %q, found = %t, expected %t", key, found, expected)
			}
			require.NoError(t, store.Flush())
			if found, usesPebble := hasRow(); found != expected || usesPebble != expected {
				t.Errorf("after flushing %q, found = %t and usesPebble = %t, expected %t", key, found, usesPebble, expected)
			}
		}
	})
}

func TestLookupThatOverlapsFlushCachesNoStaleRow(t *testing.T) {
	for _, expected := range []map[string]string{{"0": "new value"}, {}} {
		synctest.Test(t, func(t *testing.T) {
			store, disk := openUncachedStore(t)
			tree := store.OpenTree(1)
			disk.afterRead.Store(new(func([]byte) { time.Sleep(time.Minute) }))
			go func() { _, _, _ = tree.Get([]byte("0"), new([]byte)) }()
			synctest.Wait()
			disk.afterRead.Store(nil)

			batch := tree.NewBatch()
			batch.Delete([]byte("0"))
			for key, value := range expected {
				batch.Set([]byte(key), []byte(value))
			}
			require.NoError(t, errors.Join(batch.Commit(), store.Flush()))
			time.Sleep(time.Hour)
			requireRow(t, tree.Get, "0", expected)
		})
	}
}

func TestNoDeletedSSTableStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, disk := openUncachedStore(t)
		require.NoError(t, store.Compact(t.Context()))
		time.Sleep(time.Second)
		for _, name := range disk.openNames.Range {
			if _, err := disk.Stat(name.(string)); err != nil {
				t.Errorf("%s is still open: %v", name, err)
			}
		}
		requireRow(t, store.OpenTree(1).Get, "0", map[string]string{"0": "value"})
	})
}

func TestLookupReportsCorruptBlockAsDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, disk := openUncachedStore(t)
		fatalErrors := make(chan error, 1)
		store.options.OnFatal = func(err error) { fatalErrors <- err }
		disk.afterRead.Store(new(func(data []byte) { data[len(data)/2]++ }))
		if _, found, err := store.OpenTree(1).Get([]byte("0"), new([]byte)); found || err == nil {
			t.Errorf("Get: found = %t, error = %v; expected an error", found, err)
		}
		if err := <-fatalErrors; !errors.Is(err, ErrDamaged) {
			t.Errorf("OnFatal(%v), expected ErrDamaged", err)
		}
	})
}

func TestLookupFindsRowsInEverySSTableOfALevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 24
		store, rows := openStore(t, vfs.NewMem()), map[string]string{}
		defer store.Close()
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, sstableSize/2/rowCount)
		for number := range rowCount {
			_, _ = random.Read(value)
			rows[fmt.Sprint(number)] = string(value)
		}
		for id := range TreeID(3) {
			batch := store.OpenTree(id).NewBatch()
			for key, value := range rows {
				batch.Set([]byte(key), []byte(value))
			}
			require.NoError(t, batch.Commit())
		}
		require.NoError(t, store.Compact(t.Context()))
		if levels := require.Value(store.database.SSTables()); len(levels[len(levels)-1]) < 2 {
			t.Fatalf("the last level has %d sstables, expected several", len(levels[len(levels)-1]))
		}
		for range 2 { // The second time, a range deletion lies between the two trees.
			for key := range rows {
				requireRow(t, store.OpenTree(0).Get, key, rows)
				requireRow(t, store.OpenTree(2).Get, key, rows)
			}
			store.DropTree(1)
			require.NoError(t, store.Flush())
			time.Sleep(time.Minute)
		}
	})
}
