package segmentlog

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// CreateDirectory creates directory and any missing parents so that they
// survive a power loss.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if parent == directory {
		return nil
	}
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(fileSystem, parent)
}
