package controlrpc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// The successor of a node's control group is a later one, which a forced failover has started. A node that learns
// of one stops using its own group at once and for good, but adopts the successor only after the merge of its state.

var errUnmerged = fmt.Errorf("%w: this node has yet to merge its state into the control group of a forced failover", control.ErrUnavailable)

// completedMerge states that the successor has had the node's state of replacedRevision since its own successorRevision.
type completedMerge struct {
	replacedRevision, successorRevision uint64
}

// isSuperseded reports whether the node's control group has a successor.
func (c *Client) isSuperseded() bool { return c.successor.Load() != nil }

// getMergeableState returns the node's Configuration, without the Catalog if that is damaged.
func (c *Client) getMergeableState() *control.Configuration {
	known := c.GetConfiguration()
	if known.Revision < c.minRevision {
		known = known.WithCatalog(nil)
		known.Revision = c.minRevision
	}
	return known
}

// checkSuccessor records next if it is of a successor, and returns errUnmerged if
// the node may not adopt it yet. next may lack its Catalog. The caller holds adoptLock.
func (c *Client) checkSuccessor(next *control.Configuration) error {
	known := c.getMergeableState()
	if next.GetGeneration() <= known.GetGeneration() {
		return nil
	}
	isMerged := next.IncludesState(known) || (c.lastMerge.replacedRevision == known.Revision && c.lastMerge.successorRevision <= next.Revision)
	// A retired node may submit nothing, and a new group cannot take a merge without its first voters.
	isAdoptable := (isMerged && !slices.Contains(next.AwaitedNodes, c.self)) || next.IsRetired(c.self) || (next.SkipsEpochs && slices.Contains(next.InitialVoters, c.self))
	if recorded := c.successor.Load(); recorded == nil || recorded.Revision < next.Revision {
		c.successor.Store(next.WithCatalog(nil))
		c.updateLease(func(state *leaseState) {
			if state.isEligible, state.expiresAt = false, (time.Time{}); !isAdoptable {
				state.catalogExpiresAt = time.Time{}
			}
		})
		c.isSuccessorUnsaved = true
		defer wait.Notify(c.onSuccessor)
	}
	if err := c.saveSuccessor(); err != nil {
		return err
	}
	if !isAdoptable {
		return errUnmerged
	}
	return nil
}

// saveSuccessor makes the recorded successor durable. The caller holds adoptLock.
func (c *Client) saveSuccessor() error {
	if !c.isSuccessorUnsaved {
		return nil
	}
	err := c.checkSave("the configuration of a forced failover", c.files.SaveSuccessor(c.successor.Load()))
	c.isSuccessorUnsaved = err != nil
	return err
}

// forgetSuccessor removes the record of the successor if the durable Configuration adopted has reached its generation.
func (c *Client) forgetSuccessor(adopted *control.Configuration) error {
	if successor := c.successor.Load(); successor == nil || successor.GetGeneration() > adopted.GetGeneration() {
		return nil
	}
	c.successor.Store(nil)
	wait.Notify(c.renewNow)
	return c.files.RemoveSuccessor()
}

// setPeers lets the transport reach the members of known, of the successor and of a newer offered Configuration.
func (c *Client) setPeers(known *control.Configuration) {
	nodes, revocations := slices.Concat(known.Nodes, c.listBootstrapNodes(known)), known.CertificateRevocations
	if successor := c.successor.Load(); successor != nil && successor.GetGeneration() > known.GetGeneration() {
		revocations = slices.Concat(revocations, successor.CertificateRevocations)
		nodes = slices.Concat(nodes, slices.DeleteFunc(slices.Clone(successor.Nodes), func(node topology.Node) bool { return known.IsMember(node.ID) }))
	}
	if c.offered != nil && c.offered.Revision > known.Revision {
		for _, offered := range c.offered.Nodes {
			if !known.IsRetired(offered.ID) && !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.ID == offered.ID }) {
				nodes = append(nodes, offered)
			}
		}
	}
	c.options.Transport.SetHistoryID(known.GetHistoryID())
	c.options.Transport.SetNodes(nodes)
	c.options.Transport.SetRetiredNodes(known.Retired)
	c.options.Transport.SetRevocations(revocations)
}

// joinSuccessors joins each successor that the node learns of, until ctx ends.
func (c *Client) joinSuccessors(ctx context.Context) {
	for ctx.Err() == nil {
		if successor := c.successor.Load(); successor == nil {
			select {
			case <-c.onSuccessor:
			case <-ctx.Done():
			}
		} else if err := c.joinSuccessor(ctx, successor); errors.Is(err, errNoSpace) {
			_ = wait.Sleep(ctx, RenewalInterval)
		} else if err != nil && c.isSuperseded() {
			c.options.Logger.Warn("control group of a forced failover not joined yet", "error", err)
			c.replicas.SkipWatermarks() // If that group is lost too, this cluster needs shard leaders to be forced.
			_ = wait.Sleep(ctx, RenewalInterval)
		}
	}
}

// joinSuccessor merges the node's state into the group of successor, and then adopts that group's Configuration.
func (c *Client) joinSuccessor(ctx context.Context, successor *control.Configuration) error {
	unlock := c.lockAdoption()
	err := c.saveSuccessor() // After the merge, a restart must not return the node to its own group.
	if unlock(); err != nil {
		return err
	}
	remote := NewRemote(c.transport, successor, c.now)
	remote.onPeers = func(latest *control.Configuration) {
		defer c.lockAdoption()()
		_ = c.checkSuccessor(latest) // Only to record it.
		c.setPeers(c.GetConfiguration())
	}
	remote.onPeers(successor)
	replaced := c.getMergeableState()
	// The offer stops the rest of the replaced group, and the answers name the successor's current voters.
	members := append(control.SubtractNodes(replaced.ListMemberIDs(), successor.ListMemberIDs()), successor.ListMemberIDs()...)
	c.goroutines.Go(func() { remote.Exchange(ctx, control.SubtractNodes(members, []topology.NodeID{c.self}), successor) })
	latest, err := remote.Refresh(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(latest.AwaitedNodes, c.self) && !latest.IsRetired(c.self) {
		if latest, err = c.transferWatermarks(ctx, remote); err != nil {
			return err
		}
	}
	if !latest.IncludesState(replaced) && !latest.IsRetired(c.self) {
		if latest, err = c.mergeState(ctx, remote, replaced); err != nil {
			return err
		}
	}
	return c.adoptFrom(ctx, topology.NodeID(remote.leader.Load()), latest)
}

// mergeState returns a Configuration of the group of remote that includes replaced.
func (c *Client) mergeState(ctx context.Context, remote *Remote, replaced *control.Configuration) (*control.Configuration, error) {
	latest, err := remote.DownloadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if keyIDs, bucketNames := replaced.ListUnorderedPermissions(latest); len(keyIDs)+len(bucketNames) > 0 {
		c.options.Logger.Warn("restricting permissions of release 1.0.0 that the two control groups have in different states; grant them again if they are needed",
			"revoked_access_keys", keyIDs, "buckets_with_intersected_acl_or_cors", bucketNames)
	}
	submitter := NewRemote(c.transport, latest, c.now) // Unlike remote, it follows the catalog.
	submitter.onPeers = remote.onPeers
	for isComplete := false; !isComplete; {
		var commands []control.Command
		commands, isComplete = replaced.PlanMerge(latest)
		for _, command := range commands {
			if latest, err = submitter.Submit(ctx, command); err != nil {
				return nil, fmt.Errorf("submit %T: %w", command, err)
			}
		}
	}
	c.options.Logger.Info("state merged into the control group of a forced failover", "revision", replaced.Revision, "generation", latest.GetGeneration())
	defer c.lockAdoption()()
	c.lastMerge = completedMerge{replacedRevision: replaced.Revision, successorRevision: latest.Revision}
	return latest, nil
}
