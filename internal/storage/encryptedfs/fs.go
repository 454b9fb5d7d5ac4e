// Package encryptedfs encrypts the content of files, each under a key of its own. It keeps the
// offset and length of every byte, and leaves the detection of damage to the checksums in the content.
//
// A byte of a file's keystream must encrypt only one value. So a file can only be appended to,
// and only by the FS that created it: any other cannot know what a crash or a restore has removed.
package encryptedfs

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrNotAppendable reports a write that could reuse a part of a keystream, or add to a plaintext file. The caller must create a new file.
var ErrNotAppendable = errors.New("the file cannot be overwritten or extended")

// FS reads encrypted and plaintext files. While its keyring is empty it writes plaintext, and afterwards it writes none.
type FS struct {
	vfs.FS
	keys atomic.Pointer[Keyring]
	// reopenable maps the path of each file that OpenReadWrite has created to its *appendState.
	reopenable sync.Map
}

// New returns a file system that stores its files in storage.
func New(storage vfs.FS, keys Keyring) *FS {
	f := &FS{FS: storage}
	f.SetKeys(keys)
	return f
}

// SetKeys replaces the keyring by one that extends it and is durable. Files that have content keep their key.
func (f *FS) SetKeys(keys Keyring) { f.keys.Store(&keys) }

// GetKeys returns the keyring.
func (f *FS) GetKeys() Keyring { return *f.keys.Load() }

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	created, err := f.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return f.wrapEmptyFile(created, path), nil
}

func (f *FS) wrapEmptyFile(stored vfs.File, path string) *file {
	return &file{File: stored, fs: f, path: path, contentOffset: ContentOffset, isEmpty: true, state: new(appendState)}
}

// ReuseForWrite implements vfs.FS. It reuses nothing.
func (f *FS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(oldPath); err != nil {
		return nil, err
	}
	return f.Create(newPath, category)
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	stored, err := f.FS.Open(path, options...)
	if err != nil || f.GetKeys().isEmpty() {
		return stored, err
	}
	opened, _, err := f.wrapExistingFile(stored, path)
	if errors.Is(err, errHeaderUnreadable) {
		return &unreadHeaderFile{file: opened}, nil
	}
	if err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	return opened, nil
}

// wrapExistingFile returns a file that refuses every write, and its header or nil.
func (f *FS) wrapExistingFile(stored vfs.File, path string) (*file, *header, error) {
	keys, opened := f.GetKeys(), &file{File: stored, fs: f, path: path, minWriteOffset: math.MaxInt64}
	found, err := readHeader(stored, path, keys)
	if found != nil {
		opened.contentOffset = ContentOffset
		opened.cipher, err = newCipher(keys.findKey(found.keyID), found.nonce)
	}
	return opened, found, err
}

// OpenReadWrite implements vfs.FS. If the file has content, WriteAt fails with ErrNotAppendable
// unless this method has created the file, and the offset is beyond every earlier write.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	stored, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil || f.GetKeys().isEmpty() {
		return stored, err
	}
	opened, err := f.wrapWritableFile(stored, path)
	if err != nil {
		return nil, errors.Join(err, stored.Close())
	}
	return opened, nil
}

func (f *FS) wrapWritableFile(stored vfs.File, path string) (*file, error) {
	info, err := stored.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() == 0 {
		created := f.wrapEmptyFile(stored, path)
		f.reopenable.Store(path, created.state)
		return created, nil
	}
	opened, found, err := f.wrapExistingFile(stored, path)
	if value, isKnown := f.reopenable.Load(path); isKnown && found != nil {
		if state := value.(*appendState); state.nonce == found.nonce {
			opened.state, opened.minWriteOffset, opened.isReopened = state, state.keystreamEnd, true
		}
	}
	return opened, err
}

// Stat implements vfs.FS. The size is that of the content.
func (f *FS) Stat(path string) (vfs.FileInfo, error) {
	info, found, err := f.inspectFile(path)
	if errors.Is(err, errHeaderUnreadable) { // As in unreadHeaderFile.Stat.
		return f.FS.Stat(path)
	}
	if found != nil {
		return contentInfo{FileInfo: info, contentOffset: ContentOffset}, nil
	}
	return info, err
}

// inspectFile returns the stored size of the file at path, and its header or nil.
// It opens no empty file, because closing a lock file would release its lock.
func (f *FS) inspectFile(path string) (vfs.FileInfo, *header, error) {
	keys := f.GetKeys()
	info, err := f.FS.Stat(path)
	if err != nil || info.IsDir() || info.Size() < int64(encodedHeaderSize) || keys.isEmpty() {
		return info, nil, err
	}
	stored, err := f.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, nil, err
	}
	found, err := readHeader(stored, path, keys)
	if err := errors.Join(err, stored.Close()); err != nil {
		return nil, nil, fmt.Errorf("read the encryption header: %w", err)
	}
	return info, found, nil
}

type contentInfo struct {
	vfs.FileInfo
	contentOffset int64
}

func (i contentInfo) Size() int64 { return max(0, i.FileInfo.Size()-i.contentOffset) }
