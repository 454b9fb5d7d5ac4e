package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOnlyAMountedFileSystemIsAMountPoint(t *testing.T) {
	for path, expected := range map[string]bool{"/dev": true, t.TempDir(): false, t.TempDir() + "/absent": false} {
		if actual := isMountPoint(vfs.Default, path); actual != expected {
			t.Errorf("isMountPoint(%q) = %t, expected %t", path, actual, expected)
		}
	}
}
