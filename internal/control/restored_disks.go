package control

import "github.com/epochstore/epochstore/internal/topology"

// PromotesRestoredDisks reports whether c starts the control group of a forced failover to site. The operator has then
// accepted that cluster's disks as they are. In any other case no watermark shows that a quorum of restored replicas is current:
// watermarks trail the acknowledged writes, and the control group's own disks may be as old as those replicas.
func (c *Configuration) PromotesRestoredDisks(site topology.Site) bool {
	return c.SkipsEpochs && c.Pending != nil && c.Pending.Reason == ReasonForced && site == c.GetForcedCluster()
}
