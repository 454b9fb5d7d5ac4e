package control

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/atomicfile"
)

const configurationFileName = "configuration.json"

// loadConfiguration returns the Configuration stored in directory, or nil if there is none.
func loadConfiguration(fileSystem vfs.FS, directory string) (*Configuration, error) {
	path := fileSystem.PathJoin(directory, configurationFileName)
	encoded, err := atomicfile.Read(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	configuration, err := ParseConfiguration(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return configuration, nil
}

// storeConfiguration replaces the stored Configuration atomically and durably.
// directory must exist.
func storeConfiguration(fileSystem vfs.FS, directory string, encoded []byte) error {
	return atomicfile.Write(fileSystem, fileSystem.PathJoin(directory, configurationFileName), encoded)
}
