//go:build !linux

package node

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

func getFileID(path string) (FileID, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return FileID{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	// A file system without a birth time reports zero or -1.
	return FileID{Inode: status.Ino, BirthTime: max(status.Btim.Nano(), 0)}, nil
}
