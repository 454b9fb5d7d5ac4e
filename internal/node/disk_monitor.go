package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/base/wait"
)

const (
	// probeFile is written while the log completes no sync. Its content is never read.
	probeFile     = replicaDirectory + "/probe"
	probeInterval = 5 * time.Second
	// stallTimeout equals the timeout of a pack disk.
	stallTimeout = time.Minute
	// The monitor counts checks instead of time, so that a pause of the process counts as one stallCheckInterval.
	stallCheckInterval = time.Second
	maxStallCheckCount = int(stallTimeout / stallCheckInterval)
	// spaceTimeout is how long a node stays connected while it has no space for a newer control configuration.
	spaceTimeout = 20 * time.Second
)

// diskMonitor suspends the node's transport while its data disk is blocked or has no space for the control configuration,
// so that peers and operators handle it as a node that is down. The process does not exit, and resumes when the fault ends.
type diskMonitor struct {
	fileSystem   vfs.FS
	path         string // Of probeFile.
	getSyncState func() (syncCount uint64, isSyncing bool)
	getSpaceWait func() time.Duration // See controlrpc.Client.GetSpaceWait.
	setSuspended func(bool)
	logger       *slog.Logger

	isProbing      atomic.Bool
	operationCount atomic.Uint64 // The file operations of probes that have returned.
}

func (n *Node) startDiskMonitor() error {
	monitor := &diskMonitor{
		fileSystem: n.options.FS, path: n.options.FS.PathJoin(n.directory, probeFile),
		getSyncState: n.log.GetSyncState, getSpaceWait: n.control.GetSpaceWait, setSuspended: n.transport.SetSuspended, logger: n.options.Logger,
	}
	n.stopLater(monitor.start())
	return nil
}

func (m *diskMonitor) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { m.runProbes(ctx) })
	running.Go(func() { m.runChecks(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (m *diskMonitor) runProbes(ctx context.Context) {
	var previousSyncCount uint64
	for wait.Sleep(ctx, probeInterval) == nil {
		syncCount, _ := m.getSyncState()
		if syncCount == previousSyncCount {
			_ = m.writeProbe() // A disk that returns an error, such as ENOSPC, is not blocked.
		}
		previousSyncCount = syncCount
	}
}

func (m *diskMonitor) writeProbe() error {
	m.isProbing.Store(true)
	defer m.isProbing.Store(false)
	countOperation := func(err error) error {
		m.operationCount.Add(1)
		return err
	}
	file, err := m.fileSystem.OpenReadWrite(m.path, vfs.WriteCategoryUnspecified)
	if countOperation(err) != nil {
		return err
	}
	_, err = file.WriteAt([]byte{0}, 0)
	return errors.Join(countOperation(err), countOperation(file.Sync()), countOperation(file.Close()))
}

// runChecks performs no file operation. It logs after setSuspended, because the logger may write to the blocked disk.
func (m *diskMonitor) runChecks(ctx context.Context) {
	var previousSyncCount, previousOperationCount uint64
	isSuspended := false
	for stallCheckCount := 0; wait.Sleep(ctx, stallCheckInterval) == nil; {
		syncCount, isSyncing := m.getSyncState()
		operationCount := m.operationCount.Load()
		isProbeStalled := m.isProbing.Load() && operationCount == previousOperationCount
		if syncCount == previousSyncCount && (isSyncing || isProbeStalled) {
			stallCheckCount++
		} else {
			stallCheckCount = 0
		}
		if isBlocked := stallCheckCount >= maxStallCheckCount; isSuspended != (isBlocked || m.getSpaceWait() >= spaceTimeout) {
			isSuspended = !isSuspended
			m.setSuspended(isSuspended)
			switch {
			case !isSuspended:
				m.logger.Info("the data disk responds; accepting peer connections")
			case isBlocked:
				m.logger.Error("the data disk is blocked; closing peer connections until it responds", "timeout", stallTimeout)
			default:
				m.logger.Error("the data disk has no space for the control configuration; closing peer connections until it has", "timeout", spaceTimeout)
			}
		}
		previousSyncCount, previousOperationCount = syncCount, operationCount
	}
}
