package controlrpc

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

// recoverLostBuckets submits the command that an earlier release stored when it adopted a forced failover.
func (c *Client) recoverLostBuckets(ctx context.Context) {
	for ctx.Err() == nil {
		err := c.submitLostBuckets(ctx)
		if err == nil {
			return
		}
		c.options.Logger.Warn("buckets of the replaced control group not recovered yet", "error", err)
		_ = wait.Sleep(ctx, time.Second)
	}
}

func (c *Client) submitLostBuckets(ctx context.Context) error {
	lost, found, err := c.files.LoadRecovery()
	if !found {
		return err
	}
	c.isRecovering.Store(true)
	if generation := int(c.GetConfiguration().GetGeneration()); generation < lost.Generation {
		return fmt.Errorf("the node knows generation %d of the control group, expected at least %d", generation, lost.Generation)
	}
	for isComplete := false; !isComplete; {
		var commands []control.Command
		commands, isComplete = lost.PlanCommands(c.GetConfiguration())
		for _, command := range commands {
			if _, err := c.Submit(ctx, command); err != nil {
				return err
			}
		}
	}
	c.isRecovering.Store(false)
	return c.files.RemoveRecovery()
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
