package pagecache

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictFile drops the cached pages of file that are synced.
func EvictFile(file vfs.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It fails only for a file without a descriptor.
}

// WriteDirect is file.Write without a copy in the cache. The address and length of data,
// and the file's offset, must be multiples of 4,096.
func WriteDirect(file vfs.File, data []byte) (int, error) {
	setStatusFlags(file, unix.O_DIRECT)
	defer setStatusFlags(file, 0)
	return file.Write(data)
}

func setStatusFlags(file vfs.File, flags int) {
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags) // It fails only for a file without direct I/O.
}
