package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A drain's results and retained copies exist in one cluster only. The control group
// records them, because it must know of their loss when their disks no longer answer.

// EpochRange is the epochs from First through Last. The zero EpochRange is empty.
type EpochRange struct {
	First object.Epoch `json:"first"`
	Last  object.Epoch `json:"last"`
}

// Contains reports whether epoch, which is not zero, is in r.
func (r EpochRange) Contains(epoch object.Epoch) bool { return r.First <= epoch && epoch <= r.Last }

// ReplicaState is what one replica of a shard has applied. It is zero for an empty one.
type ReplicaState struct {
	Shipped      object.Version `json:"shipped"`
	CopyCount    int64          `json:"copy_count"`
	HoldPosition HoldPosition   `json:"hold_position,omitzero"` // In a command, it needs release.VersionRecoveryRules.
}

// RecordRetainedCopies updates Cluster.CopyCounts.
type RecordRetainedCopies struct {
	Cluster topology.Site
	Shards  []ShardCopyCount
	// IsComplete states that the recorded count of every other shard is current too.
	IsComplete bool `json:",omitempty"`
}

// ShardCopyCount is the number of copies that one incarnation of a shard retains.
type ShardCopyCount struct {
	Shard       topology.ShardID
	Incarnation uint32
	CopyCount   int64
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordRetainedCopies) GetClusterVersion() release.ClusterVersion {
	return release.VersionKeyUnits
}

func (r RecordRetainedCopies) apply(c *Configuration, _ time.Time) error {
	cluster := c.Clusters[r.Cluster]
	if cluster == nil {
		return newInvalidError("site %q is not a cluster", r.Cluster)
	}
	for _, count := range r.Shards {
		if count.Incarnation == cluster.GetShardIncarnation(count.Shard) {
			cluster.setCopyCount(count.Shard, count.CopyCount)
		}
	}
	cluster.AreCopiesCounted = cluster.AreCopiesCounted || r.IsComplete
	return nil
}

// GetClusterVersion implements release.VersionedCommand.
func (r RestoreShards) GetClusterVersion() release.ClusterVersion {
	if slices.ContainsFunc(r.Plans, func(plan RestorePlan) bool {
		return plan.SeedState != nil && plan.SeedState.HoldPosition != HoldPosition{}
	}) {
		return release.VersionRecoveryRules
	}
	if slices.ContainsFunc(r.Plans, func(plan RestorePlan) bool { return plan.SeedState != nil }) {
		return release.VersionKeyUnits
	}
	return release.VersionInitial
}

func (c *Cluster) setCopyCount(shard topology.ShardID, count int64) {
	if c.CopyCounts == nil {
		c.CopyCounts = map[topology.ShardID]int64{}
	}
	if c.CopyCounts[shard] = count; count == 0 {
		delete(c.CopyCounts, shard)
	}
}

func (c *Cluster) addLostResults(shard topology.ShardID, epochs EpochRange) {
	if c.LostResults == nil {
		c.LostResults = map[topology.ShardID]EpochRange{}
	}
	lost := cmp.Or(c.LostResults[shard], epochs)
	c.LostResults[shard] = EpochRange{First: min(lost.First, epochs.First), Last: max(lost.Last, epochs.Last)}
}

// revertDrainResults records what shard loses by starting again from seed. Only writeOff permits the loss of retained and held copies.
func (c *Configuration) revertDrainResults(site topology.Site, shard topology.ShardID, seed ReplicaState, writeOff bool, now time.Time) error {
	cluster := c.Clusters[site]
	if count := cluster.CopyCounts[shard]; count > seed.CopyCount && !writeOff {
		return fmt.Errorf("%w: shard %d of cluster %s had %d, and its surviving replica is known to have %d of them; start its nodes on their disks, or give the copies up with --write-off",
			ErrRetainedCopies, shard, site, count, seed.CopyCount)
	}
	cluster.setCopyCount(shard, seed.CopyCount)
	for _, record := range c.ListSettledSince(site, seed.Shipped) {
		cluster.addLostResults(shard, EpochRange{First: record.Epoch, Last: record.Epoch})
	}
	return c.revertHeldCopies(site, shard, seed.HoldPosition, writeOff, now)
}

// CheckUncountedCopies stands in for revertDrainResults until the copies of site have been counted. It returns
// ErrRetainedCopies if site may still retain copies from a drain that a replica with the version shipped has not completed.
func (c *Configuration) CheckUncountedCopies(site topology.Site, shipped object.Version, now time.Time) error {
	if c.Clusters[site].AreCopiesCounted {
		return nil
	}
	for _, record := range c.ListSettledSince(site, shipped) {
		// An abandoned epoch has no DrainedAt, and no copy expires while an epoch is undrained.
		if record.State == EpochAbandoned || c.HasUndrainedEpoch() || now.Sub(record.DrainedAt) < c.Settings.GetRetention() {
			return fmt.Errorf("%w: cluster %s may retain some from the drain of epoch %d, and has not reported their number; start its nodes on their disks, or give the copies up with --write-off",
				ErrRetainedCopies, site, record.Epoch)
		}
	}
	return nil
}

// ListSettledSince returns the drained and abandoned epochs of site that end after the version shipped.
// An abandoned epoch leaves retained copies too, if some of its replicas survived.
func (c *Configuration) ListSettledSince(site topology.Site, shipped object.Version) (records []EpochRecord) {
	for _, record := range c.Epochs {
		isSettled := record.State == EpochDrained || record.State == EpochAbandoned
		if isSettled && topology.GetOwner(record.Epoch) == site && record.Epoch.GetEndVersion().After(shipped) {
			records = append(records, record)
		}
	}
	return records
}

// mergeDrainResults adds what other, the same cluster in a replaced control group, knows.
func (c *Cluster) mergeDrainResults(other *Cluster) {
	c.AreCopiesCounted = c.AreCopiesCounted || other.AreCopiesCounted
	c.mergeHeldCopies(other)
	for shard, epochs := range other.LostResults {
		c.addLostResults(shard, epochs)
	}
	for shard, count := range other.CopyCounts {
		if other.GetShardIncarnation(shard) == c.GetShardIncarnation(shard) {
			c.setCopyCount(shard, max(count, c.CopyCounts[shard]))
		}
	}
}
