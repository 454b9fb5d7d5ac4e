package encryptedfs

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var errHeaderUnreadable = fmt.Errorf("read both copies of the encryption header: %w", syscall.EIO)

// unreadHeaderFile is a file whose header was unreadable when it was opened. Its reads fail until the header can be read, and its writes always.
type unreadHeaderFile struct {
	*file
	resolved atomic.Pointer[file]
}

func (u *unreadHeaderFile) resolveFile() (*file, error) {
	if resolved := u.resolved.Load(); resolved != nil {
		return resolved, nil
	}
	resolved, _, err := u.fs.wrapExistingFile(u.File, u.path)
	if err == nil {
		u.resolved.Store(resolved)
	}
	return resolved, err
}

func (u *unreadHeaderFile) ReadAt(data []byte, offset int64) (int, error) {
	resolved, err := u.resolveFile()
	if err != nil {
		return 0, err
	}
	return resolved.ReadAt(data, offset)
}

func (u *unreadHeaderFile) Read(data []byte) (int, error) {
	resolved, err := u.resolveFile()
	if err != nil {
		return 0, err
	}
	return resolved.Read(data)
}

// Stat returns the stored size while the header is unreadable, which hides no content.
func (u *unreadHeaderFile) Stat() (vfs.FileInfo, error) {
	resolved, err := u.resolveFile()
	if err != nil && !errors.Is(err, errHeaderUnreadable) {
		return nil, err
	}
	return resolved.Stat()
}
