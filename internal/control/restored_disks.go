package control

import "github.com/epochstore/epochstore/internal/topology"

// PromotesRestoredDisks reports whether c starts the control group of a forced failover to site. The operator has then
// accepted that cluster's disks as they are. In any other case no watermark shows that a quorum of restored replicas is current:
// watermarks trail the acknowledged writes, and the control group's own disks may be as old as those replicas.
func (c *Configuration) PromotesRestoredDisks(site topology.Site) bool {
	return c.SkipsEpochs && c.Pending != nil && c.Pending.Reason == ReasonForced && site == c.GetForcedCluster()
}

// HasOutdatedWatermarks reports whether the standby at site may have unshipped changes far beyond its watermarks. A forced failover or
// a recovery takes those from the nodes that it knows, and cannot tell whether a lost or an unknown node had later ones.
func (c *Configuration) HasOutdatedWatermarks(site topology.Site) bool {
	if c.GetGeneration() == 0 || site != c.GetForcedCluster().GetPeer() {
		return false
	}
	if c.SkipsEpochs { // Nodes get their watermarks before the activation records the skipped epochs.
		return true
	}
	return site != c.GetPrimary() && c.HasUndrainedSkippedEpoch() && len(c.ListDrainable(site, c.Epoch)) > 0
}
