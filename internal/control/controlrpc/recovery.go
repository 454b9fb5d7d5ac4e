package controlrpc

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// saveLostBuckets records what the node would lose by adopting next.
func (c *Client) saveLostBuckets(next *control.Configuration) error {
	lost := c.GetConfiguration().FindLostBuckets(next)
	if len(lost.Buckets) == 0 && len(lost.RevokedKeyIDs) == 0 {
		return nil
	}
	c.isRecovering.Store(true)
	defer wait.Notify(c.recoverNow)
	return c.files.SaveRecovery(lost)
}

// submitLostBuckets splits lost into commands that fit a log entry even if every bucket has the largest settings.
func (c *Client) submitLostBuckets(ctx context.Context, lost control.RecoverBuckets) error {
	const batchSize = 4
	if len(lost.RevokedKeyIDs) > 0 {
		if _, err := c.Submit(ctx, control.RecoverBuckets{Generation: lost.Generation, RevokedKeyIDs: lost.RevokedKeyIDs}); err != nil {
			return err
		}
	}
	for buckets := range slices.Chunk(lost.Buckets, batchSize) {
		batch := control.RecoverBuckets{Generation: lost.Generation, Buckets: buckets, Owners: map[object.UserID]*control.User{}}
		for _, bucket := range buckets {
			batch.Owners[bucket.Owner] = lost.Owners[bucket.Owner]
		}
		if _, err := c.Submit(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// recoverLostBuckets submits what saveLostBuckets has recorded, in this run or an earlier one.
func (c *Client) recoverLostBuckets(ctx context.Context) {
	for ctx.Err() == nil {
		lost, found, err := c.files.LoadRecovery()
		if found {
			c.isRecovering.Store(true)
			if err = c.submitLostBuckets(ctx, lost); err == nil {
				c.isRecovering.Store(false)
				err = c.files.RemoveRecovery()
			}
		}
		if err != nil {
			c.options.Logger.Warn("buckets of the replaced control group not recovered yet", "error", err)
			_ = wait.Sleep(ctx, time.Second)
			continue
		}
		select {
		case <-c.recoverNow:
		case <-ctx.Done():
		}
	}
}

// listShardReports reports nothing as shipped during a recovery. Otherwise the drain
// could end first, and lifecycle rules that the replaced control group had removed would resume.
func (c *Client) listShardReports() []ShardReport {
	reports := c.replicas.ListLedShards(c.now())
	if c.isRecovering.Load() {
		for index := range reports {
			reports[index].Shipped = object.Version{}
		}
	}
	return reports
}
