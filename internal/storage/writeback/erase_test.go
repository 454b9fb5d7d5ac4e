package writeback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestEraseLeavesNoDeletedKeyOrValueInAnyFile(t *testing.T) {
	for seed := range uint64(30) {
		synctest.Test(t, func(t *testing.T) {
			disk, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
			store := openStore(t, disk)
			defer store.Close()
			tree, rows, snapshots := store.OpenTree(1), map[string]string{}, []*Snapshot(nil)
			var written []string
			for step := range 40 {
				key, value := fmt.Sprintf("key-%d.", random.IntN(6)), fmt.Sprintf("value-%d.", step)
				switch random.IntN(8) {
				case 0, 1:
					batch := tree.NewBatch()
					batch.Set([]byte(key), []byte(value))
					require.NoError(t, batch.Commit())
					rows[key], written = value, append(written, key, value)
				case 2, 3:
					batch := tree.NewBatch()
					batch.Delete([]byte(key))
					require.NoError(t, batch.Commit())
					delete(rows, key)
				case 4:
					snapshot, err := tree.NewSnapshot()
					require.NoError(t, err)
					snapshots = append(snapshots, snapshot)
				case 5:
					require.NoError(t, store.compactInSteps(t.Context(), 1))
				default:
					require.NoError(t, store.Flush())
				}
			}
			for _, snapshot := range snapshots {
				snapshot.Close()
			}
			require.NoError(t, store.Erase(t.Context(), 0))

			if actual := readAll(t, tree); !maps.Equal(actual, rows) {
				t.Fatalf("seed %d: the rows are %v, expected %v", seed, actual, rows)
			}
			files, err := disksearch.ReadFiles(disk, "/")
			require.NoError(t, err)
			for _, text := range written {
				paths, isLive := files.FindPaths([]byte(text)), bytes.Contains(fmt.Append(nil, rows), []byte(text))
				if (len(paths) > 0) != isLive {
					t.Errorf("seed %d: %q is in %v, and the rows are %v", seed, text, paths, rows)
				}
			}
		})
	}
}

// A crash between the creation of a manifest and of its marker leaves one that Pebble never deletes.
func TestEraseEndsAfterCrashDuringManifestRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk)
		require.NoError(t, store.Close())
		path := disk.PathJoin(store.options.Directory, "MANIFEST-900000")
		require.NoError(t, atomicfile.Write(disk, path, []byte("the name of a deleted object")))

		store = openStore(t, disk)
		defer store.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.NoError(t, store.Erase(ctx, 0))
		if _, err := disk.Stat(path); err == nil {
			t.Errorf("%s remains after Erase", path)
		}
	})
}

func TestEraseIsPacedWithinItsLimitUnlessHurried(t *testing.T) {
	const writeCount = 64
	for name, test := range map[string]struct {
		maxPauseTotal, expectedPause time.Duration
		isHurried                    bool
	}{
		"a distant deadline": {time.Hour, maxCompactionPause, false},
		"a near deadline":    {writeCount * 4 * time.Millisecond, 4 * time.Millisecond, false},
		"an operator":        {time.Hour, minPause, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			store, random, value := openStore(t, vfs.NewMem()), rand.NewChaCha8([32]byte{}), make([]byte, writeSize/8)
			defer store.Close()
			batch := store.OpenTree(1).NewBatch()
			for number := range writeCount * 8 {
				_, _ = random.Read(value)
				batch.Set(fmt.Append(nil, number), value)
			}
			require.NoError(t, errors.Join(batch.Commit(), store.Flush()))
			if test.isHurried {
				defer store.HurryCompactions()()
			}
			start, expected := time.Now(), writeCount*test.expectedPause
			require.NoError(t, store.Erase(t.Context(), test.maxPauseTotal))
			if elapsed := time.Since(start); elapsed < expected/2 || elapsed > 2*expected+20*compactionPollInterval {
				t.Errorf("with %s, Erase took %v of virtual time, expected about %v", name, elapsed, expected)
			}
		})
	}
}

// The rows of each tree end in an sstable of their own, which no later write overlaps.
func TestEraseRewritesEveryFileUnderTheCurrentKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := encryptedfs.New(vfs.NewMem(), encryptedfs.Keyring{})
		store := openStore(t, files)
		defer store.Close()
		const treeCount = 5
		for id := range TreeID(treeCount) {
			batch := store.OpenTree(id).NewBatch()
			batch.Set([]byte("key"), []byte("value"))
			require.NoError(t, batch.Commit())
		}
		require.NoError(t, store.Erase(t.Context(), 0))
		listOutdatedFiles := func() []encryptedfs.OutdatedFile {
			return require.Value(files.ListOutdatedFiles("/", func(string) bool { return false }))
		}
		for _, step := range []string{"conversion", "rotation"} {
			files.SetKeys(files.GetKeys().WithNewKey())
			before := listOutdatedFiles()
			require.NoError(t, store.Erase(t.Context(), 0))
			if after := listOutdatedFiles(); len(before) < treeCount || len(after) > 0 {
				t.Errorf("the %s has left %v of %v, expected none of at least %d", step, after, before, treeCount)
			}
		}
		for id := range TreeID(treeCount) {
			if rows := readAll(t, store.OpenTree(id)); rows["key"] != "value" {
				t.Errorf("tree %d has the rows %v", id, rows)
			}
		}
	})
}
