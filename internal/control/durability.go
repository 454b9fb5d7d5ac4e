package control

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Durability says which clusters a write waits for.
type Durability string

// The values of Durability.
const (
	DurabilityOneCluster Durability = "one-cluster"
	// DurabilityBothClusters makes a write wait for the standby, so that it survives the loss of the primary. It is not the default, because each write
	// then takes a round trip of the link and another commit. Set it for data that cannot be uploaded again (journal/change-feed.md).
	DurabilityBothClusters Durability = "both-clusters"
)

// Validate returns an error unless d is one of the values.
func (d Durability) Validate() error {
	if d != DurabilityOneCluster && d != DurabilityBothClusters {
		return newInvalidError("durability %q is neither %s nor %s", d, DurabilityOneCluster, DurabilityBothClusters)
	}
	return nil
}

// GetDurability returns that of the bucket's writes that name none.
func (b *Bucket) GetDurability() Durability { return cmp.Or(b.Durability, DurabilityOneCluster) }

// SetBucketDurability sets a bucket's Durability.
type SetBucketDurability struct {
	Bucket     BucketReference
	Durability Durability
}

// GetClusterVersion implements release.VersionedCommand.
func (SetBucketDurability) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (s SetBucketDurability) apply(c *Configuration, _ time.Time) error {
	if err := s.Durability.Validate(); err != nil {
		return err
	}
	return c.updateBucket(s.Bucket, func(bucket *Bucket) {
		bucket.Durability, bucket.Revisions.Durability = s.Durability, c.getSettingRevision()
	})
}

func (s SetBucketDurability) isOutdated(c *Configuration, origin Origin) bool {
	return c.hasBucketChanged(s.Bucket, origin)
}

// IsCompleteIncarnation reports whether incarnation is the current one of shard, and needs no copy from the peer.
func (c *Cluster) IsCompleteIncarnation(shard topology.ShardID, incarnation uint64) bool {
	return uint64(c.GetShardIncarnation(shard)) == incarnation && !c.AwaitsCopy(shard) && !c.Reconciling
}

// DefaultStaleCacheLifetime is the default of Settings.GetStaleCacheLifetime.
const DefaultStaleCacheLifetime = time.Minute

// GetStaleCacheLifetime returns how long a shared cache may keep an answer that a drain can change.
func (s Settings) GetStaleCacheLifetime() time.Duration {
	return cmp.Or(s.StaleCacheLifetime, DefaultStaleCacheLifetime)
}
