package node

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

func getFileID(path string) (FileID, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	if errors.Is(err, unix.ENOSYS) { // Linux before 4.11.
		var basicStatus unix.Stat_t
		err = unix.Stat(path, &basicStatus)
		status.Ino = basicStatus.Ino
	}
	if err != nil {
		return FileID{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	id := FileID{Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		id.BirthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return id, nil
}
