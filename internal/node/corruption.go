package node

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// corruptionFile holds the error of a corrupt index block. A start reads few blocks, so it would not find the damage again.
const corruptionFile = replicaDirectory + "/CORRUPT"

// corruptionMonitor turns damage to the index, whenever it is found, into a start that fails with rowstore.ErrDamaged.
type corruptionMonitor struct {
	fileSystem vfs.FS
	path       string // Of corruptionFile.
	onFatal    func(error)
	store      atomic.Pointer[rowstore.Store] // Nil until the index is open.

	mutex      sync.Mutex
	isStarted  bool
	startError error
}

// checkPreviousRun returns rowstore.ErrDamaged if corruptionFile exists.
func (m *corruptionMonitor) checkPreviousRun() error {
	cause, err := atomicfile.Read(m.fileSystem, m.path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("%w, as the previous run found: %s", rowstore.ErrDamaged, cause)
}

// attachDamage adds the damage of the index, if any, to err. The component whose read
// found the damage can fail with its own error before the index has reported it.
func (m *corruptionMonitor) attachDamage(err error) error {
	if store := m.store.Load(); store != nil && !errors.Is(err, rowstore.ErrDamaged) {
		return errors.Join(err, store.GetDamage())
	}
	return err
}

// handleFatalError passes err to onFatal. Corruption of the index first fails the next start, or instead fails the start in progress.
func (m *corruptionMonitor) handleFatalError(err error) {
	if err = m.attachDamage(err); errors.Is(err, rowstore.ErrDamaged) {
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
