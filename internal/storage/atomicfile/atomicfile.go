// Package atomicfile reads and replaces small files so that a power loss leaves the old or the new content.
package atomicfile

import (
	"errors"
	"io"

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
	return WriteGenerated(fileSystem, path, func(string) ([]byte, error) { return content, nil })
}

// WriteGenerated is Write for content that depends on the new file, which is at temporaryPath while generate runs.
func WriteGenerated(fileSystem vfs.FS, path string, generate func(temporaryPath string) ([]byte, error)) error {
	file, err := fileSystem.Create(path+TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content, err := generate(path + TemporarySuffix)
	if err == nil {
		_, err = file.Write(content)
	}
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
