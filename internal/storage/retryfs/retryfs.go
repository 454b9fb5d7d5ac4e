// Package retryfs repeats file operations that fail with ENOSPC. Unlike a failed fsync, they have lost nothing.
package retryfs

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const retryDelay = 100 * time.Millisecond

// ErrRetriesEnded wraps the ENOSPC of an operation for which ShouldRetry returned false.
var ErrRetriesEnded = errors.New("the wait for free space has ended")

// FS is a file system whose writes wait for free space.
type FS struct {
	vfs.FS
	// ShouldRetry is called after each failure, with the time for which the operation has waited.
	ShouldRetry func(waited time.Duration) bool
}

func (f FS) retryOperation(operation func() error) error {
	for waited := time.Duration(0); ; waited += retryDelay {
		err := operation()
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if !f.ShouldRetry(waited) {
			return fmt.Errorf("%w: %w", ErrRetriesEnded, err)
		}
		time.Sleep(retryDelay)
	}
}

func (f FS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	opened := &file{fs: f}
	err := f.retryOperation(func() (err error) {
		opened.File, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// Create implements vfs.FS.
func (f FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(path, category) })
}

// OpenReadWrite implements vfs.FS.
func (f FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(path, category, options...) })
}

type file struct {
	vfs.File
	fs FS
}

func (f *file) Write(data []byte) (totalLength int, err error) {
	err = f.fs.retryOperation(func() error {
		length, err := f.File.Write(data[totalLength:])
		totalLength += length
		return err
	})
	return totalLength, err
}

func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	err = f.fs.retryOperation(func() (err error) {
		length, err = f.File.WriteAt(data, offset)
		return err
	})
	return length, err
}
