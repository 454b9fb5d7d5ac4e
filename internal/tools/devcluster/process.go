package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/topology"
)

// crashLogBytes is how much of the end of a node's log a crash report quotes.
const crashLogBytes = 4096

// process is one run of a node.
type process struct {
	command       *exec.Cmd
	isPaused      atomic.Bool
	isExitPlanned atomic.Bool
	exited        chan struct{}
	exitedAt      time.Time // Valid once exited is closed.
	// bottleneckGeneration rises with each call of SlowNode.
	bottleneckGeneration atomic.Uint64
}

// startProcess runs command, which ends if the current process does.
func startProcess(command *exec.Cmd) (*process, error) {
	command.SysProcAttr = newProcessAttributes()
	// The node exits when this pipe closes.
	if _, err := command.StdinPipe(); err != nil {
		return nil, err
	}
	p := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Linux sends the parent-death signal when the thread that started the process exits.
		runtime.LockOSThread()
		err := command.Start()
		started <- err
		if err == nil {
			_ = command.Wait() // The exit status is in command.ProcessState.
			p.exitedAt = time.Now()
			close(p.exited)
		}
	}()
	return p, <-started
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) requestKill() {
	if !p.hasExited() {
		p.isExitPlanned.Store(true)
		_ = p.command.Process.Kill() // Fails only if the process has exited.
	}
}

// startNodes starts, concurrently, those of ids that are not running and whose ports no successor has taken.
func (c *Cluster) startNodes(ids []topology.NodeID) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return errors.New("the cluster is stopped")
	}
	started := make([]*process, len(ids))
	var group errgroup.Group
	for index, id := range ids {
		if current := c.processes[id]; (current != nil && !current.hasExited()) || c.file.HasSuccessor(id) {
			continue
		}
		group.Go(func() error {
			process, err := c.launchNode(id)
			if err != nil {
				return fmt.Errorf("start node %s: %w", id, err)
			}
			started[index] = process
			return nil
		})
	}
	err := group.Wait()
	for index, process := range started {
		if process != nil {
			c.processes[ids[index]] = process
		}
	}
	return err
}

func (c *Cluster) launchNode(id topology.NodeID) (*process, error) {
	if _, err := c.file.FindNode(id); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(c.GetLogPath(id), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(c.options.Binary, "dev", "node", "--dir", c.options.Directory, id.String())
	command.Stdout, command.Stderr = log, log
	command.ExtraFiles = []*os.File{c.lock}
	// With the default GOMAXPROCS, each process would spin idle threads on cores that the others
	// need. The cores are divided among one cluster's nodes, because only the primary serves reads.
	threadCount := max(2, c.coreCount/max(1, len(c.file.Nodes)/2))
	// Later entries win, so the caller's environment overrides the runtime settings.
	command.Env = slices.Concat([]string{"GOMAXPROCS=" + strconv.Itoa(threadCount)}, os.Environ(), c.options.Environment)
	return startProcess(command)
}

func (c *Cluster) getRunningProcess(id topology.NodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if process := c.processes[id]; process != nil && !process.hasExited() {
		return process
	}
	return nil
}

// GetPID returns the process ID of node id, or zero if it is not running.
func (c *Cluster) GetPID(id topology.NodeID) int {
	if process := c.getRunningProcess(id); process != nil {
		return process.command.Process.Pid
	}
	return 0
}

// FindCrashes returns an error that quotes the log of each node whose latest process exited on its own.
func (c *Cluster) FindCrashes() error { return c.findCrashes(time.Time{}) }

func (c *Cluster) findCrashes(since time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var crashes error
	for id, process := range c.processes {
		if process.hasExited() && !process.isExitPlanned.Load() && !process.command.ProcessState.Success() && process.exitedAt.After(since) {
			log, err := os.ReadFile(c.GetLogPath(id))
			crashes = errors.Join(crashes, err, fmt.Errorf("node %s ended with %s; its log ends:\n%s",
				id, process.command.ProcessState, log[max(0, len(log)-crashLogBytes):]))
		}
	}
	return crashes
}
