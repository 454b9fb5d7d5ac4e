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
)

// startQuotaMeasurement compares the buckets with their quotas while the node leads the control group.
func (n *Node) startQuotaMeasurement(client *admin.Client) {
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	n.stopLater(task.Wait)
	n.stopLater(cancel)
	task.Go(func() {
		for interval := minQuotaInterval; wait.Sleep(ctx, interval) == nil; {
			if err := n.measureQuotas(ctx, client); err != nil && ctx.Err() == nil {
				n.options.Logger.Warn("usage not compared with the quotas of buckets", "error", err)
			}
			interval = min(max(minQuotaInterval, quotaIntervalPerBucket*time.Duration(n.control.GetConfiguration().CountBuckets())), maxQuotaInterval)
		}
	})
}

func (n *Node) measureQuotas(ctx context.Context, client *admin.Client) error {
	configuration := n.control.GetConfiguration()
	if group := n.host.GetGroup(configuration.GetControlGroup()); group == nil || !group.GetStatus().IsLeader {
		return nil
	}
	buckets := slices.Collect(configuration.IterateQuotaBuckets())
	if len(buckets) == 0 {
		return nil
	}
	usages, err := client.SumUsage(ctx, configuration.GetPrimary())
	if err != nil {
		return err
	}
	for _, bucket := range buckets {
		usage := control.BucketSize{Bytes: usages[bucket.ID].Bytes, Objects: usages[bucket.ID].Objects}
		if usage.Reaches(bucket.Quota) == bucket.HasReachedQuota() {
			continue
		}
		if _, err := n.control.Submit(ctx, control.RecordQuotaUsage{Bucket: bucket.GetReference(), Usage: usage}); err != nil && !errors.Is(err, control.ErrNoSuchBucket) {
			return err
		}
	}
	return nil
}
