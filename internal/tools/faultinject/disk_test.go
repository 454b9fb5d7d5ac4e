package faultinject

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestSyncOnACappedDiskWaitsForEarlierWriteback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &Disk{FS: vfs.NewMem(), Faults: new(DiskFaults)}
		disk.Faults.SetWriteRate(1000)
		writeFile := func(path string, byteCount int) vfs.File {
			file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.Write(make([]byte, byteCount))
			require.NoError(t, err)
			return file
		}
		start := time.Now()
		_, err := writeFile("first", 2000).SyncTo(2000)
		require.NoError(t, errors.Join(err, writeFile("second", 1000).SyncData()))
		if elapsed := time.Since(start); elapsed != 3*time.Second {
			t.Errorf("3,000 bytes at 1,000 a second took %v, expected 3s", elapsed)
		}
	})
}
