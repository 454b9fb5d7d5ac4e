package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// ErrHasQuorum is the refusal of RecoverControlGroup to replace a group that works.
var ErrHasQuorum = errors.New("the control group has a leader; nothing was changed")

// ErrNoControlState is the refusal to start a control group from empty nodes, which would serve an empty store.
var ErrNoControlState = errors.New("no running node has a copy of the control data; start one that has")

// RecoverControlGroup replaces a control group that has lost its state, from the newest copy that any node has.
// Every member must answer, except options.Stopped, because silent ones could be a quorum of later voters.
func (o *Operator) RecoverControlGroup(ctx context.Context, options ForkOptions) (*control.Configuration, error) {
	if _, err := o.Refresh(ctx); err == nil {
		return nil, ErrHasQuorum
	} else if !errors.Is(err, control.ErrUnavailable) {
		return nil, err
	}
	o.discoverMembers(ctx)
	running := o.Exchange(ctx, o.GetConfiguration().ListMemberIDs(), nil)
	for _, cluster := range topology.Clusters {
		if err := o.checkNotRetired(cluster, options.Unused); err != nil {
			return nil, err
		}
	}
	known := o.GetConfiguration()
	silent := control.SubtractNodes(known.ListMemberIDs(), running)
	if unconfirmed := control.SubtractNodes(silent, options.Stopped); len(unconfirmed) > 0 {
		return nil, fmt.Errorf("nodes %v do not answer; start them, on empty disks if necessary, or stop them and name them in --confirm-stopped", unconfirmed)
	}
	if mistaken := control.SubtractNodes(options.Stopped, silent); len(mistaken) > 0 {
		return nil, fmt.Errorf("--confirm-stopped names %v, which are running or are not members", mistaken)
	}
	if known.Revision <= control.InitialRevision {
		return nil, ErrNoControlState
	}
	base, err := o.findForkBase(ctx, running)
	if err != nil {
		return nil, err
	}
	recovered, err := base.configuration.RecoverGroup(base.generation, options.Stopped)
	if err != nil {
		return nil, err
	}
	if err := options.checkStateAccepted(base); err != nil {
		return nil, err
	}
	recovered.SeedBacklogs = cmp.Or(base.backlogs, recovered.SeedBacklogs)
	if err := o.startControlGroup(ctx, base, recovered, running); err != nil {
		return nil, err
	}
	return o.WaitUntil(ctx, func(c *control.Configuration) bool { return !c.SkipsEpochs })
}
