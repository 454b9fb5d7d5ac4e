package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	methodReadHeldUsage transport.Method = 523 + iota
	methodListHeld
	methodFindUndoSources
	methodPauseEviction
)

// heldUsageConcurrency is the number of shards that a report asks at a time.
const heldUsageConcurrency = 16

func (s *Server) handleHeldCopies() {
	handleShardWithAccess(s, methodReadHeldUsage, transport.AccessAll, func(_ context.Context, led ledShard, epoch object.Epoch) (map[object.BucketID]shard.BucketUsage, error) {
		return led.ReadHeldUsage(epoch)
	})
	handleShard(s, methodListHeld, func(_ context.Context, led ledShard, request heldPageRequest) (shard.HeldPage, error) {
		return led.ListHeld(request.Epochs.First, request.Epochs.Last, request.Prefix, request.From)
	})
	handleShard(s, methodFindUndoSources, findUndoSources)
	handleShardAction(s, methodPauseEviction, "pause_eviction", func(_ context.Context, led ledShard, _ struct{}) (struct{}, error) {
		led.PauseEviction(time.Now())
		return struct{}{}, nil
	})
}

// HeldReport describes the copies that both clusters hold of what was removed after the failover that ended an epoch.
type HeldReport struct {
	// ExpiresAt is when the first of them are deleted. It is zero until the drain has ended.
	ExpiresAt time.Time    `json:"expires_at,omitzero"`
	Buckets   []HeldBucket `json:"buckets"`
	// EvictedCopies counts those that each cluster has deleted early for lack of space.
	EvictedCopies map[topology.Site]int64 `json:"evicted_copies"`
	// UnknownShards have no reachable leader. The other fields omit them.
	UnknownShards map[topology.Site][]topology.ShardID `json:"unknown_shards,omitempty"`
}

// HeldBucket counts the held copies and delete markers of a bucket in one cluster. The clusters mostly hold the same ones.
type HeldBucket struct {
	Bucket  string        `json:"bucket"`
	Cluster topology.Site `json:"cluster"`
	shard.BucketUsage
}

// selectHoldEpochs returns the epochs under which the removals of periods, which is not empty, are stored.
func selectHoldEpochs(epoch object.Epoch, periods []control.HoldPeriod) control.EpochRange {
	return control.EpochRange{First: epoch, Last: periods[len(periods)-1].Epoch}
}

// buildHeldReport returns nil unless a failover ended epoch and the cluster version has held copies.
func (c *Client) buildHeldReport(ctx context.Context, taken *snapshot, epoch object.Epoch) (*HeldReport, error) {
	periods := control.SelectHoldPeriods(taken.deployment.Epochs, epoch)
	if len(periods) == 0 || taken.deployment.ClusterVersion < release.VersionSettledKeys {
		return nil, nil
	}
	names, err := c.fetchBucketNames(ctx, taken)
	if err != nil {
		return nil, err
	}
	report := &HeldReport{
		ExpiresAt: periods[0].GetExpiry(taken.deployment.Retention), Buckets: []HeldBucket{},
		EvictedCopies: map[topology.Site]int64{}, UnknownShards: map[topology.Site][]topology.ShardID{},
	}
	for _, cluster := range topology.Clusters {
		usages, evictedCount, err := c.sumHeldUsage(ctx, taken, cluster, selectHoldEpochs(epoch, periods))
		if err != nil {
			return nil, fmt.Errorf("count the held copies: %w", err)
		}
		report.EvictedCopies[cluster] = evictedCount
		if unknown := taken.listUnknownShards(cluster); len(unknown) > 0 {
			report.UnknownShards[cluster] = unknown
		}
		for _, id := range slices.Sorted(maps.Keys(usages)) {
			report.Buckets = append(report.Buckets, HeldBucket{Bucket: names.getName(id), Cluster: cluster, BucketUsage: usages[id]})
		}
	}
	slices.SortStableFunc(report.Buckets, func(x, y HeldBucket) int { return cmp.Compare(x.Bucket, y.Bucket) })
	return report, nil
}

// sumHeldUsage asks those shards of cluster that have reported a hold in epochs.
func (c *Client) sumHeldUsage(ctx context.Context, taken *snapshot, cluster topology.Site, epochs control.EpochRange) (totals map[object.BucketID]shard.BucketUsage, evictedCount int64, err error) {
	var mutex sync.Mutex
	totals = map[object.BucketID]shard.BucketUsage{}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(heldUsageConcurrency)
	for id, state := range taken.shards[cluster] {
		for _, hold := range state.Status.Holds {
			if !epochs.Contains(hold.Epoch) {
				continue
			}
			evictedCount += hold.EvictedCount
			readers.Go(func() error {
				usages, err := callShard[map[object.BucketID]shard.BucketUsage](ctx, c, shardAddress{cluster, id}, methodReadHeldUsage, hold.Epoch)
				mutex.Lock()
				defer mutex.Unlock()
				for bucket, usage := range usages {
					totals[bucket] = totals[bucket].Add(usage)
				}
				return err
			})
		}
	}
	return totals, evictedCount, readers.Wait()
}
