package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// RebuildCluster retires every node of the standby and starts its next
// incarnation on new, empty nodes.
type RebuildCluster struct {
	Cluster     topology.Site
	Incarnation uint32 // The incarnation that is lost.
	Nodes       []topology.Node
	// WriteOff permits the loss of the cluster's undrained epochs, and of its retained and held copies.
	WriteOff bool
}

func (r RebuildCluster) apply(c *Configuration, now time.Time) error {
	switch {
	case c.Clusters[r.Cluster] == nil:
		return newInvalidError("site %q is not a cluster", r.Cluster)
	case c.GetPrimary() == r.Cluster || c.Pending != nil:
		return newInvalidError("cluster %s is not the standby; complete a failover to %s first", r.Cluster, r.Cluster.GetPeer())
	case c.Clusters[r.Cluster].Incarnation != r.Incarnation:
		return fmt.Errorf("%w: incarnation %d of cluster %s was already replaced", ErrConflict, r.Incarnation, r.Cluster)
	case len(c.ListDrainable(r.Cluster, c.Epoch)) > 0 && !r.WriteOff:
		return fmt.Errorf("%w: cluster %s may hold acknowledged writes that never reached %s", ErrUndrained, r.Cluster, r.Cluster.GetPeer())
	case len(c.Clusters[r.Cluster.GetPeer()].ListRestoringShards()) > 0 && !r.WriteOff:
		return fmt.Errorf("%w: cluster %s is being restored from cluster %s", ErrUndrained, r.Cluster.GetPeer(), r.Cluster)
	case slices.ContainsFunc(r.Nodes, func(node topology.Node) bool { return node.ID.GetSite() != r.Cluster }):
		return newInvalidError("every new node must belong to cluster %s", r.Cluster)
	}
	c.settleEpochs(r.Cluster, c.Epoch, EpochAbandoned, DrainDates{}, now)
	for shard := topology.ShardID(0); int(shard) < c.ShardCount && c.ClusterVersion >= release.VersionKeyUnits; shard++ {
		if err := c.revertDrainResults(r.Cluster, shard, ReplicaState{}, r.WriteOff, now); err != nil {
			return err
		}
	}
	lostResults, lostHoldEpoch := c.Clusters[r.Cluster].LostResults, c.Clusters[r.Cluster].LostHoldEpoch
	c.AwaitedNodes = nil // The cluster that waits for them is never the primary.
	for _, node := range c.ListNodes(r.Cluster) {
		c.retireNode(node.ID)
	}
	if err := c.addNodes(r.Nodes); err != nil {
		return err
	}
	if err := c.placeCluster(r.Cluster, c.Clusters[r.Cluster].getHighestIncarnation()+1); err != nil {
		return err
	}
	c.Clusters[r.Cluster].Rebuilding, c.Clusters[r.Cluster].LostResults = true, lostResults
	c.Clusters[r.Cluster].LostHoldEpoch = lostHoldEpoch
	c.Clusters[r.Cluster].AreCopiesCounted = c.ClusterVersion >= release.VersionKeyUnits // It has none.
	return nil
}

// FinishRebuild states that the peer has copied every record to an incarnation. It also ends Cluster.Reconciling.
type FinishRebuild struct {
	Cluster     topology.Site
	Incarnation uint32
}

func (f FinishRebuild) apply(c *Configuration, _ time.Time) error {
	if cluster := c.Clusters[f.Cluster]; cluster.Incarnation == f.Incarnation {
		cluster.Rebuilding, cluster.Reconciling = false, false
		cluster.removeFinishedWriteOffs()
	}
	return nil
}
