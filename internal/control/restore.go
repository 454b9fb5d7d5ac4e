package control

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

// ShardRestore is the latest restore of a shard that had lost its quorum.
type ShardRestore struct {
	Incarnation uint32 `json:"incarnation"`
	// Seed is the replica from which Incarnation starts. It is zero once the shard serves.
	Seed multiraft.Seed `json:"seed,omitzero"`
}

// GetShardIncarnation returns a number that rises whenever shard may lose entries of its
// log: when it is restored, and when its cluster is rebuilt or forced. An identifier that the shard
// issues from a counter is unique only together with it.
func (c *Cluster) GetShardIncarnation(shard topology.ShardID) uint32 {
	return max(c.Incarnation, c.ForcedIncarnation, c.Restores[shard].Incarnation)
}

// IsRestoring reports whether shard has a new incarnation that does not serve yet.
func (c *Cluster) IsRestoring(shard topology.ShardID) bool { return c.Restores[shard].Seed.Node != 0 }

// ListRestoringShards returns, in order, the shards for which IsRestoring is true.
func (c *Cluster) ListRestoringShards() []topology.ShardID {
	shards := []topology.ShardID{}
	for _, shard := range slices.Sorted(maps.Keys(c.Restores)) {
		if c.IsRestoring(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// getHighestIncarnation returns the highest incarnation of any shard.
func (c *Cluster) getHighestIncarnation() uint32 {
	highest := max(c.Incarnation, c.ForcedIncarnation)
	for _, restore := range c.Restores {
		highest = max(highest, restore.Incarnation)
	}
	return highest
}

// RestoreShards starts the next incarnation of shards that have lost their quorum.
type RestoreShards struct {
	Cluster topology.Site
	Plans   []RestorePlan
	// WriteOff permits the loss of writes that the shards acknowledged and never shipped, and of their retained and held copies.
	WriteOff bool
}

// RestorePlan says where one shard is restored.
type RestorePlan struct {
	Shard       topology.ShardID
	Incarnation uint32 // The incarnation that is lost.
	Replicas    []topology.NodeID
	Seed        multiraft.Seed
	SeedState   *ReplicaState `json:",omitempty"` // Nil before release.VersionKeyUnits.
}

func (r RestoreShards) apply(c *Configuration, now time.Time) error {
	cluster := c.Clusters[r.Cluster]
	switch {
	case cluster == nil:
		return newInvalidError("site %q is not a cluster", r.Cluster)
	case len(c.ListAwaitedNodes(r.Cluster)) > 0:
		return c.checkWatermarksComplete(r.Cluster)
	case c.Pending != nil:
		return fmt.Errorf("%w: epoch %d is pending", ErrConflict, c.Pending.Epoch)
	case c.GetPrimary() == r.Cluster:
		// The shards have forgotten which versions of the active epoch they issued.
		// A standby issues none before its next epoch.
		c.activateEpoch(c.getNextEpoch(r.Cluster), ReasonRestore, now)
	}
	undrained := c.ListDrainable(r.Cluster, c.Epoch)
	peer := c.Clusters[r.Cluster.GetPeer()]
	isPeerIncomplete := slices.ContainsFunc(r.Plans, func(plan RestorePlan) bool { return peer.IsRestoring(plan.Shard) })
	if (len(undrained) > 0 || isPeerIncomplete) && !r.WriteOff {
		return fmt.Errorf("%w: the lost replicas may hold acknowledged writes that cluster %s lacks", ErrUndrained, r.Cluster.GetPeer())
	}
	for _, plan := range r.Plans {
		if err := c.restoreShard(r.Cluster, plan); err != nil {
			return err
		}
		if plan.SeedState != nil {
			if err := c.revertDrainResults(r.Cluster, plan.Shard, *plan.SeedState, r.WriteOff, now); err != nil {
				return err
			}
		}
		for _, index := range undrained {
			if record := &c.Epochs[index]; !slices.Contains(record.WrittenOffShards, plan.Shard) {
				record.WrittenOffShards = append(record.WrittenOffShards, plan.Shard)
			}
		}
	}
	return nil
}

func (c *Configuration) restoreShard(site topology.Site, plan RestorePlan) error {
	cluster, seed := c.Clusters[site], []topology.NodeID{plan.Seed.Node}
	switch {
	case int(plan.Shard) >= c.ShardCount:
		return newInvalidError("shard %d is not below the shard count of %d", plan.Shard, c.ShardCount)
	case cluster.GetShardIncarnation(plan.Shard) != plan.Incarnation:
		return fmt.Errorf("%w: incarnation %d of shard %d was already replaced", ErrConflict, plan.Incarnation, plan.Shard)
	case len(plan.Replicas) != placement.ReplicaCount || len(SubtractNodes(slices.Concat(plan.Replicas, seed), c.ListNodeIDs(site))) > 0:
		return newInvalidError("shard %d has replicas %v and seed %q, expected %d and 1 members of cluster %s", plan.Shard, plan.Replicas, plan.Seed.Node, placement.ReplicaCount, site)
	}
	// The epoch keeps the number above those of a control group that a forced failover has replaced.
	cluster.setRestore(plan.Shard, ShardRestore{Incarnation: max(plan.Incarnation+1, uint32(c.Epoch)), Seed: plan.Seed})
	cluster.moveShard(plan.Shard, seed, plan.Replicas)
	return nil
}

func (c *Cluster) setRestore(shard topology.ShardID, restore ShardRestore) {
	if c.Restores == nil {
		c.Restores = map[topology.ShardID]ShardRestore{}
	}
	c.Restores[shard] = restore
}

// FinishRestore states that an incarnation of a shard is reconciled with the other cluster and serves.
type FinishRestore struct {
	Cluster     topology.Site
	Shard       topology.ShardID
	Incarnation uint32
}

func (f FinishRestore) apply(c *Configuration, _ time.Time) error {
	if cluster := c.Clusters[f.Cluster]; cluster != nil && cluster.IsRestoring(f.Shard) && cluster.Restores[f.Shard].Incarnation == f.Incarnation {
		cluster.Restores[f.Shard] = ShardRestore{Incarnation: f.Incarnation}
		cluster.removeFinishedWriteOffs()
	}
	return nil
}
