package pagecache

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SetDirect makes the following writes to file bypass the page cache, or use it again. It fails if the file system
// cannot. A direct write fails with syscall.EINVAL unless its address, offset and size are aligned for the device.
func SetDirect(file vfs.File, isDirect bool) error {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil {
		return err
	}
	if flags &^= unix.O_DIRECT; isDirect {
		flags |= unix.O_DIRECT
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err
}
