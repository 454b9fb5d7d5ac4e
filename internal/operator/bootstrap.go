package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrNotNew is the refusal of Bootstrap to start a deployment that has, or may have, served before.
var ErrNotNew = errors.New("the deployment is not known to be new")

// Bootstrap starts a new deployment on the nodes in initial, which it waits for, and returns when the primary serves.
// The caller vouches that the deployment has never served, and that the nodes in unused have never been members.
// If the deployment runs already, it changes nothing and wasRunning is true.
func (o *Operator) Bootstrap(ctx context.Context, initial, unused []topology.NodeID) (wasRunning bool, err error) {
	for {
		configured := (&control.Configuration{Nodes: o.configuredNodes}).ListMemberIDs()
		empty, used := o.FindEmptyNodes(ctx, configured)
		if len(used) > 0 {
			if _, err := o.Refresh(ctx); err != nil {
				return false, fmt.Errorf(`%w: nodes %v have data, and the control group has no leader; see "epochstore status"; nothing was changed`, ErrNotNew, used)
			}
			return true, o.waitUntilServing(ctx)
		}
		silent := control.SubtractNodes(initial, empty)
		if len(silent) == 0 {
			if added := control.SubtractNodes(control.SubtractNodes(configured, empty), unused); len(added) > 0 {
				return false, fmt.Errorf("%w: the added nodes %v do not answer, and may have its data; start them, or name them in --confirm-unused if they have never been members; nothing was changed", ErrNotNew, added)
			}
			break
		}
		if wait.Sleep(ctx, probeTimeout) != nil {
			return false, fmt.Errorf("nodes %v do not answer; start them and repeat the command: %w", silent, context.Cause(ctx))
		}
	}
	o.PermitBootstrap(ctx, initial)
	return false, o.waitUntilServing(ctx)
}

func (o *Operator) waitUntilServing(ctx context.Context) error {
	configuration, err := o.WaitUntil(ctx, func(c *control.Configuration) bool { return c.HasServed })
	if err != nil {
		return fmt.Errorf("wait until the deployment serves; the command can be repeated: %w", err)
	}
	o.waitForLeases(ctx, configuration.ListNodeIDs(configuration.GetPrimary()))
	return nil
}
