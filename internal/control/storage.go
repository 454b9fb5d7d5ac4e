package control

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// The files of a ConfigurationStore.
const (
	configurationFileName = "configuration.json"
	catalogFilePrefix     = "catalog-"
	// successorFileName holds the Configuration of a later control group until the node has joined it.
	successorFileName = "successor.json"
	// probeFileName exists only during ProbeSpace. Its content is never read.
	probeFileName = configurationFileName + ".probe"
	// recoveryFileName holds a RecoverBuckets command that an earlier release had yet to commit.
	recoveryFileName = "recovered-buckets.json"
)

// fileStore keeps JSON files in a directory that exists.
type fileStore struct {
	fileSystem vfs.FS
	directory  string
}

func (s fileStore) getPath(name string) string { return s.fileSystem.PathJoin(s.directory, name) }

// load decodes the named file into value, and reports whether the file exists.
func (s fileStore) load(name string, value any) (bool, error) {
	err := atomicfile.ReadJSON(s.fileSystem, s.getPath(name), value)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, atomicfile.ErrCorrupt):
		return false, fmt.Errorf("%w; if the other nodes are healthy, move the data directory aside and start again", err)
	}
	return err == nil, err
}

// save replaces the named file atomically and durably.
func (s fileStore) save(name string, value any) error {
	return atomicfile.WriteJSON(s.fileSystem, s.getPath(name), value)
}

func (s fileStore) remove(name string) error {
	return s.fileSystem.Remove(s.getPath(name))
}
