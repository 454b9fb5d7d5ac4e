package node

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// diskFormatVersion covers the layout of the data directory and the encoding of its rows.
	diskFormatVersion = 3
	// encryptedDiskFormatVersion is diskFormatVersion with data keys. An older build would take its files for damaged ones.
	encryptedDiskFormatVersion = 4
	// oldestDiskFormatVersion is the lowest version that opens in place. Such a directory is
	// stamped with diskFormatVersion before anything else is written, so an older build refuses it.
	oldestDiskFormatVersion = 2
)

// The entries of a data directory, besides the last known control configuration.
const (
	lockFile     = "LOCK"
	identityFile = "identity.json"
	// replicaDirectory holds the log and the rows, which are valid only together.
	replicaDirectory = "replicas"
	// LogDirectory holds the segments of the log.
	LogDirectory = replicaDirectory + "/log"
	rowDirectory = replicaDirectory + "/rows"
)

// identity is stamped on a data directory at its first use.
type identity struct {
	FormatVersion int             `json:"format_version"`
	DeploymentID  string          `json:"deployment_id"`
	Node          topology.NodeID `json:"node"`
	ShardCount    int             `json:"shard_count"`
}

// storedIdentity is the content of identityFile.
type storedIdentity struct {
	identity
	DataKeys *masterkey.Wrapped `json:"data_keys,omitempty"`
}

// readIdentity reports an encrypted directory as one of diskFormatVersion with DataKeys.
func readIdentity(fileSystem vfs.FS, directory string) (stored storedIdentity, err error) {
	err = atomicfile.ReadJSON(fileSystem, fileSystem.PathJoin(directory, identityFile), &stored)
	if stored.FormatVersion == encryptedDiskFormatVersion && stored.DataKeys != nil {
		stored.FormatVersion = diskFormatVersion
	}
	return stored, err
}

// openDataDirectory locks directory, and checks that it belongs to expected or stamps it if it is empty.
func openDataDirectory(fileSystem vfs.FS, directory string, expected identity) (lock io.Closer, err error) {
	if err := segmentlog.CreateDirectory(fileSystem, directory); err != nil {
		return nil, fmt.Errorf("create data directory: %w", err)
	}
	if lock, err = fileSystem.Lock(fileSystem.PathJoin(directory, lockFile)); err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", directory, err)
	}
	if err := checkIdentity(fileSystem, directory, expected); err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", directory, err), lock.Close())
	}
	return lock, nil
}

func checkIdentity(fileSystem vfs.FS, directory string, expected identity) error {
	switch stored, err := readIdentity(fileSystem, directory); {
	case errors.Is(err, fs.ErrNotExist):
		return stampIdentity(fileSystem, directory, expected)
	case errors.Is(err, atomicfile.ErrCorrupt):
		return fmt.Errorf("%w; if the other nodes are healthy, move the data directory aside and start again", err)
	case err != nil:
		return err
	case stored.FormatVersion < oldestDiskFormatVersion || stored.FormatVersion > expected.FormatVersion:
		return fmt.Errorf("its format version is %d, but this build reads only versions %d to %d", stored.FormatVersion, oldestDiskFormatVersion, expected.FormatVersion)
	case stored.DeploymentID != expected.DeploymentID:
		return fmt.Errorf("it belongs to deployment %s, but deployment_id is %s", stored.DeploymentID, expected.DeploymentID)
	case stored.Node != expected.Node:
		return fmt.Errorf("it belongs to node %s, not %s", stored.Node, expected.Node)
	case stored.ShardCount != expected.ShardCount:
		return fmt.Errorf("it has %d shards, but shard_count is %d", stored.ShardCount, expected.ShardCount)
	case stored.FormatVersion < expected.FormatVersion:
		return upgradeDirectory(fileSystem, directory, expected)
	}
	return nil
}

// upgradeDirectory first frees space on a full disk. Format 2 has no ballast, but never released what its log preallocated.
func upgradeDirectory(fileSystem vfs.FS, directory string, stamp identity) error {
	if err := segmentlog.ReleasePreallocation(fileSystem, fileSystem.PathJoin(directory, LogDirectory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("release the log's preallocated space: %w", err)
	}
	return writeIdentity(fileSystem, directory, stamp)
}

func stampIdentity(fileSystem vfs.FS, directory string, stamp identity) error {
	name, err := findUsedEntry(fileSystem, directory)
	if err != nil {
		return err
	}
	if name != "" {
		return fmt.Errorf("it holds %s but no %s, so its owner is unknown", name, identityFile)
	}
	return writeIdentity(fileSystem, directory, stamp)
}

// findUsedEntry returns the name of an entry that a new data directory does not have, or "".
func findUsedEntry(fileSystem vfs.FS, directory string) (string, error) {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if name != lockFile && !slices.Contains(plaintextEntries, name) {
			return name, nil
		}
	}
	return "", err
}

func writeIdentity(fileSystem vfs.FS, directory string, stamp identity) error {
	return atomicfile.WriteJSON(fileSystem, fileSystem.PathJoin(directory, identityFile), stamp)
}
