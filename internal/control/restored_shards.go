package control

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// RestoredGenerationGap is the number of generations that a forced failover on restored disks skips.
// Such disks know of no forced failover or recovery since their backup, and the new epoch must follow the epochs of those.
const RestoredGenerationGap = 16

func makePromotionRegister(site topology.Site, shard topology.ShardID) RegisterName {
	return RegisterName(fmt.Sprintf("promotion/%s/%d", site, shard))
}

// RecordRestoredShards records in c, the first Configuration of a new control group, that shards of the forced cluster are promoted on
// restored replicas. Those alone get the new writes, so no merge applies a restore or a move that followed their backup.
func (c *Configuration) RecordRestoredShards(shards []topology.ShardID) {
	if c.ClusterVersion < release.VersionRecoveryRules {
		return
	}
	for _, shard := range shards {
		c.raiseChangeRevision(makePromotionRegister(c.GetForcedCluster(), shard), c.Revision)
	}
}

// ListRestoredShards returns the shards that RecordRestoredShards has recorded in the generation of c.
func (c *Configuration) ListRestoredShards() (shards []multiraft.GroupID) {
	for shard := range topology.ShardID(c.ShardCount) {
		revision, found := c.ChangeRevisions[makePromotionRegister(c.GetForcedCluster(), shard)]
		if found && revision/forcedRevisionGap == c.Revision/forcedRevisionGap {
			shards = append(shards, multiraft.GroupID(shard))
		}
	}
	return shards
}

// isPromotedOnRestoredReplicas reports whether RecordRestoredShards has recorded shard of site in a later generation than that of replaced.
func (c *Configuration) isPromotedOnRestoredReplicas(replaced *Configuration, site topology.Site, shard topology.ShardID) bool {
	return c.ChangeRevisions[makePromotionRegister(site, shard)] > replaced.Revision
}
