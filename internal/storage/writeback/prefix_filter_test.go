package writeback

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func listKeys(tree *Tree, lower, upper string) (keys []string, err error) {
	iterator, err := tree.NewIterator([]byte(lower), []byte(upper))
	if err != nil {
		return nil, err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		keys = append(keys, string(iterator.Key()))
	}
	return keys, iterator.Close()
}

// TestPrefixFiltersHideNoKeyOrDeletion mixes sstables with and without the filter, as after an upgrade.
func TestPrefixFiltersHideNoKeyOrDeletion(t *testing.T) {
	drawKey := rapid.StringMatching(`(|/{10})[ab/]{0,5}`)
	rapid.Check(t, func(r *rapid.T) {
		rapid.SyncTest(r, func(r *rapid.T) {
			store := openStore(t, vfs.NewMem())
			defer store.Close()
			tree, collectors, live := store.OpenTree(1), store.writerOptions.BlockPropertyCollectors, map[string]bool{}
			for range rapid.IntRange(1, 4).Draw(r, "flushCount") {
				batch := tree.NewBatch()
				for _, key := range rapid.SliceOfN(drawKey, 1, 30).Draw(r, "keys") {
					if live[key] = !live[key]; live[key] {
						batch.Set([]byte(key))
					} else {
						batch.Delete([]byte(key))
					}
				}
				store.writerOptions.BlockPropertyCollectors = collectors[:min(1, rapid.IntRange(0, 4).Draw(r, "collectorCount"))]
				require.NoError(t, errors.Join(batch.Commit(), store.Flush()))
				if rapid.IntRange(0, 3).Draw(r, "compaction") == 3 {
					require.NoError(t, store.Compact(r.Context()))
				}
			}
			for key := range maps.Keys(live) {
				for length := range len(key) + 1 {
					lower, upper := key[:length], key[:length]+"\xff"
					expected := slices.DeleteFunc(slices.Sorted(maps.Keys(live)), func(key string) bool { return !live[key] || key < lower || key >= upper })
					if actual, err := listKeys(tree, lower, upper); err != nil || !slices.Equal(actual, expected) {
						r.Fatalf("the keys under %q are %q with error %v, expected %q", lower, actual, err, expected)
					}
				}
			}
		})
	})
}

func TestAbsentDirectoryReadsNoBlock(t *testing.T) {
	const directoryCount = 2000
	var readCount atomic.Int64
	store := openStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	})))
	defer store.Close()
	tree := store.OpenTree(1)
	batch := tree.NewBatch()
	for number := range directoryCount {
		batch.Set(fmt.Appendf(nil, "albums/%d/present/photo", number), make([]byte, 1<<10))
	}
	require.NoError(t, errors.Join(batch.Commit(), store.Flush()))
	countReads := func(name string) int64 {
		readCount.Store(0)
		for number := range directoryCount {
			prefix := fmt.Sprintf("albums/%d/%s/", number*7919%directoryCount, name)
			_, err := listKeys(tree, prefix, prefix+"\xff")
			require.NoError(t, err)
		}
		return readCount.Load()
	}
	if present, absent := countReads("present"), countReads("absent"); absent >= present/10 {
		t.Errorf("absent directories took %d reads and present ones %d, expected under a tenth", absent, present)
	}
}
