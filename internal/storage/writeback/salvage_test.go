package writeback

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
)

const salvageTreeCount = 8

// writeSalvageSource writes trees of 48 kB each, in flushCount sstables, and returns the rows of each.
func writeSalvageSource(t *testing.T, flushCount int) (*vfs.MemFS, map[string]string) {
	disk, rows := vfs.NewCrashableMem(), map[string]string{}
	options := makeOptions(t, disk)
	options.MemoryBytes = 64 << 20
	store, err := Open(options)
	require.NoError(t, err)
	store.SetMetadata("name", []byte("value"))
	for flush := range flushCount {
		for id := range TreeID(salvageTreeCount) {
			batch := store.OpenTree(id).NewBatch()
			for index := range 48 / flushCount {
				key, value := fmt.Sprint(index*(flush+1)), make([]byte, 1000)
				_, _ = rand.NewChaCha8([32]byte{byte(flush), byte(index)}).Read(value) // Compression must not shrink the trees.
				batch.Set([]byte(key), value)
				rows[key] = string(value)
			}
			require.NoError(t, batch.Commit())
		}
		require.NoError(t, store.Flush())
	}
	require.NoError(t, store.Close())
	return disk, rows
}

// salvageTrees checks that every salvaged tree has exactly rows, and returns their number.
func salvageTrees(t *testing.T, disk vfs.FS, rows map[string]string) int {
	options := makeOptions(t, disk)
	options.Directory = "/salvaged"
	require.NoError(t, errors.Join(disk.MkdirAll(options.Directory, 0o700), Salvage(options, "/")))
	store, err := Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	for _, id := range store.ListTrees() {
		if value, _ := store.GetMetadata("name"); !maps.Equal(readAll(t, store.OpenTree(id)), rows) || string(value) != "value" {
			t.Errorf("tree %d or the metadata %q differs from the source", id, value)
		}
	}
	return len(store.ListTrees())
}

func listFiles(t *testing.T, disk vfs.FS, substring string) []string {
	names, err := disk.List("/")
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, substring) })
}

// damagedSource applies faults only to the source, because a salvaged table can have the same file name.
type damagedSource struct {
	vfs.FS
	disk *faultinject.Disk
}

func (d damagedSource) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if d.PathDir(path) == "/" {
		return d.disk.Open(path, options...)
	}
	return d.FS.Open(path, options...)
}

func TestDamagedBlockCostsOnlyItsTrees(t *testing.T) {
	for _, isUnreadable := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, rows := writeSalvageSource(t, 1)
			disk, name := &faultinject.Disk{FS: source, Faults: new(faultinject.DiskFaults)}, listFiles(t, source, ".sst")[0]
			data, err := source.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			if isUnreadable {
				disk.Faults.FailReads(name, int64(len(data)/2))
			} else {
				data[len(data)/2] ^= 1
			}
			if lostCount := salvageTreeCount - salvageTrees(t, damagedSource{source, disk}, rows); lostCount < 1 || lostCount > 2 {
				t.Errorf("isUnreadable %t: %d trees were lost, expected the one or two that share the block", isUnreadable, lostCount)
			}
		})
	}
}

func TestSalvageKeepsOnlyWholeTreesAfterAnyDamageToATable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, rows := writeSalvageSource(t, 3)
		random, names := rand.New(rand.NewPCG(1, 0)), listFiles(t, source, ".sst")
		for round := range 60 {
			disk, name := source.CrashClone(vfs.CrashCloneCfg{}), names[random.IntN(len(names))]
			data, err := disk.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			switch round % 4 {
			case 0:
				data[random.IntN(len(data))] ^= 0xff
			case 1:
				data[len(data)-1-random.IntN(1500)] ^= 0xff // The index, the properties or the footer.
			case 2:
				require.NoError(t, disk.Remove(name))
			case 3:
				file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(data[:random.IntN(len(data))])
				require.NoError(t, errors.Join(err, file.Close()))
			}
			salvageTrees(t, disk, rows)
		}
	})
}
