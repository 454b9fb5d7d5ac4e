package control

import "github.com/epochstore/epochstore/internal/topology"

// HasIncompleteWatermarks reports whether the standby at site may have unshipped changes far beyond its watermarks. A forced failover or
// a recovery takes those from the nodes that it knows, and cannot tell whether a lost or an unknown node had later ones.
func (c *Configuration) HasIncompleteWatermarks(site topology.Site) bool {
	if c.GetGeneration() == 0 || site != c.GetForcedCluster().GetPeer() {
		return false
	}
	if c.SkipsEpochs { // Nodes get their watermarks before the activation records the skipped epochs.
		return true
	}
	return site != c.GetPrimary() && c.HasUndrainedSkippedEpoch() && len(c.ListDrainable(site, c.Epoch)) > 0
}
