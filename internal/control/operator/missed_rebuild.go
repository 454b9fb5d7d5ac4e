package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/topology"
)

// Nodes that were down during a rebuild do not know that it has retired them. Without
// a current member, the only evidence is the entries of their successors in the operator's file.

// ErrMayBeRetired is the refusal of ForceFailover to promote nodes that a rebuild may have replaced.
var ErrMayBeRetired = errors.New("a rebuild may have retired the running nodes")

// listUnknownNodes returns the configured nodes that are neither members nor retired in the latest known Configuration.
func (o *Operator) listUnknownNodes() (nodes []topology.Node, ids []topology.NodeID) {
	known := o.GetConfiguration()
	for _, node := range o.configuredNodes {
		if !known.IsMember(node.ID) && !known.IsRetired(node.ID) {
			nodes, ids = append(nodes, node), append(ids, node.ID)
		}
	}
	return nodes, ids
}

// findPossibleSuccessors returns the unknown nodes of cluster that are not in unused, or nil if they are too few for a rebuild.
func (o *Operator) findPossibleSuccessors(cluster topology.Site, unused []topology.NodeID) []topology.NodeID {
	_, unknown := o.listUnknownNodes()
	successors := slices.DeleteFunc(control.SubtractNodes(unknown, unused), func(id topology.NodeID) bool { return id.GetSite() != cluster })
	if len(successors) < placement.ReplicaCount {
		return nil
	}
	return successors
}

// checkNotRetired returns ErrMayBeRetired if cluster may have had a rebuild that no running node knows of.
// It first asks the unknown nodes for a newer Configuration. The operator states that those in unused have never been members.
func (o *Operator) checkNotRetired(ctx context.Context, cluster topology.Site, unused []topology.NodeID) error {
	if o.findPossibleSuccessors(cluster, nil) == nil {
		return nil
	}
	nodes, ids := o.listUnknownNodes()
	o.transport.SetNodes(slices.Concat(o.GetConfiguration().Nodes, nodes))
	o.Exchange(ctx, ids, nil)
	if successors := o.findPossibleSuccessors(cluster, unused); successors != nil {
		return fmt.Errorf("%w of cluster %s, because they do not know the nodes %v of the configuration file; "+
			"start those on their disks, or name them in --confirm-unused if they have never been members; nothing was changed", ErrMayBeRetired, cluster, successors)
	}
	return nil
}
