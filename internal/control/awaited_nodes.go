package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A node that misses a forced failover may be the only one outside the stopped cluster that has that cluster's last
// watermarks. A node compares its disks with its watermarks once per start, and a drain from old disks cannot be undone.
// The nodes of the stopped cluster therefore get no watermarks until every such node has transferred those that it has.

// UpdateAwaitedNodes sets AwaitedNodes in c, the first Configuration of a new
// control group, whose SeedWatermarks include those of contributors. The replaced group may have added possibleMembers.
func (c *Configuration) UpdateAwaitedNodes(contributors []topology.NodeID, possibleMembers ...topology.NodeID) {
	forced := c.GetForcedCluster()
	if c.Pending.Reason == ReasonForced && c.ClusterVersion >= release.VersionKeyUnits && !c.Clusters[forced.GetPeer()].Rebuilding {
		awaited := slices.Concat(c.AwaitedNodes, c.ListNodeIDs(forced, topology.Witness), possibleMembers)
		c.AwaitedNodes, c.TransferredNodes = slices.Compact(slices.Sorted(slices.Values(awaited))), nil
	}
	c.AwaitedNodes = SubtractNodes(c.AwaitedNodes, contributors)
}

// awaitUnknownNode awaits node, a member of replaced that c lacks, and reports whether its watermarks are outstanding.
func (c *Configuration) awaitUnknownNode(replaced *Configuration, node topology.NodeID) bool {
	if !slices.Contains(c.AwaitedNodes, node) && !slices.Contains(c.TransferredNodes, node) && c.canAwaitNodes(replaced) {
		c.AwaitedNodes = append(c.AwaitedNodes, node)
	}
	return slices.Contains(c.AwaitedNodes, node)
}

// canAwaitNodes reports whether the cluster that was taken for stopped has been neither promoted nor rebuilt since replaced.
func (c *Configuration) canAwaitNodes(replaced *Configuration) bool {
	stopped := c.GetForcedCluster().GetPeer()
	register := makeClusterRegister(stopped)
	return !c.hasBeenPromotedSince(replaced, stopped) && !c.Clusters[stopped].Rebuilding && c.ChangeRevisions[register] <= replaced.ChangeRevisions[register]
}

// ListAwaitedNodes returns the nodes without which the nodes at site cannot tell
// whether their disks are old. The removal of a node gives up its watermarks.
func (c *Configuration) ListAwaitedNodes(site topology.Site) []topology.NodeID {
	if len(c.AwaitedNodes) == 0 || site != c.GetForcedCluster().GetPeer() {
		return nil
	}
	return SubtractNodes(c.AwaitedNodes, slices.Concat(c.Leaving, c.Retired))
}

// checkWatermarksComplete returns an error if ListAwaitedNodes is not empty for cluster.
func (c *Configuration) checkWatermarksComplete(cluster topology.Site) error {
	if nodes := c.ListAwaitedNodes(cluster); len(nodes) > 0 {
		return newInvalidError("cluster %s cannot check its disks until the nodes %v, which missed the forced failover, have returned; start, replace or remove them", cluster, nodes)
	}
	return nil
}

// RecordWatermarkTransfer states that the control group of Generation has committed all watermarks that Node stores.
type RecordWatermarkTransfer struct {
	Node       topology.NodeID
	Generation uint32
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordWatermarkTransfer) GetClusterVersion() release.ClusterVersion {
	return release.VersionKeyUnits
}

func (r RecordWatermarkTransfer) apply(c *Configuration, _ time.Time) error {
	if r.Generation != c.GetGeneration() {
		return fmt.Errorf("%w: the watermarks went to generation %d, expected %d", ErrConflict, r.Generation, c.GetGeneration())
	}
	c.AwaitedNodes = SubtractNodes(c.AwaitedNodes, []topology.NodeID{r.Node})
	switch {
	case c.IsMember(r.Node) || c.IsRetired(r.Node):
	case slices.Contains(c.SupersededWitnesses, r.Node):
		c.retireNode(r.Node)
	case !slices.Contains(c.TransferredNodes, r.Node):
		c.TransferredNodes = append(c.TransferredNodes, r.Node)
	}
	return nil
}
