package encryptedfs

import (
	"fmt"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// writeBufferSize keeps the ciphertext in the processor's cache until the kernel copies it.
const writeBufferSize = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return new([writeBufferSize]byte) }}

// appendState outlives the handles of a file, of which only one may write at a time.
type appendState struct {
	nonce nonce
	// keystreamEnd is the end of every write, including those that failed.
	keystreamEnd int64
}

// file allows concurrent calls only of ReadAt and Prefetch. A write that fails may be repeated only with the same bytes.
type file struct {
	vfs.File
	fs            *FS
	path          string
	cipher        *Cipher // Nil for plaintext.
	contentOffset int64
	position      int64 // Of Read and Write, in the content.

	// isEmpty is true until the first write, which selects the key. So no plaintext reaches a file that was empty at FS.SetKeys.
	isEmpty         bool
	isReopened      bool
	unwrittenHeader []byte
	minWriteOffset  int64
	state           *appendState
}

func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(data, f.contentOffset+offset)
	if f.cipher != nil {
		f.cipher.XORKeyStreamAt(data[:length], data[:length], offset)
	}
	return length, err
}

func (f *file) Read(data []byte) (int, error) {
	length, err := f.ReadAt(data, f.position)
	if f.position += int64(length); length > 0 && err == io.EOF {
		err = nil
	}
	return length, err
}

func (f *file) Write(data []byte) (int, error) {
	if f.isReopened {
		return 0, fmt.Errorf("sequential write to %s: %w", f.path, ErrNotAppendable)
	}
	length, err := f.appendContent(data, f.position, func(stored []byte, _ int64) (int, error) { return f.File.Write(stored) })
	f.position += int64(length)
	return length, err
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	minWriteOffset := f.minWriteOffset
	length, err := f.appendContent(data, offset, f.File.WriteAt)
	if err != nil {
		f.minWriteOffset = minWriteOffset // A retry repeats all of data.
	}
	return length, err
}

func (f *file) appendContent(data []byte, offset int64, writeStored func([]byte, int64) (int, error)) (totalLength int, err error) {
	if len(data) == 0 {
		return 0, nil
	}
	if offset < f.minWriteOffset {
		return 0, fmt.Errorf("write at offset %d of %s: %w", offset, f.path, ErrNotAppendable)
	}
	if err := f.writeHeader(); err != nil {
		return 0, err
	}
	if f.cipher == nil {
		return writeStored(data, offset)
	}
	f.state.keystreamEnd = max(f.state.keystreamEnd, offset+int64(len(data)))
	buffer := writeBuffers.Get().(*[writeBufferSize]byte)
	defer writeBuffers.Put(buffer)
	for totalLength < len(data) && err == nil {
		ciphertext, start := buffer[:min(len(buffer), len(data)-totalLength)], offset+int64(totalLength)
		f.cipher.XORKeyStreamAt(ciphertext, data[totalLength:][:len(ciphertext)], start)
		var length int
		length, err = writeStored(ciphertext, ContentOffset+start)
		totalLength += length
	}
	f.minWriteOffset = offset + int64(totalLength)
	return totalLength, err
}

// writeHeader selects the key of an empty file, and writes what remains of its header.
func (f *file) writeHeader() (err error) {
	if keys := f.fs.GetKeys(); f.isEmpty && keys.isEmpty() {
		f.contentOffset = 0
	} else if f.isEmpty {
		created := newHeader(keys)
		if f.cipher, err = newCipher(keys.findKey(created.keyID), created.nonce); err != nil {
			return err
		}
		f.state.nonce, f.unwrittenHeader = created.nonce, created.encodePages()
	}
	if f.isEmpty = false; len(f.unwrittenHeader) > 0 {
		var length int
		length, err = f.File.Write(f.unwrittenHeader)
		f.unwrittenHeader = f.unwrittenHeader[length:]
	}
	return err
}

// Preallocate includes the header if offset is zero, so that the file system can allocate one extent for both.
func (f *file) Preallocate(offset, length int64) error {
	if offset == 0 {
		return f.File.Preallocate(0, f.contentOffset+length)
	}
	return f.File.Preallocate(f.contentOffset+offset, length)
}

func (f *file) Prefetch(offset, length int64) error {
	return f.File.Prefetch(f.contentOffset+offset, length)
}

func (f *file) SyncTo(length int64) (isFullSync bool, err error) {
	return f.File.SyncTo(f.contentOffset + length)
}

func (f *file) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	return contentInfo{FileInfo: info, contentOffset: f.contentOffset}, nil
}
