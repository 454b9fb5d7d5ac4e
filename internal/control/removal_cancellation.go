package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// makeRemovalRegister names the register that orders the removals of a node and their cancellations, from release.VersionSettledKeys.
func makeRemovalRegister(id topology.NodeID) RegisterName {
	return RegisterName(fmt.Sprintf("removal/%s", id))
}

func (c *Configuration) recordRemovalChange(id topology.NodeID) {
	if c.ClusterVersion >= release.VersionSettledKeys {
		c.recordChange(makeRemovalRegister(id))
	}
}

// CancelRemovals returns leaving nodes to service. Those of their disks that are already evacuated stay retired.
type CancelRemovals struct {
	Nodes []topology.NodeID
}

// GetClusterVersion implements release.VersionedCommand.
func (CancelRemovals) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (r CancelRemovals) apply(c *Configuration, _ time.Time) error {
	for _, id := range r.Nodes {
		if err := c.checkCancellation(id); err != nil {
			return err
		}
		c.Leaving = SubtractNodes(c.Leaving, []topology.NodeID{id})
		c.recordRemovalChange(id)
	}
	return nil
}

func (r CancelRemovals) isOutdated(c *Configuration, origin Origin) bool {
	return slices.ContainsFunc(r.Nodes, func(id topology.NodeID) bool { return c.ChangeRevisions[makeRemovalRegister(id)] > origin.Revision })
}

// A delayed or repeated removal must not undo its cancellation.
func (n ChangeNodes) isOutdated(c *Configuration, origin Origin) bool {
	return CancelRemovals{Nodes: n.Remove}.isOutdated(c, origin)
}

// checkCancellation returns an error unless node id can stay.
func (c *Configuration) checkCancellation(id topology.NodeID) error {
	node, isMember := c.GetNode(id)
	switch {
	case c.IsRetired(id):
		return newInvalidError(`node %s is already retired; create a successor with "epochstore node create --succeed %[1]s"`, id)
	case !isMember:
		return newInvalidError("node %s is not a member", id)
	case !slices.Contains(c.Leaving, id):
		return nil
	case id.GetSite() == topology.Witness:
		return newInvalidError("the replacement of witness %s cannot be cancelled; replace its successor", id)
	case slices.Contains(c.AwaitedNodes, id):
		return newInvalidError("node %s has missed a forced failover, and its cluster no longer waits for it", id)
	case slices.ContainsFunc(c.Nodes, func(other topology.Node) bool { return other.ID != id && other.PeerAddress == node.PeerAddress }):
		return newInvalidError("a successor has the peer address %s of node %s", node.PeerAddress, id)
	}
	return nil
}

// mergeCancellation takes the register of node id from replaced if that has its later change, and applies a cancellation.
// It reports whether c has the later change, which a removal in replaced must then leave alone.
func (c *Configuration) mergeCancellation(replaced *Configuration, id topology.NodeID) (hasLaterChange bool) {
	register := makeRemovalRegister(id)
	isStaying := replaced.IsMember(id) && !slices.Contains(replaced.Leaving, id)
	if c.takeRegister(replaced, register) && isStaying && c.checkCancellation(id) == nil {
		c.Leaving = SubtractNodes(c.Leaving, []topology.NodeID{id})
	}
	return c.ChangeRevisions[register] > replaced.ChangeRevisions[register]
}
