package encryptedfs

import (
	"bytes"
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestFileOpenedDuringReadErrorsIsDecryptedAfterwards(t *testing.T) {
	files, storage := newTestFS()
	content := makeContent(1000)
	require.NoError(t, atomicfile.Write(files, testPath, content))
	isFailing := true
	failing := New(errorfs.Wrap(storage, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})), files.GetKeys())
	opened, read := require.Value(failing.Open(testPath)), make([]byte, len(content))
	defer opened.Close()
	if _, err := opened.ReadAt(read, 0); !errors.Is(err, syscall.EIO) {
		t.Errorf("a read during the fault returned %v, expected EIO", err)
	}
	isFailing = false
	if _, err := opened.ReadAt(read, 0); err != nil || !bytes.Equal(read, content) || require.Value(opened.Stat()).Size() != int64(len(content)) {
		t.Errorf("a read after the fault returned %q with error %v, expected the content and its size", read[:8], err)
	}
}
