package writeback

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const testLoadCommitCount, testRowsPerCommit = 4, 500

// startLoad commits rows to tree 2, with flushes of the trees around it in between, and leaves one row uncommitted.
func startLoad(t *testing.T, store *Store) (loader *Loader, committed map[string]string) {
	before, tree, after := store.OpenTree(1), store.OpenTree(2), store.OpenTree(3)
	flushNeighbors := func() {
		setNumbers(t, before, 0, 10)
		setNumbers(t, after, 0, 10)
		require.NoError(t, store.Flush())
	}
	flushNeighbors()
	loader, committed = require.Value(tree.NewLoader(t.Context(), testLoadCommitCount*testRowsPerCommit)), map[string]string{}
	for range testLoadCommitCount {
		for range testRowsPerCommit {
			key := fmt.Sprintf("%05d", len(committed))
			committed[key] = "loaded"
			require.NoError(t, loader.AddRow([]byte(key), []byte("loaded")))
		}
		require.NoError(t, loader.Commit())
		flushNeighbors()
	}
	require.NoError(t, loader.AddRow([]byte("uncommitted"), nil))
	return loader, committed
}

func requireLoadedRows(t *testing.T, tree *Tree, expected map[string]string) {
	for key := range expected {
		requireRow(t, tree.Get, key, expected)
	}
	requireRow(t, tree.Get, "uncommitted", expected)
	if filter := tree.filter.Load(); filter.isRebuildDue() {
		t.Errorf("the key filter has %d keys in %d words, expected a larger one", filter.keyCount.Load(), len(filter.words))
	}
}

func TestLoadedRowsEnterTheLastLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, vfs.NewMem())
		defer store.Close()
		loader, expected := startLoad(t, store)
		require.NoError(t, loader.Close())
		requireLoadedRows(t, store.OpenTree(2), expected)
		levels, loadedCount := require.Value(store.database.SSTables()), 0
		for _, table := range levels[len(levels)-1] {
			if slices.Equal(table.Smallest.UserKey[:min(keyPrefixSize, len(table.Smallest.UserKey))], store.OpenTree(2).generation.makeKey(kindRow, nil)) {
				loadedCount++
			}
		}
		if loadedCount != testLoadCommitCount {
			t.Errorf("the last level has %d sstables of the loaded tree, expected %d", loadedCount, testLoadCommitCount)
		}
	})
}

func TestPowerLossDuringLoadHidesNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		store := openStore(t, disk)
		loader, expected := startLoad(t, store)
		crashedDisk := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, loader.Close())
		require.NoError(t, store.Close())

		store = openStore(t, crashedDisk)
		defer store.Close()
		requireRow(t, store.OpenTree(2).Get, "00000", expected)
		require.NoError(t, store.Flush())
		time.Sleep(time.Minute) // The filter is rebuilt.
		requireLoadedRows(t, store.OpenTree(2), expected)
		if names := require.Value(crashedDisk.List(store.options.Directory)); slices.ContainsFunc(names, isLoadFile) {
			t.Errorf("the directory has %v, expected no file of the interrupted load", names)
		}
	})
}

func TestKeyFilterHasRoomAtEverySize(t *testing.T) {
	for _, keyCount := range []int64{0, 1000, 1_000_000, 10_000_000, 40_000_000} {
		wordCount := int64(len(newKeyFilter(keyCount).words))
		if capacity := wordCount * filterKeysPerWord; capacity < keyCount*14/10 || wordCount > max(mediumFilterWordCount, keyCount*3/2/8) {
			t.Errorf("the filter for %d keys has %d words", keyCount, wordCount)
		}
	}
}
