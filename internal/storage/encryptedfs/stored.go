package encryptedfs

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// StoredFile reads and writes the content of a file as the disk has it, without encryption or decryption.
// The log needs that to recognize sectors that were never written, and to end a torn segment without reusing its keystream.
type StoredFile struct {
	// Cipher decrypts what ReadAt returns. It is nil for a plaintext file.
	Cipher *Cipher

	file          vfs.File
	contentOffset int64
}

// GetStoredFile takes a file of any file system. No other wrapper may cover that of an FS.
func GetStoredFile(opened vfs.File) StoredFile {
	if encrypted, isEncrypted := opened.(*file); isEncrypted {
		return StoredFile{Cipher: encrypted.cipher, file: encrypted.File, contentOffset: encrypted.contentOffset}
	}
	return StoredFile{file: opened}
}

// ReadAt implements io.ReaderAt.
func (s StoredFile) ReadAt(data []byte, offset int64) (int, error) {
	return s.file.ReadAt(data, s.contentOffset+offset)
}

// WriteAt implements io.WriterAt.
func (s StoredFile) WriteAt(data []byte, offset int64) (int, error) {
	return s.file.WriteAt(data, s.contentOffset+offset)
}

// SyncData makes the writes durable.
func (s StoredFile) SyncData() error { return s.file.SyncData() }

// Truncate releases the space beyond size bytes of content, including what was preallocated.
func (s StoredFile) Truncate(size int64) error {
	if s.file.Fd() == vfs.InvalidFd { // A file in memory has no preallocation.
		return nil
	}
	return syscall.Ftruncate(int(s.file.Fd()), s.contentOffset+size)
}
