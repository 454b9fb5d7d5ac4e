package pagecache

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// rangeSyncFileSystems lists the types other than ext2 to ext4 that implement sync_file_range. ZFS and overlayfs ignore that call.
var rangeSyncFileSystems = []uint32{unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// DefaultFS is vfs.Default, whose File.SyncTo is a blocking fdatasync except on ext2 to ext4.
// Here it only starts the writeback of a created file on rangeSyncFileSystems too.
var DefaultFS vfs.FS = rangeSyncFS{vfs.Default}

type rangeSyncFS struct{ vfs.FS }

func (fs rangeSyncFS) Unwrap() vfs.FS { return fs.FS }

func (fs rangeSyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	var status unix.Statfs_t
	if err == nil && unix.Fstatfs(int(file.Fd()), &status) == nil && slices.Contains(rangeSyncFileSystems, uint32(status.Type)) {
		file = rangeSyncFile{file}
	}
	return file, err
}

type rangeSyncFile struct{ vfs.File }

// SyncTo waits for the writeback that earlier calls started, and starts that of the first length bytes.
func (f rangeSyncFile) SyncTo(length int64) (isFullSync bool, err error) {
	return false, unix.SyncFileRange(int(f.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
}
