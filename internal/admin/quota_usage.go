package admin

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/topology"
)

// methodReadUploadUsage needs release.VersionSettledKeys, as every quota does.
const methodReadUploadUsage transport.Method = 527

const uploadUsageRowLimit = 2048

// SumQuotaUsage returns the usage of cluster by bucket ID, with the open uploads of the buckets that have a quota.
// rowCount is the number of rows that it read for those. It fails rather than return a partial sum.
func (c *Client) SumQuotaUsage(ctx context.Context, cluster topology.Site) (usages map[object.BucketID]shard.BucketUsage, rowCount int, err error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, 0, err
	}
	// The objects are read first, so that an upload that completes meanwhile does not count twice.
	sums, err := c.sumUsage(ctx, cluster, taken.deployment.ShardCount)
	if err != nil {
		return nil, 0, err
	}
	var mutex sync.Mutex
	err = readEachShard(ctx, cluster, taken.deployment.ShardCount, func(ctx context.Context, address shardAddress) error {
		for from := []byte{}; from != nil; {
			page, err := callShard[shard.UploadUsagePage](ctx, c, address, methodReadUploadUsage, from)
			if err != nil {
				return err
			}
			mutex.Lock()
			sums.addUsages(page.Usages)
			rowCount += page.RowCount
			mutex.Unlock()
			from = page.Next
		}
		return nil
	})
	return sums, rowCount, err
}

func (s *Server) readUploadUsagePage(_ context.Context, led ledShard, from []byte) (*shard.UploadUsagePage, error) {
	configuration := s.options.Control.GetConfiguration()
	return led.ReadUploadUsage(from, uploadUsageRowLimit, func(id object.BucketID) bool {
		bucket := configuration.FindBucketByID(id)
		return bucket != nil && bucket.Quota != control.BucketSize{}
	})
}
