package controlrpc

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

// saveLostChanges records what the node would lose by adopting next.
func (c *Client) saveLostChanges(next *control.Configuration) error {
	lost := c.GetConfiguration().FindLostChanges(next)
	if len(lost.ListCommands()) == 0 {
		return nil
	}
	c.isRecovering.Store(true)
	defer wait.Notify(c.recoverNow)
	return c.files.SaveRecovery(lost)
}

func (c *Client) submitLostChanges(ctx context.Context, lost control.LostChanges) error {
	for _, command := range lost.ListCommands() {
		if _, err := c.Submit(ctx, command); err != nil {
			return err
		}
	}
	return nil
}

// recoverLostChanges submits what saveLostChanges has recorded, in this run or an earlier one.
func (c *Client) recoverLostChanges(ctx context.Context) {
	for ctx.Err() == nil {
		lost, found, err := c.files.LoadRecovery()
		if found {
			c.isRecovering.Store(true)
			if err = c.submitLostChanges(ctx, lost); err == nil {
				c.isRecovering.Store(false)
				err = c.files.RemoveRecovery()
			}
		}
		if err != nil {
			c.options.Logger.Warn("changes of the replaced control group not recovered yet", "error", err)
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
