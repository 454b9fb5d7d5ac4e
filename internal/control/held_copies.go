package control

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Only one cluster may hold a copy of removed content: the other made the delete before the failover, never had that content,
// or has evicted its copy. The control group records which shards hold any, because it must know that when their disks no longer answer.

// HoldPosition is the end of the held copies of a shard. A replica with an equal or higher one has each of them. It is zero without any.
type HoldPosition struct {
	Epoch      object.Epoch `json:"epoch"`
	Sequence   uint64       `json:"sequence"`
	HasEvicted bool         `json:"has_evicted,omitempty"` // Some copies of Epoch were deleted for lack of space.
}

// Compare orders positions as the shard reaches them.
func (p HoldPosition) Compare(other HoldPosition) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Sequence, other.Sequence))
}

// RecordHeldCopies updates Cluster.HoldPositions.
type RecordHeldCopies struct {
	Cluster topology.Site
	Shards  []ShardHoldPosition
}

// ShardHoldPosition is the HoldPosition of one incarnation of a shard.
type ShardHoldPosition struct {
	Shard       topology.ShardID
	Incarnation uint32
	Position    HoldPosition
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordHeldCopies) GetClusterVersion() release.ClusterVersion {
	return release.VersionRecoveryRules
}

func (r RecordHeldCopies) apply(c *Configuration, now time.Time) error {
	cluster := c.Clusters[r.Cluster]
	if cluster == nil {
		return newInvalidError("site %q is not a cluster", r.Cluster)
	}
	for _, reported := range r.Shards {
		if reported.Incarnation == cluster.GetShardIncarnation(reported.Shard) {
			cluster.setHoldPosition(reported.Shard, reported.Position)
		}
	}
	cluster.HoldsRecordedAt = now.UTC()
	return nil
}

func (c *Cluster) setHoldPosition(shard topology.ShardID, position HoldPosition) {
	if c.HoldPositions == nil {
		c.HoldPositions = map[topology.ShardID]HoldPosition{}
	}
	if c.HoldPositions[shard] = position; position == (HoldPosition{}) {
		delete(c.HoldPositions, shard)
	}
}

// revertHeldCopies records what shard loses by starting again from a replica at seed. Only writeOff permits the loss of copies that have not expired, and that the peer may lack.
func (c *Configuration) revertHeldCopies(site topology.Site, shard topology.ShardID, seed HoldPosition, writeOff bool, now time.Time) error {
	cluster := c.Clusters[site]
	if recorded := cluster.HoldPositions[shard]; recorded.Compare(seed) > 0 && !c.HasHoldExpired(recorded.Epoch, now) && !c.areHeldCopiesOnPeer(site, shard) {
		if !writeOff {
			return newHeldCopiesError(fmt.Sprintf("shard %d of cluster %s holds", shard, site), recorded.Epoch)
		}
		cluster.LostHoldEpoch = max(cluster.LostHoldEpoch, recorded.Epoch)
	}
	cluster.setHoldPosition(shard, seed)
	return nil
}

func newHeldCopiesError(subject string, epoch object.Epoch) error {
	return fmt.Errorf(`%w: %s copies of objects that were deleted or overwritten around the failover that ended epoch %d, and the other cluster may lack them; `+
		`start its nodes on their disks, or give the copies up with --write-off`, ErrRetainedCopies, subject, epoch)
}

// CheckUnrecordedHolds stands in for revertHeldCopies in the one cluster version that holds copies and does not record them.
func (c *Configuration) CheckUnrecordedHolds(site topology.Site, now time.Time) error {
	if c.ClusterVersion != release.VersionSettledKeys {
		return nil
	}
	if period, found := c.findUnexpiredHold(c.Epoch, now); found {
		return newHeldCopiesError(fmt.Sprintf("cluster %s may hold", site), period.Epoch)
	}
	return nil
}

// findUnexpiredHold returns the latest period before epoch whose copies have not expired at now.
func (c *Configuration) findUnexpiredHold(epoch object.Epoch, now time.Time) (HoldPeriod, bool) {
	for index := len(c.Epochs) - 1; index > 0; index-- {
		if period, found := findHoldPeriod(c.Epochs, index); found && period.Epoch < epoch && !c.HasHoldExpired(period.Epoch, now) {
			return period, true
		}
	}
	return HoldPeriod{}, false
}

// areHeldCopiesOnPeer reports whether the peer of site holds everything that shard of site does. That is so for the old primary of a single,
// ordinary failover, unless the peer has evicted a copy. Each of its copies comes from a removal that the peer made in the period, and
// the peer held the same content then. If that content had not shipped, site has a retained copy of it, which Cluster.CopyCounts covers.
func (c *Configuration) areHeldCopiesOnPeer(site topology.Site, shard topology.ShardID) bool {
	epoch, peer := c.Clusters[site].HoldPositions[shard].Epoch, c.Clusters[site.GetPeer()].HoldPositions[shard]
	if len(c.Epochs) < 2 || c.Epoch != epoch+1 || topology.GetOwner(epoch) != site || c.Epochs[len(c.Epochs)-2].Reason == ReasonSkipped {
		return false
	}
	_, hasEarlierHold := c.findUnexpiredHold(epoch, c.Epochs[len(c.Epochs)-1].ActivatedAt)
	return !hasEarlierHold && peer.Epoch == epoch && !peer.HasEvicted
}

// mergeHeldCopies adds what other, the same cluster in a replaced control group, knows.
func (c *Cluster) mergeHeldCopies(other *Cluster) {
	c.LostHoldEpoch = max(c.LostHoldEpoch, other.LostHoldEpoch)
	for shard, position := range other.HoldPositions {
		if other.GetShardIncarnation(shard) == c.GetShardIncarnation(shard) && position.Compare(c.HoldPositions[shard]) > 0 {
			c.setHoldPosition(shard, position)
		}
	}
}
