package coordinator

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// The detector counts rounds instead of time, which keeps a pause of the leader itself from counting.
const (
	// outageRoundCount is how long half of the primary's shards must be out of service before
	// a failover, and how long one shard must be before it is recorded as unavailable.
	outageRoundCount = int(5 * time.Second / planInterval)
	// shardOutageRoundCount is how long one shard must be out of service before a failover.
	// The other shards serve meanwhile, so it allows for the restart of two nodes.
	shardOutageRoundCount = int(10 * time.Second / planInterval)
	// failoverHoldDown is how long a third automatic failover waits for the second, if that came within this time of the first.
	// The second does not wait, because clients would run out of retries.
	failoverHoldDown = time.Minute
)

// failureDetector decides on automatic failovers, and records the health of the clusters.
type failureDetector struct {
	leaderSince time.Time
	// silentRounds counts, for each shard, the consecutive rounds without a report.
	silentRounds map[topology.Site][]int
	slowNodes    slowNodeDetector
	lateNodes    lateNodeDetector

	phaseSince time.Time
	// standbyRounds counts the rounds of the primary's present failure in which the standby was healthy.
	// outageRounds counts those of them in which fewer than half of the primary's shards served.
	standbyRounds, outageRounds int
}

// planRound promotes the standby once the primary has failed, unless too much is unshipped.
func (d *failureDetector) planRound(v *view) control.Command {
	c := v.configuration
	d.countSilentRounds(v)
	previousRounds := d.outageRounds
	isDue := d.isFailoverDue(v)
	backlog, _ := v.backlogs.GetTotal(c.GetPrimary())
	if isDue && backlog.Age <= c.Settings.GetMaxFailoverLag() {
		return control.BeginEpoch{Cluster: c.GetPrimary().GetPeer(), Reason: control.ReasonAutomatic, ExpectedEpoch: c.Epoch}
	}
	// A submission waits for unreachable nodes, which must not delay a failover that is nearly due.
	if c.Pending != nil || !v.hasAwaitedReports() || (d.outageRounds > previousRounds && d.outageRounds < outageRoundCount) {
		return nil
	}
	for _, site := range topology.Clusters {
		health := control.Health{
			UnavailableShards: d.listUnavailableShards(v, site),
			IsFailoverBlocked: isDue && site == c.GetPrimary(),
			NodesWithoutSpace: v.listNodesWithoutSpace(site),
			SlowNodes:         d.slowNodes.evaluateRound(v, site),
		}
		if c.ClusterVersion >= release.VersionSettledKeys {
			health.OtherSlowNodes = d.slowNodes.listOtherSlowNodes(c.ListNodeIDs(site), health.SlowNodes)
			health.LateNodes = d.lateNodes.evaluateRound(v, site, health.SlowNodes)
		}
		if !health.Equal(c.Clusters[site].Health) {
			return control.RecordHealth{Cluster: site, Health: health}
		}
	}
	return nil
}

func (d *failureDetector) countSilentRounds(v *view) {
	if !d.leaderSince.Equal(v.leaderSince) {
		*d = failureDetector{leaderSince: v.leaderSince, silentRounds: map[topology.Site][]int{}, slowNodes: slowNodeDetector{}, lateNodes: lateNodeDetector{}}
		for _, site := range topology.Clusters {
			d.silentRounds[site] = make([]int, v.configuration.ShardCount)
			for shard := range d.silentRounds[site] {
				d.silentRounds[site][shard] = v.inherited.SilentRounds[site][topology.ShardID(shard)]
			}
		}
		if v.inherited.Epoch == v.configuration.Epoch {
			d.phaseSince, d.standbyRounds, d.outageRounds = v.phaseSince, v.inherited.StandbyRounds, v.inherited.OutageRounds
		}
	}
	for site, counts := range d.silentRounds {
		for shard := range counts {
			counts[shard]++
		}
		for shard := range v.getShards(site) {
			counts[shard] = 0
		}
	}
}

// isFailoverDue reports whether the primary has been out of service, as a whole or in one
// shard, for long enough while every shard of the standby served.
func (d *failureDetector) isFailoverDue(v *view) bool {
	c := v.configuration
	primary, standby := c.GetPrimary(), c.GetPrimary().GetPeer()
	servingCount := len(v.getShards(primary))
	isEnabled := c.Settings.AutomaticFailover && c.HasServed && c.Pending == nil
	if servingCount == c.ShardCount || !isEnabled || !d.phaseSince.Equal(v.phaseSince) {
		d.phaseSince, d.standbyRounds, d.outageRounds = v.phaseSince, 0, 0
		return false
	}
	if c.Clusters[standby].Rebuilding || c.Clusters[standby].Reconciling || len(c.ListAwaitedNodes(standby)) > 0 || len(v.getShards(standby)) < c.ShardCount {
		return false
	}
	d.standbyRounds++
	if d.outageRounds++; 2*servingCount >= c.ShardCount {
		d.outageRounds = 0
	}
	hasFailed := d.outageRounds >= outageRoundCount || min(d.standbyRounds, slices.Max(d.silentRounds[primary])) >= shardOutageRoundCount
	return hasFailed && v.hasAwaitedReports() && !v.isFailoverHeldDown()
}

// isFailoverHeldDown reports whether the primary role is flapping between the clusters.
func (v *view) isFailoverHeldDown() bool {
	epochs := v.configuration.Epochs
	if len(epochs) < 2 {
		return false
	}
	previous, active := epochs[len(epochs)-2], epochs[len(epochs)-1]
	areBothAutomatic := previous.Reason == control.ReasonAutomatic && active.Reason == control.ReasonAutomatic
	// A node that has started or returned since the activation can tell the epoch's age only from the wall clock.
	activeAge := max(v.now.Sub(v.phaseSince), v.wallTime.Sub(active.ActivatedAt))
	return areBothAutomatic && active.ActivatedAt.Sub(previous.ActivatedAt) < failoverHoldDown && activeAge < failoverHoldDown
}

// listUnavailableShards keeps the silent shards that an earlier leader has recorded.
func (d *failureDetector) listUnavailableShards(v *view, site topology.Site) (unavailable []topology.ShardID) {
	recorded := v.configuration.Clusters[site].Health.UnavailableShards
	for index, count := range d.silentRounds[site] {
		if shard := topology.ShardID(index); count >= outageRoundCount || (count > 0 && slices.Contains(recorded, shard)) {
			unavailable = append(unavailable, shard)
		}
	}
	return unavailable
}
