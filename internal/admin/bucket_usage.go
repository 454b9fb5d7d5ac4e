package admin

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	usagePageSize           = 10_000
	maxConcurrentUsageReads = 16
	// maxMeasuredBuckets is the number of buckets above which metrics omit their usage, because every node has series for each.
	maxMeasuredBuckets = 1000
)

// UsageReport holds the objects and bytes of each bucket on one cluster.
type UsageReport struct {
	Cluster topology.Site                `json:"cluster"`
	Buckets map[string]shard.BucketUsage `json:"buckets"`
	// StrictBuckets is sorted. The other buckets are available.
	StrictBuckets []string `json:"strict_buckets,omitempty"`
}

// GetBucketUsage sums the counters of every shard of cluster, or of the primary if cluster is zero.
// It fails rather than return a partial sum.
func (c *Client) GetBucketUsage(ctx context.Context, cluster topology.Site) (*UsageReport, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if cluster == 0 {
		cluster = topology.GetOwner(taken.deployment.Epoch)
	}
	sums, err := c.sumUsage(ctx, cluster, taken.deployment.ShardCount)
	if err != nil {
		return nil, err
	}
	buckets, err := c.fetchBucketNames(ctx, taken)
	if err != nil {
		return nil, err
	}
	strictBuckets, err := c.fetchStrictBuckets(ctx, taken)
	if err != nil {
		return nil, err
	}
	report := &UsageReport{Cluster: cluster, Buckets: map[string]shard.BucketUsage{}, StrictBuckets: strictBuckets}
	for id, name := range buckets {
		report.Buckets[name] = sums[id]
	}
	return report, nil
}

func (c *Client) sumUsage(ctx context.Context, cluster topology.Site, shardCount int) (usageSums, error) {
	var mutex sync.Mutex
	sums := usageSums{}
	return sums, readEachShard(ctx, cluster, shardCount, func(ctx context.Context, address shardAddress) error {
		return c.readUsagePages(ctx, address, func(page *shard.UsagePage) {
			mutex.Lock()
			defer mutex.Unlock()
			sums.addUsages(page.Usages)
		})
	})
}

// readEachShard calls read concurrently for the shards of cluster, and stops at the first error.
func readEachShard(ctx context.Context, cluster topology.Site, shardCount int, read func(context.Context, shardAddress) error) error {
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentUsageReads)
	for id := range topology.ShardID(shardCount) {
		reads.Go(func() error { return read(readContext, shardAddress{cluster, id}) })
	}
	return reads.Wait()
}

func (c *Client) readUsagePages(ctx context.Context, address shardAddress, visit func(*shard.UsagePage)) error {
	for from := object.BucketID(0); ; {
		page, err := callShard[*shard.UsagePage](ctx, c, address, methodReadUsage, from)
		if err != nil {
			return err
		}
		if page == nil {
			return fmt.Errorf("shard %d of cluster %s is still counting its objects; try again later", address.id, address.cluster)
		}
		visit(page)
		if from = page.Next; from == 0 {
			return nil
		}
	}
}

func readUsagePage(_ context.Context, led ledShard, from object.BucketID) (*shard.UsagePage, error) {
	return led.ReadUsage(from, usagePageSize)
}

type usageSums map[object.BucketID]shard.BucketUsage

func (s usageSums) addUsages(usages map[object.BucketID]shard.BucketUsage) {
	for id, usage := range usages {
		s[id] = s[id].Add(usage)
	}
}

// SumLedUsage returns the usage of each bucket in the shards that this node leads, and the
// number of shards in that sum. The sum is empty if there are more than maxMeasuredBuckets.
func (s *Server) SumLedUsage(ctx context.Context) (usages map[string]shard.BucketUsage, shardCount int, err error) {
	ids := map[string]object.BucketID{}
	for bucket := range s.options.Control.GetConfiguration().IterateBuckets() {
		if ids[bucket.Name] = bucket.ID; len(ids) > maxMeasuredBuckets {
			return nil, 0, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reportConfirmationTimeout)
	defer cancel()
	sums := usageSums{}
	for _, led := range confirmLeadership(ctx, s.options.Host.ListGroups()...) {
		page, err := led.ReadUsage(0, usagePageSize)
		if err != nil {
			return nil, 0, fmt.Errorf("read the usage of shard %d: %w", led.id, err)
		}
		if page != nil && page.Next == 0 {
			sums.addUsages(page.Usages)
			shardCount++
		}
	}
	usages = make(map[string]shard.BucketUsage, len(ids))
	for name, id := range ids {
		usages[name] = sums[id]
	}
	return usages, shardCount, nil
}
