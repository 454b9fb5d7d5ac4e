package control

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Only watermarks show whether a cluster returns on old disks. If a new control group starts without current ones, its
// standby is reconciled: it receives every record and collected delete again, and is not promoted before that ends.

// RequestStandbyReconciliation sets Reconciling for the peer of the forced cluster in c, the first Configuration of a new control group.
// During a rebuild that restarts the copy, because the nodes may have lost what was copied.
func (c *Configuration) RequestStandbyReconciliation() {
	cluster := c.Clusters[c.GetForcedCluster().GetPeer()]
	switch {
	case !c.HasServed:
	case c.ClusterVersion >= release.VersionKeyUnits:
		cluster.beginReconciliation(c.Pending.Epoch)
	case cluster.Rebuilding:
		// A leader of release 1.2.0 would take a deferred reconciliation for finished, and end the rebuild with it.
		cluster.Incarnation = cluster.getNextIncarnation(c.Pending.Epoch)
	default:
		cluster.Reconciling = true // See IsReconciliationDeferred.
	}
}

// getNextIncarnation uses epoch to keep its result above the incarnations of a replaced control group.
func (c *Cluster) getNextIncarnation(epoch object.Epoch) uint32 {
	return max(c.getHighestIncarnation()+1, uint32(epoch))
}

func (c *Cluster) beginReconciliation(epoch object.Epoch) {
	c.Reconciling, c.ForcedIncarnation = true, c.getNextIncarnation(epoch)
}

// IsReconciliationDeferred reports whether the cluster needs a reconciliation that the cluster version
// did not support at the request. BeginReconciliation starts it.
func (c *Cluster) IsReconciliationDeferred() bool { return c.Reconciling && c.ForcedIncarnation == 0 }

// BeginReconciliation starts the deferred reconciliation of Cluster.
type BeginReconciliation struct {
	Cluster topology.Site
}

// GetClusterVersion implements release.VersionedCommand.
func (BeginReconciliation) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

// apply does not read Reconciling, because a replica that ran release 1.1.0 has dropped that field.
func (b BeginReconciliation) apply(c *Configuration, _ time.Time) error {
	if cluster := c.Clusters[b.Cluster]; cluster.ForcedIncarnation == 0 {
		cluster.beginReconciliation(c.Epoch)
	}
	return nil
}
