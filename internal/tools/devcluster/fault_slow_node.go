package devcluster

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// Bottleneck names the resource that SlowNode slows down.
type Bottleneck string

// The bottlenecks.
const (
	NoBottleneck      Bottleneck = "none"
	CPUBottleneck     Bottleneck = "cpu"     // The process is stopped for slowNodeDelay in every starvationPeriod.
	NetworkBottleneck Bottleneck = "network" // What the node sends to other nodes takes slowNodeDelay longer.
	DiskBottleneck    Bottleneck = "disk"    // Each sync of data takes slowSyncDelay longer.
)

// Bottlenecks lists the bottlenecks other than NoBottleneck.
var Bottlenecks = []Bottleneck{CPUBottleneck, NetworkBottleneck, DiskBottleneck}

const (
	slowNodeDelay    = 30 * time.Millisecond
	starvationPeriod = 45 * time.Millisecond
	slowSyncDelay    = 200 * time.Millisecond
)

// SlowNode replaces the bottleneck of the running node id.
func (c *Cluster) SlowNode(id topology.NodeID, bottleneck Bottleneck) error {
	if bottleneck != NoBottleneck && !slices.Contains(Bottlenecks, bottleneck) {
		return fmt.Errorf("bottleneck is %q, expected %s or one of %v", bottleneck, NoBottleneck, Bottlenecks)
	}
	process, err := c.requireRunningProcess(id)
	if err != nil {
		return err
	}
	var sendDelay, syncDelay time.Duration
	switch generation := process.bottleneckGeneration.Add(1); bottleneck {
	case CPUBottleneck:
		go process.starveCPU(generation)
	case NetworkBottleneck:
		sendDelay = slowNodeDelay
	case DiskBottleneck:
		syncDelay = slowSyncDelay
	case NoBottleneck:
	}
	c.faults.SetNodeDelay(id, sendDelay)
	c.faults.GetDiskFaults(id).SetSyncDelay(syncDelay)
	return nil
}

// starveCPU returns when the process exits or gets another bottleneck.
func (p *process) starveCPU(generation uint64) {
	for p.bottleneckGeneration.Load() == generation && p.command.Process.Signal(syscall.SIGSTOP) == nil {
		time.Sleep(slowNodeDelay)
		if !p.isPaused.Load() {
			_ = p.command.Process.Signal(syscall.SIGCONT) // Fails only if the process has exited.
		}
		time.Sleep(starvationPeriod - slowNodeDelay)
	}
}

func applySlowNode(ctx context.Context, c *Cluster, arguments []string) error {
	return withNode(func(c *Cluster, id topology.NodeID) error { return c.SlowNode(id, Bottleneck(arguments[2])) })(ctx, c, arguments)
}
