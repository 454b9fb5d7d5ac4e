package coordinator

import (
	"time"

	"github.com/epochstore/epochstore/internal/control"
)

const (
	// failoverRoundCount is the number of rounds, 5 s in all, for which the
	// primary must be out of service and the standby healthy. Counting rounds
	// instead of time keeps a pause of the leader itself from counting.
	failoverRoundCount = int(5 * time.Second / planInterval)
	// failoverHoldDown is the least time between two automatic failovers.
	failoverHoldDown = time.Minute
)

// failureDetector decides on automatic failovers.
type failureDetector struct {
	leaderSince time.Time // With phaseSince, identifies the period that roundCount belongs to.
	phaseSince  time.Time
	roundCount  int
}

// planFailover promotes the standby once the primary has stopped serving: fewer
// than half of its shards have a leader that reaches the control group. Every
// shard of the standby must have one.
func (d *failureDetector) planFailover(v *view) control.Command {
	c := v.configuration
	primary, standby := c.GetPrimary(), c.GetPrimary().GetPeer()
	isServing := 2*len(v.getShards(primary)) >= c.ShardCount
	isEnabled := c.Settings.AutomaticFailover && c.HasServed && c.Pending == nil
	if isServing || !isEnabled || !d.leaderSince.Equal(v.leaderSince) || !d.phaseSince.Equal(v.phaseSince) {
		*d = failureDetector{leaderSince: v.leaderSince, phaseSince: v.phaseSince}
		return nil
	}
	if c.Clusters[standby].Rebuilding || len(v.getShards(standby)) < c.ShardCount {
		return nil
	}
	d.roundCount++
	isHeldDown := c.Epochs[len(c.Epochs)-1].Reason == control.ReasonAutomatic && v.now.Sub(v.phaseSince) < failoverHoldDown
	if d.roundCount < failoverRoundCount || isHeldDown {
		return nil
	}
	return control.BeginEpoch{Cluster: standby, Reason: control.ReasonAutomatic, ExpectedEpoch: c.Epoch}
}
