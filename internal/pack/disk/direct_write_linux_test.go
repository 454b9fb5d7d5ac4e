package disk

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// directWriteFS counts the bytes that files in incomingDirectory write through the page cache.
type directWriteFS struct {
	vfs.FS
	rejectsDirectWrites bool
	cachedBytes         int
}

type directWriteFile struct {
	vfs.File
	fs *directWriteFS
}

func (fs *directWriteFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && fs.PathBase(fs.PathDir(name)) == incomingDirectory {
		file = directWriteFile{file, fs}
	}
	return file, err
}

func (f directWriteFile) Write(data []byte) (int, error) {
	switch flags := require.Value(unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)); {
	case flags&unix.O_DIRECT == 0:
		f.fs.cachedBytes += len(data)
	case f.fs.rejectsDirectWrites:
		return 0, syscall.EINVAL
	}
	return f.File.Write(data)
}

func TestBackgroundWritesBypassThePageCache(t *testing.T) {
	probe := require.Value(vfs.Default.Create(t.TempDir()+"/probe", vfs.WriteCategoryUnspecified))
	defer probe.Close()
	if err := pagecache.SetDirect(probe, true); err != nil {
		t.Skipf("the file system of the temporary directory has no direct writes: %v", err)
	}
	for _, rejectsDirectWrites := range []bool{false, true} {
		for _, size := range []int{1, blockDataSize, PieceSize, PieceSize + 1, writebackSize, 2*writebackSize + PieceSize + blockDataSize - 1} {
			fileSystem, data, id := &directWriteFS{FS: vfs.Default, rejectsDirectWrites: rejectsDirectWrites}, make([]byte, size), newFragmentID(1)
			d := openSet(t, fileSystem, t.TempDir()).List()[0]
			_, _ = rand.NewChaCha8([32]byte{}).Read(data)
			writeInClass := func(class scheduler.Class) []byte {
				remaining := bytes.NewBuffer(data)
				fileSystem.cachedBytes = 0
				require.NoError(t, d.Write(scheduler.WithClass(t.Context(), class), id, int64(size), func() ([]byte, error) { return remaining.Next(PieceSize), nil }, 0))
				return require.Value(atomicfile.Read(fileSystem, d.getFragmentPath(id)))
			}
			if expected := writeInClass(scheduler.ClassUser); !bytes.Equal(writeInClass(scheduler.ClassDrain), expected) {
				t.Errorf("with rejectsDirectWrites %v, the file of a fragment of %d bytes depends on its class", rejectsDirectWrites, size)
			}
			if !rejectsDirectWrites && fileSystem.cachedBytes >= blockSize {
				t.Errorf("%d bytes of a fragment of %d passed through the page cache, expected only the last block", fileSystem.cachedBytes, size)
			}
		}
	}
}
