package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

// corruptionFile holds the error of a corrupt index block. A start reads few blocks, so it would not find the damage again.
const corruptionFile = replicaDirectory + "/CORRUPT"

var errMarkedCorrupt = errors.New("the previous run found the index corrupt")

// needsQuarantine reports whether a start failed because the replicas on the disk are damaged.
func needsQuarantine(err error) bool {
	return errors.Is(err, segmentlog.ErrCorrupt) || errors.Is(err, errMarkedCorrupt) ||
		errors.Is(err, rowstore.ErrIncomplete) || pebble.IsCorruptionError(err)
}

// corruptionMonitor turns a corrupt index block, whenever it is found, into a start that fails with needsQuarantine.
type corruptionMonitor struct {
	fileSystem vfs.FS
	path       string // Of corruptionFile.
	onFatal    func(error)

	mutex      sync.Mutex
	isStarted  bool
	startError error
}

// checkPreviousRun returns errMarkedCorrupt if corruptionFile exists.
func (m *corruptionMonitor) checkPreviousRun() error {
	cause, err := atomicfile.Read(m.fileSystem, m.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("%w: %s", errMarkedCorrupt, cause)
}

// handleFatalError passes err to onFatal. Corruption of the index first fails the next start, or instead fails the start in progress.
func (m *corruptionMonitor) handleFatalError(err error) {
	if pebble.IsCorruptionError(err) {
		m.mutex.Lock()
		if !m.isStarted {
			m.startError = err
			m.mutex.Unlock()
			return
		}
		err = errors.Join(err, atomicfile.Write(m.fileSystem, m.path, []byte(err.Error())))
		m.mutex.Unlock()
	}
	m.onFatal(err)
}

// finishStart returns the corruption that background work found during the start, if any.
func (m *corruptionMonitor) finishStart() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isStarted = m.startError == nil
	return m.startError
}

// quarantineReplicas renames the replicas of directory, so that the node restarts with an empty disk
// and copies its shards from its peers. It returns the new path.
func quarantineReplicas(fileSystem vfs.FS, directory string, owner identity) (path string, err error) {
	lock, err := openDataDirectory(fileSystem, directory, owner)
	if err != nil {
		return "", err
	}
	path = fileSystem.PathJoin(directory, "corrupt-"+strings.ToLower(rand.Text()[:8]))
	if err := fileSystem.Rename(fileSystem.PathJoin(directory, replicaDirectory), path); err != nil {
		return "", errors.Join(err, lock.Close())
	}
	return path, lock.Close()
}
