package control

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const configurationFileName = "configuration.json"

// loadConfiguration returns the Configuration stored in directory, or nil if there is none.
func loadConfiguration(fileSystem vfs.FS, directory string) (*Configuration, error) {
	path := fileSystem.PathJoin(directory, configurationFileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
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
	path := fileSystem.PathJoin(directory, configurationFileName)
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(encoded)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	parent, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.Close())
}
