package pagecache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// Like XFS, tmpfs gets an fdatasync from vfs.Default.
func TestSyncToIsNoFullSyncOutsideExt4(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "pagecache") //nolint:usetesting // t.TempDir may be on ext4.
	if err != nil {
		t.Skip("the test needs a tmpfs:", err)
	}
	defer os.RemoveAll(directory)
	for fs, expected := range map[vfs.FS]bool{vfs.Default: true, DefaultFS: false} {
		file, err := fs.Create(filepath.Join(directory, "fragment"), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		size, err := file.Write(make([]byte, 8192))
		require.NoError(t, err)
		if isFullSync, err := file.SyncTo(int64(size)); err != nil || isFullSync != expected {
			t.Errorf("SyncTo of %T returned %v and error %v, expected %v", fs, isFullSync, err, expected)
		}
		require.NoError(t, file.Close())
	}
}
