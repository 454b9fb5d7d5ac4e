package devcluster

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/topology"
)

// StopCluster kills every node at site with SIGKILL and waits for them to exit.
func (c *Cluster) StopCluster(site topology.Site) { c.killNodes(c.ListNodes(site)) }

// StartCluster starts all stopped nodes at site, on their disks. It does not wait for them to boot.
func (c *Cluster) StartCluster(site topology.Site) error { return c.startNodes(c.ListNodes(site)) }

// KillNode kills node id with SIGKILL, if it is running, and waits for it to exit.
func (c *Cluster) KillNode(id topology.NodeID) { c.killNodes([]topology.NodeID{id}) }

// StartNode starts node id on its disk, unless it is running or has a successor. It does not wait for it to boot.
func (c *Cluster) StartNode(id topology.NodeID) error { return c.startNodes([]topology.NodeID{id}) }

func (c *Cluster) killNodes(ids []topology.NodeID) {
	var killed []*process
	for _, id := range ids {
		if process := c.getRunningProcess(id); process != nil {
			process.requestKill()
			killed = append(killed, process)
		}
	}
	for _, process := range killed {
		<-process.exited
	}
}

// TerminateNode shuts node id down gracefully with SIGTERM and waits for it to exit.
func (c *Cluster) TerminateNode(ctx context.Context, id topology.NodeID) error {
	process, err := c.requireRunningProcess(id)
	if err != nil {
		return err
	}
	process.isExitPlanned.Store(true)
	if err := process.command.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return fmt.Errorf("wait until node %s exits: %w", id, ctx.Err())
	case <-process.exited:
	}
	if state := process.command.ProcessState; !state.Success() {
		return fmt.Errorf("node %s ended with %s; see %s", id, state, c.GetLogPath(id))
	}
	return nil
}

// shutdownTimeout bounds the graceful stop of ShutDown, for a paused node or an unfinished request.
const shutdownTimeout = 15 * time.Second

// ShutDown is Stop after a graceful stop of every running node, so that the data directories can be moved.
func (c *Cluster) ShutDown() error {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	var terminations sync.WaitGroup
	for _, id := range c.ListNodes(topology.ClusterA, topology.ClusterB, topology.Witness) {
		terminations.Go(func() { _ = c.TerminateNode(ctx, id) }) // Stop kills a node that has not exited.
	}
	terminations.Wait()
	return c.Stop()
}

// PauseNode freezes node id with SIGSTOP.
func (c *Cluster) PauseNode(id topology.NodeID) error { return c.setPaused(id, true, syscall.SIGSTOP) }

// ResumeNode continues a paused node.
func (c *Cluster) ResumeNode(id topology.NodeID) error {
	return c.setPaused(id, false, syscall.SIGCONT)
}

func (c *Cluster) setPaused(id topology.NodeID, isPaused bool, signal syscall.Signal) error {
	process, err := c.requireRunningProcess(id)
	if err != nil {
		return err
	}
	process.isPaused.Store(isPaused)
	return process.command.Process.Signal(signal)
}

func (c *Cluster) requireRunningProcess(id topology.NodeID) (*process, error) {
	if process := c.getRunningProcess(id); process != nil {
		return process, nil
	}
	return nil, fmt.Errorf("node %s is not running", id)
}

// AddNode adds a node with the next index at site to the configuration file and starts it.
// The node becomes a member when an operator adds it to the deployment.
func (c *Cluster) AddNode(site topology.Site) (topology.Node, error) {
	index := len(c.ListNodes(site))
	if index >= maxNodeCount || (site == topology.Witness && index >= maxWitnessCount) {
		return topology.Node{}, fmt.Errorf("the block of ports has no room for node number %d at site %s", index+1, site)
	}
	node := c.describeNode(topology.NewNodeID(site, index))
	c.mutex.Lock()
	updated := *c.file
	err := updated.AddNode(node)
	c.file = &updated
	c.mutex.Unlock()
	if err != nil {
		return topology.Node{}, err
	}
	c.endpoint.addBackend(node)
	return node.GetTopology(), c.StartNode(node.Name)
}

// ReloadConfig learns the nodes that "node create" has added to the configuration file, without starting them.
func (c *Cluster) ReloadConfig() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	updated, err := config.Load(c.file.Path)
	if err != nil {
		return err
	}
	for _, node := range updated.Nodes {
		if _, err := c.file.FindNode(node.Name); err != nil {
			c.endpoint.addBackend(node)
		}
	}
	c.file = updated
	return nil
}
