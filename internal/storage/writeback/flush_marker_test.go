package writeback

import (
	"errors"
	"maps"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestDamagedManifestNeverRollsTheStoreBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, rows := writeSalvageSource(t, 3)
		names := listFiles(t, source, "MANIFEST-")
		name := names[len(names)-2] // Pebble's marker file follows the current manifest.
		original, err := source.UnsafeGetFileDataBuffer(name)
		require.NoError(t, err)
		damagedCount := 0
		for offset := range original {
			disk := source.CrashClone(vfs.CrashCloneCfg{})
			data, err := disk.UnsafeGetFileDataBuffer(name)
			require.NoError(t, err)
			data[offset] ^= 0xff
			store, err := Open(makeOptions(t, disk))
			if errors.Is(err, ErrDamaged) {
				damagedCount++
				salvageTrees(t, disk, rows)
				continue
			}
			require.NoError(t, err)
			if !maps.Equal(readAll(t, store.OpenTree(0)), rows) {
				t.Errorf("offset %d of %d: the store opened without its last flush", offset, len(original))
			}
			require.NoError(t, store.Close())
		}
		if damagedCount == 0 {
			t.Errorf("no damage to %s was reported", name)
		}
	})
}

func TestStoreWithoutPebbleMarkersIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, _ := writeSalvageSource(t, 1)
		for _, name := range listFiles(t, disk, "marker.") {
			require.NoError(t, disk.Remove(name))
		}
		store, err := Open(makeOptions(t, disk))
		if err == nil {
			require.NoError(t, store.Close())
		}
		if !errors.Is(err, ErrDamaged) {
			t.Errorf("Open returned %v, expected ErrDamaged", err)
		}
	})
}
