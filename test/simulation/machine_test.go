package simulation

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/testutil/memnet"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

const nodeMemoryBytes = 2 << 20

// machine is the hardware of one node. One goroutine at a time may start and
// stop it.
type machine struct {
	deployment      *deployment
	id              topology.NodeID
	tls             *tls.Config
	disk            *vfs.MemFS
	process         *process // Nil while stopped.
	hasRestoredFlag bool     // Starts have Options.IsDiskRestored.

	// onFileOperation, if set, precedes each file operation of the processes that start later, including those of the start.
	onFileOperation func(*process, errorfs.Op)

	diskFaults  faultinject.DiskFaults
	diskLatency atomic.Int64 // The longest delay of a file operation, in nanoseconds.
	clockOffset atomic.Int64
	isLeaving   atomic.Bool // The test has removed the node, so it may stop.

	logAvailableBytes atomic.Uint64 // If not zero, the log appears to be on a separate disk with this much space.

	// Each has its own stream, so that the number of file operations does not change what a crash keeps.
	crashRandom   *rand.Rand
	latencyRandom *rand.Rand
	latencyMutex  sync.Mutex // Guards latencyRandom.
}

func (m *machine) drawDiskLatency() time.Duration {
	m.latencyMutex.Lock()
	defer m.latencyMutex.Unlock()
	return drawDuration(m.latencyRandom, 0, time.Duration(m.diskLatency.Load()))
}

// logSpaceFS applies machine.logAvailableBytes.
type logSpaceFS struct {
	vfs.FS
	machine *machine
}

func (f logSpaceFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if byteCount := f.machine.logAvailableBytes.Load(); byteCount > 0 && strings.HasSuffix(path, node.LogDirectory) {
		return vfs.DiskUsage{TotalBytes: diskBytes + 1, AvailBytes: byteCount}, nil // The size distinguishes the disks.
	}
	return f.FS.GetDiskUsage(path)
}

// process is one run of a node. From the instant at which it crashes, nothing
// that it does reaches the network or the machine's disk.
type process struct {
	machine *machine
	node    *node.Node
	disk    *vfs.MemFS
	host    memnet.Host

	// trap, if set, is consulted before each file operation.
	trap     atomic.Pointer[func(errorfs.Op) error]
	failOnce sync.Once
	failed   chan struct{} // Closed by OnFatal.

	crashOnce    sync.Once
	crashed      chan struct{}
	survivedDisk *vfs.MemFS
}

func (m *machine) start() {
	d := m.deployment
	d.logEvent("start %s", m.id)
	m.createMountPoints()
	p := &process{machine: m, disk: m.disk, host: d.network.GetHost(m.id), failed: make(chan struct{}), crashed: make(chan struct{})}
	if onFileOperation := m.onFileOperation; onFileOperation != nil {
		p.trap.Store(new(func(operation errorfs.Op) error {
			onFileOperation(p, operation)
			return nil
		}))
	}
	started, err := node.Start(node.Options{
		MasterKey:      m.getMasterKey(),
		Config:         d.config,
		ID:             m.id,
		OnFatal:        p.handleFatalError,
		Logger:         d.logger.With(slog.Any("node", m.id)),
		FS:             errorfs.Wrap(&faultinject.Disk{FS: logSpaceFS{p.disk, m}, Faults: &m.diskFaults}, errorfs.InjectorFunc(p.interceptFileOperation)),
		GetFileID:      makeFileIDGetter(p.disk),
		IsDiskRestored: m.hasRestoredFlag,
		TLS:            m.tls,
		ListenPeer:     p.listen,
		DialPeer:       p.dial,
		ListenClient:   p.listen,
		Now:            func() time.Time { return time.Now().Add(time.Duration(m.clockOffset.Load())) },
		MemoryBytes:    nodeMemoryBytes,
		MinCellSize:    minCellSize,

		// The real figures would change the length of a report between two runs of a seed.
		GetProcessUsage:  func() (float64, uint64, uint64) { return 1, nodeMemoryBytes, nodeMemoryBytes },
		OnShardViolation: m.reportShardViolation,
	})
	if m.isRemovedBy(err) {
		return
	}
	if err != nil {
		panic(fmt.Sprintf("%s: start %s: %v", d.t.Name(), m.id, err)) // The faults cannot continue without it.
	}
	p.node, m.process = started, p
}

func (m *machine) isRemovedBy(err error) bool {
	return m.isLeaving.Load() && errors.Is(err, controlrpc.ErrRetired)
}

// stop crashes the process, unless it has crashed already, and releases its
// goroutines. keptPercent of the unsynced blocks and directory entries survive.
func (m *machine) stop(keptPercent int) {
	p := m.process
	if p == nil {
		return
	}
	p.crash(keptPercent)
	m.disk, m.process = p.survivedDisk, nil
	p.trap.Store(nil)
	if err := p.node.Close(); err != nil {
		m.deployment.t.Errorf("close %s: %v", m.id, err)
	}
	m.deployment.network.ResetHost(m.id)
}

func (p *process) crash(keptPercent int) {
	p.crashOnce.Do(func() {
		close(p.crashed)
		p.machine.deployment.logEvent("crash %s, keeping %d%% of unsynced writes", p.machine.id, keptPercent)
		p.survivedDisk = p.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: p.machine.crashRandom})
	})
}

func (p *process) hasCrashed() bool { return isClosed(p.crashed) }

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func (p *process) handleFatalError(err error) {
	if p.hasCrashed() {
		return
	}
	if !errors.Is(err, errorfs.ErrInjected) && !p.machine.isRemovedBy(err) {
		p.machine.deployment.t.Errorf("node %s stopped on its own: %v", p.machine.id, err)
	}
	p.failOnce.Do(func() { close(p.failed) })
}

func isLogSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, node.LogDirectory)
}

// isDelayed selects the operations that take virtual time. Others run under
// mutexes, and virtual time cannot advance while a goroutine waits for a mutex.
func isDelayed(operation errorfs.Op) bool {
	isLogRead := operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, node.LogDirectory)
	isTableSync := operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".sst")
	return isLogSync(operation) || isFragmentSync(operation) || isLogRead || isTableSync
}

func (p *process) interceptFileOperation(operation errorfs.Op) error {
	if isDelayed(operation) {
		select {
		case <-time.After(p.machine.drawDiskLatency()):
		case <-p.crashed:
		}
	}
	if trap := p.trap.Load(); trap != nil {
		return (*trap)(operation)
	}
	return nil
}

func (p *process) listen(address string) (net.Listener, error) {
	listener, err := p.host.Listen(address)
	if err != nil {
		return nil, err
	}
	return processListener{Listener: listener, process: p}, nil
}

func (p *process) dial(ctx context.Context, peer topology.Node) (net.Conn, error) {
	if topology.NodeID(p.machine.deployment.blockedNode.Load()) == peer.ID {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	connection, err := p.host.Dial(ctx, peer)
	if err != nil {
		return nil, err
	}
	return processConnection{Conn: connection, process: p}, nil
}

type processListener struct {
	net.Listener
	process *process
}

func (l processListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return processConnection{Conn: connection, process: l.process}, nil
}

type processConnection struct {
	net.Conn
	process *process
}

func (c processConnection) Write(data []byte) (int, error) {
	if c.process.hasCrashed() {
		return 0, syscall.ECONNRESET
	}
	return c.Conn.Write(data)
}
