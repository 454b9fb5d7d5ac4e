package chaos

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// These faults begin and end with every replica caught up.

func (i *injection) forceFailover() {
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	i.forceFailoverFrom(i.buildBacklog())
}

// forceFailoverPastUnknownEpochs returns the role to an isolated cluster that never learned of its loss.
func (i *injection) forceFailoverPastUnknownEpochs() {
	if i.recordError(i.waitUntilReplicated(i.ctx)); i.err != nil {
		return
	}
	isolated := i.findPrimary()
	i.logEvent("isolate %s", isolated)
	i.cluster.IsolateCluster(isolated)
	i.runUntilSuccess("failover", "--to", isolated.GetPeer().String())
	i.sleepBetween(time.Second, 2*time.Second)
	i.forceFailoverFrom(isolated.GetPeer())
}

func (i *injection) forceFailoverFrom(primary topology.Site) {
	i.killSite(primary)
	i.kill(i.listMembers(topology.Witness)...)
	i.runUntilSuccess("failover", "--to", primary.GetPeer().String(), "--force", "--confirm-stopped", primary.String())
	i.sleepBetween(0, 2*time.Second)
	i.healLinks()
	i.start(i.listMembers(primary)...)
	i.start(i.listMembers(topology.Witness)...)
	i.recordError(i.waitUntilReplicated(i.ctx))
}

// waitForDrainedStandby returns the standby once the primary has all of its writes.
func (i *injection) waitForDrainedStandby() topology.Site {
	i.recordError(i.waitForStatus(i.ctx, func(status *admin.Status) error {
		if status.Pending != nil || len(status.UndrainedEpochs) > 0 {
			return errors.New("an epoch is pending or undrained")
		}
		return CheckReplicated(status)
	}))
	return i.findPrimary().GetPeer()
}

// restoreStandbyShards leaves each shard at most one replica, which lacks the end of the log. It writes off only retained copies.
func (i *injection) restoreStandbyShards() {
	standby := i.waitForDrainedStandby()
	if i.err != nil {
		return
	}
	nodes := i.shuffleNodes(standby)
	i.kill(nodes[0])
	i.sleep(pastLease) // The others report their watermarks.
	i.kill(nodes[1:]...)
	i.logEvent("wipe %v", nodes[1:])
	for _, node := range nodes[1:] {
		i.recordError(i.cluster.WipeNode(node))
	}
	i.start(nodes...)
	i.addPackDisks(nodes[1:]...)
	i.runWithWriteOff("shard", "restore", standby.String(), "--all")
	i.recordError(i.waitUntilReplicated(i.ctx))
}

// rebuildStandby starts empty nodes on the standby's ports. It writes off only
// retained copies, so every acknowledged write must survive.
func (i *injection) rebuildStandby() {
	standby := i.waitForDrainedStandby()
	if i.err != nil {
		return
	}
	lost := i.listMembers(standby)
	i.killSite(standby)
	i.recordError(i.runCommand(i.ctx, "node", "create", "--succeed", strings.Join(formatNodes(lost), ",")))
	i.recordError(i.cluster.ReloadConfig())
	for _, node := range lost {
		i.addRetired(node)
	}
	successors := i.listMembers(standby)
	i.start(successors...)
	i.runWithWriteOff(append([]string{"rebuild", standby.String()}, formatNodes(successors)...)...)
	i.recordError(i.waitUntilReplicated(i.ctx))
}

// runUntilSuccess repeats an operator command that is safe to run again.
func (i *injection) runUntilSuccess(arguments ...string) {
	i.retryCommand(func(ctx context.Context) error { return i.runCommand(ctx, arguments...) })
}

// runWithWriteOff is runUntilSuccess for a fault that loses shards. It adds --write-off only after a refusal for retained copies.
func (i *injection) runWithWriteOff(arguments ...string) {
	i.retryCommand(func(ctx context.Context) error {
		err := i.runCommand(ctx, arguments...)
		if err != nil && strings.Contains(err.Error(), control.ErrRetainedCopies.Error()) {
			err = i.runCommand(ctx, append(arguments, "--write-off")...)
		}
		return err
	})
}

// retryCommand repeats runAttempt until it succeeds, and limits each attempt to recoveryTimeout.
func (i *injection) retryCommand(runAttempt func(context.Context) error) {
	i.recordError(retryUntilSuccess(i.ctx, func() error {
		ctx, cancel := context.WithTimeout(i.ctx, recoveryTimeout)
		defer cancel()
		return runAttempt(ctx)
	}))
}

// findEndpointOwner returns the first node that had the ports of node. The history knows node by that name.
func (d *deployment) findEndpointOwner(node topology.NodeID) topology.NodeID {
	if entry, err := d.cluster.GetConfig().FindNode(node); err == nil && entry.Predecessor != 0 {
		return d.findEndpointOwner(entry.Predecessor)
	}
	return node
}

func formatNodes(nodes []topology.NodeID) []string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.String()
	}
	return names
}
