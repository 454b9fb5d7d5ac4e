package operator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// bootTimeout is how long the cluster to promote may take to elect its shard leaders.
	bootTimeout = 10 * time.Second
	// A switchover holds writes for about the replication lag. It starts at once
	// below targetSwitchoverLag. A long link sets a higher floor, so it also starts
	// below maxSwitchoverLag once steadySampleCount samples show no further fall.
	targetSwitchoverLag = 400 * time.Millisecond
	maxSwitchoverLag    = controlrpc.SwitchoverTimeout / 2
	steadySampleCount   = 3
	// uploadHoldInterval leaves no gap between two holds.
	uploadHoldInterval = controlrpc.UploadHoldDuration * 5 / 6
)

// Failover makes cluster the primary without waiting for the other one, and
// returns when it accepts writes.
func (o *Operator) Failover(ctx context.Context, cluster topology.Site) (*control.Configuration, error) {
	return o.promoteCluster(ctx, cluster, false)
}

// promoteCluster implements Failover. isForced permits a cluster that has Reconciling set.
func (o *Operator) promoteCluster(ctx context.Context, cluster topology.Site, isForced bool) (*control.Configuration, error) {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if err := configuration.CheckReconciled(cluster); err != nil && !isForced {
		return nil, err
	}
	if configuration.GetPrimary() != cluster || configuration.Pending != nil {
		if err := o.checkCandidate(ctx, cluster, false); err != nil {
			return nil, err
		}
		if _, err := o.submitIdempotent(ctx, control.BeginEpoch{Cluster: cluster, Reason: control.ReasonFailover}); err != nil {
			return nil, err
		}
	}
	configuration, err = o.waitUntilWritable(ctx, cluster)
	return configuration, describeUnfinishedPromotion(ctx, err, cluster)
}

// describeUnfinishedPromotion adds to err, the error of a wait after the promotion of cluster has begun, that the end of ctx does not undo it.
func describeUnfinishedPromotion(ctx context.Context, err error, cluster topology.Site) error {
	if err == nil || ctx.Err() == nil {
		return err
	}
	return fmt.Errorf(`%w; the promotion is not undone and cluster %s may be the primary, so check "epochstore status"`, err, cluster)
}

// ForceFailover is Failover for a control group that has lost its quorum: it
// starts a new group on the nodes of cluster. The caller vouches that the other
// cluster is stopped, because nothing else fences it.
func (o *Operator) ForceFailover(ctx context.Context, cluster topology.Site, options ForkOptions) (*control.Configuration, error) {
	if configuration, err := o.promoteCluster(ctx, cluster, true); !errors.Is(err, control.ErrUnavailable) {
		return configuration, errors.Join(err, o.checkNoShardAwaitsPromotion(ctx, cluster))
	}
	o.discoverMembers(ctx)
	if err := o.checkNotRetired(cluster, options.Unused); err != nil {
		return nil, err
	}
	known := o.GetConfiguration()
	if running := o.Exchange(ctx, known.ListNodeIDs(cluster.GetPeer()), nil); len(running) > 0 {
		return nil, fmt.Errorf("nodes %v of cluster %s are running; stop them, or restore the control group's quorum", running, cluster.GetPeer())
	}
	if running := o.Exchange(ctx, options.Stopped, nil); len(running) > 0 {
		return nil, fmt.Errorf("--confirm-stopped names %v, which are running; nothing was changed", running)
	}
	reachable := o.Exchange(ctx, known.ListNodeIDs(cluster), nil)
	if len(reachable) == 0 {
		return nil, fmt.Errorf("no node of cluster %s is reachable", cluster)
	}
	if o.GetConfiguration().Revision <= control.InitialRevision {
		return nil, ErrNoControlState
	}
	if err := o.checkCandidate(ctx, cluster, true); err != nil {
		return nil, err
	}
	base, err := o.findForkBase(ctx, reachable)
	if err != nil {
		return nil, err
	}
	o.addWitnessEvidence(ctx, &base)
	if err := o.checkLogs(ctx, base, cluster, reachable); err != nil {
		return nil, err
	}
	base.possibleMembers = o.listPossibleMembers(base.configuration, options.Unused, cluster, topology.Witness)
	generation, err := options.getReplacedGeneration(base)
	if err != nil {
		return nil, err
	}
	restored, err := o.countRestoredReplicas(ctx, base.configuration, reachable)
	if err != nil {
		return nil, err
	}
	forced, err := base.configuration.ForceFailoverAfter(restored.skipUnknownGenerations(generation), cluster, base.listVoterCandidates())
	if err != nil {
		return nil, err
	}
	forced.RecordRestoredShards(restored.listRestoredQuorums())
	if err := options.checkStateAccepted(base); err != nil {
		return nil, err
	}
	if err := o.startControlGroup(ctx, base, forced, reachable); err != nil {
		return nil, err
	}
	return o.waitUntilWritable(ctx, cluster)
}

// checkCandidate returns an error if promoting cluster would serve no more shards than the other one does.
// acceptsRestoredQuorums also counts the shards that the start of a new control group resumes.
func (o *Operator) checkCandidate(ctx context.Context, cluster topology.Site, acceptsRestoredQuorums bool) error {
	shardCount := o.GetConfiguration().ShardCount
	ledCount := o.countLedShards(ctx, cluster, bootTimeout)
	if ledCount < shardCount && acceptsRestoredQuorums {
		ledCount += o.countShardsAwaitingPromotion(ctx, cluster)
	}
	if ledCount < shardCount && ledCount <= o.countLedShards(ctx, cluster.GetPeer(), probeTimeout) {
		return fmt.Errorf("cluster %s can serve only %d of %d shards, no more than cluster %s; nothing was changed", cluster, ledCount, shardCount, cluster.GetPeer())
	}
	return ctx.Err()
}

// waitUntilWritable returns once the pending epoch has ended and the reachable nodes of cluster hold leases.
func (o *Operator) waitUntilWritable(ctx context.Context, cluster topology.Site) (*control.Configuration, error) {
	for {
		configuration, err := o.WaitUntil(ctx, func(c *control.Configuration) bool { return c.Pending == nil })
		if err != nil {
			return nil, fmt.Errorf("wait until cluster %s accepts writes: %w", cluster, err)
		}
		if err := checkPrimary(configuration, cluster); err != nil {
			return nil, err
		}
		if o.waitForLeases(ctx, configuration.ListNodeIDs(cluster)) {
			return configuration, nil
		}
	}
}

// checkPrimary returns ErrConflict unless cluster owns the active epoch of configuration.
func checkPrimary(configuration *control.Configuration, cluster topology.Site) error {
	if configuration.GetPrimary() == cluster {
		return nil
	}
	reason := configuration.Epochs[len(configuration.Epochs)-1].Reason
	return fmt.Errorf("%w: cluster %s is the primary, in epoch %d (%s)", control.ErrConflict, cluster.GetPeer(), configuration.Epoch, reason)
}

// waitForLeases waits for each reachable one of nodes to hold a lease, and reports whether any does.
func (o *Operator) waitForLeases(ctx context.Context, nodes []topology.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	leased := controlrpc.CallNodes(nodes, func(node topology.NodeID) error {
		for {
			report, err := o.GetReport(ctx, node, 0)
			_ = wait.Sleep(ctx, pollInterval)
			if err != nil || report.IsLeased {
				return err
			}
		}
	})
	return len(leased) > 0
}

// Switchover makes cluster the primary with no change left to drain and no
// request refused. It returns when the old primary has stopped forwarding.
func (o *Operator) Switchover(ctx context.Context, cluster topology.Site) (*control.Configuration, error) {
	configuration, err := o.WaitUntil(ctx, func(c *control.Configuration) bool { return c.Pending == nil })
	if err != nil {
		return nil, err
	}
	if configuration.GetPrimary() != cluster {
		if err := o.prepareSwitchover(ctx, configuration); err != nil {
			return nil, fmt.Errorf("%w; nothing was changed", err)
		}
		command := control.BeginEpoch{Cluster: cluster, Reason: control.ReasonSwitchover, ExpectedEpoch: configuration.Epoch}
		// After a conflict, the epoch that won decides the result.
		if _, err := o.submitIdempotent(ctx, command); err != nil && !errors.Is(err, control.ErrConflict) {
			return nil, err
		}
	}
	if _, err = o.waitUntilWritable(ctx, cluster); err == nil {
		configuration, err = o.WaitUntil(ctx, func(c *control.Configuration) bool { return !c.Forwarding && c.Pending == nil })
	}
	if err != nil {
		return nil, describeUnfinishedPromotion(ctx, err, cluster)
	}
	if err := checkPrimary(configuration, cluster); err != nil {
		return nil, err
	}
	o.Exchange(ctx, configuration.ListNodeIDs(cluster.GetPeer()), configuration)
	return configuration, nil
}

// prepareSwitchover waits until both clusters are complete, every node is connected
// to the standby's shards, and the primary's backlog is small.
func (o *Operator) prepareSwitchover(ctx context.Context, configuration *control.Configuration) error {
	primary, shardCount := configuration.GetPrimary(), configuration.ShardCount
	if configuration.Clusters[primary.GetPeer()].Rebuilding {
		return fmt.Errorf("cluster %s is being rebuilt", primary.GetPeer())
	}
	if err := configuration.CheckReconciled(primary.GetPeer()); err != nil {
		return err
	}
	for _, cluster := range topology.Clusters {
		if ledCount := o.countLedShards(ctx, cluster, bootTimeout); ledCount < shardCount {
			return fmt.Errorf("cluster %s serves %d of %d shards, and a switchover needs all of them", cluster, ledCount, shardCount)
		}
	}
	// A node that fails to connect now does so at its first request.
	controlrpc.CallNodes(configuration.ListNodeIDs(topology.Clusters[:]...), func(node topology.NodeID) error {
		return shardrpc.ConnectToStandby(ctx, o.transport, node)
	})
	var trend lagTrend
	for {
		lag, isShipped := o.measureLag(ctx, primary, shardCount)
		if !isShipped {
			return fmt.Errorf("the replication lag of cluster %s did not settle below %v: %w", primary, maxSwitchoverLag, context.Cause(ctx))
		}
		if trend.addSample(lag) {
			return nil
		}
	}
}

// measureLag waits until primary has shipped its present changes. It holds large uploads meanwhile,
// so that they cannot outrun the link, and leave no backlog for which a switchover would hold all writes.
func (o *Operator) measureLag(ctx context.Context, primary topology.Site, shardCount int) (lag time.Duration, isShipped bool) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer cancel()
	start := time.Now()
	o.HoldUploads(ctx)
	renewals.Go(func() {
		for wait.Sleep(ctx, uploadHoldInterval-time.Since(start)%uploadHoldInterval) == nil {
			o.HoldUploads(ctx)
		}
	})
	written, _ := o.PollShards(ctx, primary, 0, func(reports controlrpc.ShardReports) bool { return len(reports) == shardCount })
	_, isShipped = o.PollShards(ctx, primary, 0, func(reports controlrpc.ShardReports) bool {
		return reports.HoldsForAll(shardCount, func(report controlrpc.ShardReport) bool { return !written[report.Shard].Version.After(report.Shipped) })
	})
	return time.Since(start), isShipped
}

// lagTrend follows consecutive measurements of the replication lag.
type lagTrend struct {
	lowest      time.Duration
	steadyCount int // Consecutive samples below maxSwitchoverLag and not 10% below lowest.
}

// addSample reports whether a switchover should start.
func (t *lagTrend) addSample(lag time.Duration) bool {
	switch {
	case t.lowest == 0 || lag < t.lowest*9/10:
		t.lowest, t.steadyCount = lag, 0
	case lag < maxSwitchoverLag:
		t.steadyCount++
	default:
		t.steadyCount = 0
	}
	return lag < targetSwitchoverLag || t.steadyCount >= steadySampleCount
}
