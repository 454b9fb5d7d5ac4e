package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
)

const (
	minQuotaInterval = 2 * time.Second
	maxQuotaInterval = time.Minute
	// quotaIntervalPerBucket slows the measurements of a large catalog, because each reads the counters of every bucket.
	quotaIntervalPerBucket = time.Millisecond
	// quotaIntervalPerRow does the same for the rows of open uploads and their parts, which each measurement scans.
	quotaIntervalPerRow = 20 * time.Microsecond
)

// startQuotaMeasurement compares the buckets with their quotas while the node leads the control group.
func (n *Node) startQuotaMeasurement(client *admin.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	n.stopLater(task.Wait)
	n.stopLater(cancel)
	task.Go(func() {
		for interval := minQuotaInterval; wait.Sleep(ctx, interval) == nil; {
			rowCount, err := n.measureQuotas(ctx, client)
			if err != nil && ctx.Err() == nil {
				n.options.Logger.Warn("usage not compared with the quotas of buckets", "error", err)
			}
			interval = quotaIntervalPerBucket*time.Duration(n.control.GetConfiguration().CountBuckets()) + quotaIntervalPerRow*time.Duration(rowCount)
			interval = min(max(minQuotaInterval, interval), maxQuotaInterval)
		}
	})
}

// measureQuotas returns the number of rows of open uploads that it has read.
func (n *Node) measureQuotas(ctx context.Context, client *admin.Client) (rowCount int, err error) {
	configuration := n.control.GetConfiguration()
	if group := n.host.GetGroup(configuration.GetControlGroup()); group == nil || !group.GetStatus().IsLeader {
		return 0, nil
	}
	buckets := slices.Collect(configuration.IterateQuotaBuckets())
	if len(buckets) == 0 {
		return 0, nil
	}
	usages, rowCount, err := client.SumQuotaUsage(ctx, configuration.GetPrimary())
	if err != nil {
		return 0, err
	}
	for _, bucket := range buckets {
		usage := control.BucketSize{Bytes: usages[bucket.ID].Bytes, Objects: usages[bucket.ID].Objects}
		if usage.Reaches(bucket.Quota) == bucket.HasReachedQuota() && usage.ReachesBytes(bucket.Quota) == bucket.HasReachedByteQuota() {
			continue
		}
		if _, err := n.control.Submit(ctx, control.RecordQuotaUsage{Bucket: bucket.GetReference(), Usage: usage}); err != nil && !errors.Is(err, control.ErrNoSuchBucket) {
			return rowCount, err
		}
	}
	return rowCount, nil
}
