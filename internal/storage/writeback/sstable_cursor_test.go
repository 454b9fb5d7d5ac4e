package writeback

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// readRows closes iterator and returns its rows.
func readRows(t *testing.T, iterator *Iterator) map[string]string {
	rows := map[string]string{}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		rows[string(iterator.Key())] += string(iterator.Value()) // A repeated key changes the value.
	}
	require.NoError(t, iterator.Close())
	return rows
}

// TestDirectoryIteratorsMatchModel keeps snapshots open, so that compactions write several versions of a key to one sstable.
func TestDirectoryIteratorsMatchModel(t *testing.T) {
	type source struct {
		newIterator func(lower, upper []byte) (*Iterator, error)
		rows        map[string]string
	}
	drawKey := rapid.StringMatching(`(|/{10})[a/]{0,4}`)
	rapid.Check(t, func(r *rapid.T) {
		rapid.SyncTest(r, func(r *rapid.T) {
			store := openStore(t, vfs.NewMem())
			defer store.Close()
			tree, rows, prefixes := store.OpenTree(1), map[string]string{}, map[string]bool{}
			sources := []source{{tree.NewIterator, rows}}
			for number := range rapid.IntRange(1, 12).Draw(r, "batchCount") {
				batch := tree.NewBatch()
				for _, key := range rapid.SliceOfN(drawKey, 1, 8).Draw(r, "keys") {
					if prefixes[key[:strings.LastIndex(key, "/")+1]] = true; rapid.IntRange(0, 2).Draw(r, "operation") == 2 {
						delete(rows, key)
						batch.Delete([]byte(key))
					} else {
						rows[key] = fmt.Sprint(number)
						batch.Set([]byte(key), []byte(rows[key]))
					}
				}
				require.NoError(t, batch.Commit())
				switch rapid.IntRange(0, 3).Draw(r, "action") {
				case 0, 1:
					require.NoError(t, store.Flush())
				case 2:
					require.NoError(t, store.Compact(r.Context()))
				case 3:
					snapshot := require.Value(tree.NewSnapshot())
					defer snapshot.Close()
					sources = append(sources, source{snapshot.NewIterator, maps.Clone(rows)})
				}
				for _, read := range sources {
					for prefix := range prefixes {
						expected := maps.Clone(read.rows)
						maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
						if actual := readRows(t, require.Value(read.newIterator([]byte(prefix), []byte(prefix+"\xff")))); !maps.Equal(actual, expected) {
							r.Fatalf("the rows under %q are %q, expected %q", prefix, actual, expected)
						}
					}
				}
			}
		})
	})
}

func flushRow(t *testing.T, tree *Tree, key, value string) {
	batch := tree.NewBatch()
	batch.Set([]byte(key), []byte(value))
	require.NoError(t, errors.Join(batch.Commit(), tree.store.Flush()))
}

func TestDirectoryIteratorKeepsCompactedSSTableOpenUntilClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, disk := openUncachedStore(t)
		tree := store.OpenTree(1)
		flushRow(t, tree, "album/photo", "old")
		iterator := require.Value(tree.NewIterator([]byte("album/"), []byte("album/\xff")))
		if selection, isDirect := iterator.base.(*sstableSelection); !isDirect || len(selection.cursors) != 1 {
			t.Errorf("the iterator reads %+v, expected one sstable", iterator.base)
		}
		flushRow(t, tree, "album/photo", "new")
		require.NoError(t, store.Erase(t.Context(), 0))
		if actual := readRows(t, iterator); actual["album/photo"] != "old" {
			t.Errorf("the iterator read %q, expected the old value", actual)
		}
		synctest.Wait()
		for _, name := range disk.openNames.Range {
			if _, err := disk.Stat(name.(string)); err != nil {
				t.Errorf("the deleted sstable %s is still open", name)
			}
		}
	})
}

func TestDirectoryIteratorReportsDamagedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, fatalErrors := &observedFS{FS: vfs.NewMem()}, make(chan error, 1)
		options := makeOptions(t, disk)
		options.OnFatal = func(err error) { fatalErrors <- err }
		store := require.Value(Open(options))
		defer store.Close()
		flushRow(t, store.OpenTree(1), "album/photo", "value")
		synctest.Wait()
		disk.afterRead.Store(new(func(data []byte) { data[0]++ }))
		if keys, err := listKeys(store.OpenTree(1), "album/", "album/\xff"); err == nil || len(keys) > 0 {
			t.Fatalf("a damaged block was listed as %q with error %v, expected only an error", keys, err)
		}
		if err := <-fatalErrors; !errors.Is(err, ErrDamaged) {
			t.Errorf("the store reported %v, expected ErrDamaged", err)
		}
	})
}
