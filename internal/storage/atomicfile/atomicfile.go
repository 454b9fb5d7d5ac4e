// Package atomicfile reads and replaces small files so that a power loss leaves the old or the new content.
package atomicfile

import (
	"errors"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// TemporarySuffix ends the name of the file that an interrupted Write may leave.
const TemporarySuffix = ".new"

// Read returns the content of the file at path.
func Read(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// Write replaces the file at path durably. Its directory must exist.
func Write(fileSystem vfs.FS, path string, content []byte) error {
	file, err := fileSystem.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return commitFile(fileSystem, file, path, content)
}

// WritePrivate is Write for a file of the operating system that only its owner may read.
func WritePrivate(path string, content []byte) error {
	file, err := os.OpenFile(path+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return commitFile(vfs.Default, file, path, content)
}

type temporaryFile interface {
	io.WriteCloser
	Sync() error
}

// commitFile writes content to file, and renames it to path.
func commitFile(fileSystem vfs.FS, file temporaryFile, path string, content []byte) error {
	_, err := file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+TemporarySuffix, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
