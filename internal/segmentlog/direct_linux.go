package segmentlog

import (
	"errors"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const (
	directBlockSize  = 4096
	directBufferSize = 2 << 20
)

// directFile collects sequential writes in an aligned buffer, and writes whole
// blocks past the page cache. It rewrites the last partial block each time.
type directFile struct {
	vfs.File
	buffer []byte
	offset int64 // Of buffer[0] in the file.
}

// enableDirectWrites returns file unchanged if it does not support O_DIRECT.
// Later writes must be sequential from offset zero.
func enableDirectWrites(file vfs.File) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return file
	}
	buffer := make([]byte, directBufferSize+directBlockSize)
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % directBlockSize)
	return &directFile{File: file, buffer: buffer[start : start : start+directBufferSize]}
}

func (f *directFile) WriteAt(data []byte, _ int64) (int, error) {
	if len(f.buffer)+len(data) > cap(f.buffer) {
		if err := f.writeBuffer(); err != nil {
			return 0, err
		}
	}
	f.buffer = append(f.buffer, data...)
	return len(data), nil
}

func (f *directFile) writeBuffer() error {
	length := len(f.buffer)
	padded := f.buffer[:(length+directBlockSize-1)&^(directBlockSize-1)]
	clear(padded[length:])
	_, err := f.File.WriteAt(padded, f.offset)
	completeLength := length &^ (directBlockSize - 1)
	f.buffer = f.buffer[:copy(f.buffer, f.buffer[completeLength:])]
	f.offset += int64(completeLength)
	return err
}

func (f *directFile) SyncData() error { return errors.Join(f.writeBuffer(), f.File.SyncData()) }
