package writeback

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/tools/require"
)

// TestDirectoryFiltersHideNoKeyOrDeletion lists between writes, flushes and builds of the filter.
func TestDirectoryFiltersHideNoKeyOrDeletion(t *testing.T) {
	drawKey := rapid.StringMatching(`(|/{10})[ab/]{0,5}`)
	rapid.Check(t, func(r *rapid.T) {
		rapid.SyncTest(r, func(r *rapid.T) {
			store := openStore(t, vfs.NewMem())
			defer store.Close()
			tree, live := store.OpenTree(1), map[string]bool{}
			for range rapid.IntRange(1, 6).Draw(r, "batchCount") {
				batch := tree.NewBatch()
				for _, key := range rapid.SliceOfN(drawKey, 1, 8).Draw(r, "keys") {
					if live[key] = !live[key]; live[key] {
						batch.Set([]byte(key))
					} else {
						batch.Delete([]byte(key))
					}
				}
				require.NoError(t, batch.Commit())
				if rapid.Bool().Draw(r, "flush") {
					require.NoError(t, store.Flush())
				}
				keys := slices.Sorted(maps.Keys(live))
				for _, key := range keys {
					for length := range len(key) + 1 {
						prefix := key[:length]
						expected := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !live[key] || !strings.HasPrefix(key, prefix) })
						if actual, err := listKeys(tree, prefix, prefix+"\xff"); err != nil || !slices.Equal(actual, expected) {
							r.Fatalf("the keys under %q are %q with error %v, expected %q", prefix, actual, err, expected)
						}
					}
				}
				synctest.Wait()
			}
		})
	})
}

func TestDirectoryFilterIsBuiltGrownAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		defer store.Close()
		tree, albumCount := store.OpenTree(1), 0
		addAlbums := func(count int) {
			batch := tree.NewBatch()
			for range count {
				batch.Set(fmt.Appendf(nil, "%d/photo", albumCount))
				albumCount++
			}
			require.NoError(t, errors.Join(batch.Commit(), store.Flush()))
		}
		// listAlbums returns the number of 1,000 absent albums for which Pebble was read.
		listAlbums := func() (readCount int) {
			for number := range albumCount + 1000 {
				iterator := require.Value(tree.NewIterator(fmt.Appendf(nil, "%d/", number), fmt.Appendf(nil, "%d/\xff", number)))
				if found := iterator.First(); found != (number < albumCount) {
					t.Fatalf("album %d of %d has a key: %t", number, albumCount, found)
				} else if !found && iterator.base.rows != nil {
					readCount++
				}
				require.NoError(t, iterator.Close())
			}
			return readCount
		}
		for _, count := range []int{4 * filterScanStepLength, 12 * filterScanStepLength} {
			addAlbums(count)
			listAlbums()
			synctest.Wait()
			addAlbums(10) // During the first build. It starts the second.
			time.Sleep(time.Minute)
			if readCount := listAlbums(); readCount > 50 {
				t.Errorf("with %d albums, %d of 1000 absent albums were read from Pebble, expected at most 50", albumCount, readCount)
			}
		}
		for range 2 {
			time.Sleep(2 * directoryFilterIdleTimeout)
			addAlbums(1)
		}
		if synctest.Wait(); tree.directories.current.Load() != nil {
			t.Error("the filter of a tree that is no longer listed was not freed")
		}
	})
}
