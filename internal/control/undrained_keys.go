package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// An undrained epoch holds up DeleteBucket and expiry only for what it can have changed. Two facts narrow that:
// the epoch in which a bucket was created, and the keys that remain in the backlog of a stalled drain.

// UndrainedKeys is a superset of the objects of one bucket that have changes in an undrained epoch.
type UndrainedKeys struct {
	IsWholeBucket bool
	hashes        []uint32
}

// IsEmpty reports whether no undrained epoch has a change to the bucket.
func (u UndrainedKeys) IsEmpty() bool { return !u.IsWholeBucket && len(u.hashes) == 0 }

// ContainsKey reports whether an undrained epoch may have changed the object that key belongs to.
func (u UndrainedKeys) ContainsKey(key object.Key) bool {
	return u.IsWholeBucket || (len(u.hashes) > 0 && slices.Contains(u.hashes, object.HashName(key.GetObjectKey().Name)))
}

// Equal reports whether u and other contain the same objects.
func (u UndrainedKeys) Equal(other UndrainedKeys) bool {
	return u.IsWholeBucket == other.IsWholeBucket && slices.Equal(u.hashes, other.hashes)
}

// FindUndrainedKeys returns the objects of bucket that the undrained epochs may have changed.
func (c *Configuration) FindUndrainedKeys(bucket *Bucket) UndrainedKeys {
	return c.findUndrainedKeys(bucket, 0)
}

// FindUnsettledKeys returns the objects of bucket that a drain may still change in cluster, which has the changes of its own epochs.
func (c *Configuration) FindUnsettledKeys(bucket *Bucket, cluster topology.Site) UndrainedKeys {
	if c.HasUndrainedSkippedEpoch() { // The owners and the backlogs of skipped epochs are unknown.
		return UndrainedKeys{IsWholeBucket: bucket.CreationEpoch < c.Epoch}
	}
	return c.findUndrainedKeys(bucket, cluster)
}

// findUndrainedKeys ignores the epochs of ignoredOwner, which may be zero.
func (c *Configuration) findUndrainedKeys(bucket *Bucket, ignoredOwner topology.Site) UndrainedKeys {
	if !c.HasUndrainedEpoch() {
		return UndrainedKeys{}
	}
	keys := UndrainedKeys{IsWholeBucket: true} // Unless the records of the undrained epochs show otherwise.
	for index := len(c.Epochs) - 1; index >= 0 && c.Epochs[index].Epoch > c.DrainedThrough; index-- {
		if c.Epochs[index].State != EpochUndrained {
			continue
		}
		owner := topology.GetOwner(c.Epochs[index].Epoch)
		lastEpoch, summary := c.getLastCoveredEpoch(index), c.BacklogSummaries[owner]
		keys.IsWholeBucket = false
		switch {
		case owner == ignoredOwner, bucket.CreationEpoch > lastEpoch:
		case summary.Through < lastEpoch || summary.Keys.ContainsWholeBucket(bucket.ID):
			return UndrainedKeys{IsWholeBucket: true}
		default:
			keys.hashes = append(keys.hashes, summary.Keys.Buckets[bucket.ID]...)
		}
	}
	slices.Sort(keys.hashes)
	keys.hashes = slices.Compact(keys.hashes)
	return keys
}

// IsBucketUndrained reports whether an undrained epoch may have changed the referenced bucket, which need not exist.
func (c *Configuration) IsBucketUndrained(reference BucketReference) bool {
	bucket, err := c.FindBucket(reference)
	if err != nil {
		return c.HasUndrainedEpoch()
	}
	if c.HasUndrainedSkippedEpoch() {
		// The replaced control group may hold another bucket of this name, and its merge hides that
		// bucket only while the name is taken. A backlog summary proves that the merge has happened.
		bucket = &Bucket{ID: bucket.ID}
	}
	return !c.FindUndrainedKeys(bucket).IsEmpty()
}

// RecordBacklogSummary states that Summary holds for every shard of Cluster. It drains no epoch.
type RecordBacklogSummary struct {
	Cluster topology.Site
	Summary object.BacklogSummary
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordBacklogSummary) GetClusterVersion() release.ClusterVersion {
	return release.VersionKeyUnits
}

func (r RecordBacklogSummary) apply(c *Configuration, _ time.Time) error {
	if len(c.ListDrainable(r.Cluster, r.Summary.Through)) == 0 || r.Summary.Through < c.BacklogSummaries[r.Cluster].Through {
		return nil
	}
	if c.BacklogSummaries == nil {
		c.BacklogSummaries = map[topology.Site]object.BacklogSummary{}
	}
	c.BacklogSummaries[r.Cluster] = r.Summary
	return nil
}
