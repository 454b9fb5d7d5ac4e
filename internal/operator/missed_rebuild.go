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

// ErrMayBeRetired is the refusal to start a control group from nodes that a rebuild may have replaced.
var ErrMayBeRetired = errors.New("a rebuild may have retired the running nodes")

// listUnknownNodes returns the configured nodes that are neither members nor retired in known.
func (o *Operator) listUnknownNodes(known *control.Configuration) (nodes []topology.Node, ids []topology.NodeID) {
	for _, node := range o.configuredNodes {
		if !known.IsMember(node.ID) && !known.IsRetired(node.ID) {
			nodes, ids = append(nodes, node), append(ids, node.ID)
		}
	}
	return nodes, ids
}

// listPossibleMembers returns the unknown nodes at sites that are not in unused.
func (o *Operator) listPossibleMembers(known *control.Configuration, unused []topology.NodeID, sites ...topology.Site) []topology.NodeID {
	_, unknown := o.listUnknownNodes(known)
	return slices.DeleteFunc(control.SubtractNodes(unknown, unused), func(id topology.NodeID) bool { return !slices.Contains(sites, id.GetSite()) })
}

// discoverMembers asks the known members, and then the other configured nodes, for a newer Configuration.
func (o *Operator) discoverMembers(ctx context.Context) {
	o.Exchange(ctx, o.GetConfiguration().ListMemberIDs(), nil)
	nodes, ids := o.listUnknownNodes(o.GetConfiguration())
	o.transport.SetNodes(slices.Concat(o.GetConfiguration().Nodes, nodes))
	o.Exchange(ctx, ids, nil)
}

// checkNotRetired returns ErrMayBeRetired if cluster may have had a rebuild that discoverMembers
// did not learn of. The operator states that the nodes in unused have never been members.
func (o *Operator) checkNotRetired(cluster topology.Site, unused []topology.NodeID) error {
	if successors := o.listPossibleMembers(o.GetConfiguration(), unused, cluster); len(successors) >= placement.ReplicaCount {
		return fmt.Errorf("%w of cluster %s, because they do not know the nodes %v of the configuration file; "+
			"start those on their disks, or name them in --confirm-unused if they have never been members; nothing was changed", ErrMayBeRetired, cluster, successors)
	}
	return nil
}
