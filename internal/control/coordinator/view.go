package coordinator

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// reportLifetime is how long a node counts as alive after its last renewal.
const reportLifetime = 6 * controlrpc.RenewalInterval

// observation is a configuration, with the times on this node's monotonic clock
// at which parts of it were first seen. Each part was committed before its
// time, so a timeout measured from it is never too short, on any node.
type observation struct {
	configuration *control.Configuration
	// phaseSince is when Epoch or Forwarding last changed.
	phaseSince   time.Time
	pendingSince time.Time
	// retiredSince is when a node was last retired. It is zero if none was.
	retiredSince time.Time
	// deletingSince holds the start of each bucket deletion, by DeletionRevision.
	deletingSince map[uint64]time.Time
}

// advanceToConfiguration returns the observation of a newer configuration.
func (o observation) advanceToConfiguration(configuration *control.Configuration, now time.Time) observation {
	previous := o.configuration
	if previous == nil || previous.Epoch != configuration.Epoch || previous.Forwarding != configuration.Forwarding {
		o.phaseSince = now
	}
	if previous == nil || getPendingEpoch(previous) != getPendingEpoch(configuration) {
		o.pendingSince = now
	}
	if len(configuration.Retired) > 0 && (previous == nil || len(previous.Retired) != len(configuration.Retired)) {
		o.retiredSince = now
	}
	deletingSince := map[uint64]time.Time{}
	for bucket := range configuration.IterateDeletingBuckets() {
		if since, found := o.deletingSince[bucket.DeletionRevision]; found {
			deletingSince[bucket.DeletionRevision] = since
		} else {
			deletingSince[bucket.DeletionRevision] = now
		}
	}
	o.configuration, o.deletingSince = configuration, deletingSince
	return o
}

func getPendingEpoch(configuration *control.Configuration) object.Epoch {
	if configuration.Pending == nil {
		return 0
	}
	return configuration.Pending.Epoch
}

// view is what the control leader knows at one moment.
type view struct {
	observation
	failureHistory
	now                 time.Time
	wallTime            time.Time // On the deployment's clock, like the dates of the epochs.
	leaderSince         time.Time
	leader              topology.NodeID
	leaderTerm          uint64
	inherited           controlrpc.FailureEvidence // Of the leaders before leaderSince.
	controlVoters       []topology.NodeID
	controlTargetVoters []topology.NodeID // See multiraft.Status.
	silentLearners      []topology.NodeID // Of the control group.
	reports             map[topology.NodeID]controlrpc.ReceivedReport
	backlogs            control.Backlogs
	rebuildTargets      rebuildTargets // Set only for planBookkeeping.
	learnerBackoff      learnerBackoff // Set only for planMembership.
}

// isAlive reports whether node has renewed recently.
func (v *view) isAlive(node topology.NodeID) bool {
	report, found := v.reports[node]
	return found && v.now.Sub(report.ReceivedAt) < reportLifetime
}

// hasAwaitedReports reports whether the term is old enough for the silence of a node to prove anything.
func (v *view) hasAwaitedReports() bool { return v.now.Sub(v.leaderSince) >= reportLifetime }

// isLost reports whether node has been failing for the repair delay, under this leader and the earlier ones.
func (v *view) isLost(node topology.NodeID) bool {
	since, isFailing := v.failingSince[node]
	return isFailing && v.now.Sub(since) > v.configuration.Settings.RepairDelay
}

// isEvacuating reports whether the replicas and the vote of node belong elsewhere.
func (v *view) isEvacuating(node topology.NodeID) bool {
	return v.isLost(node) || slices.Contains(v.configuration.Leaving, node)
}

// isReturning reports whether cluster had an outage within the repair delay. Its
// silent nodes may then still be booting, however long they have been away.
func (v *view) isReturning(cluster topology.Site) bool {
	return v.now.Sub(v.outageAt[cluster]) < v.configuration.Settings.RepairDelay
}

func (v *view) listSilentNodes() []topology.NodeID {
	return slices.DeleteFunc(v.configuration.ListNodeIDs(topology.ClusterA, topology.ClusterB, topology.Witness), v.isAlive)
}

// getShards returns the reports of the live members of cluster.
func (v *view) getShards(cluster topology.Site) controlrpc.ShardReports {
	shards := controlrpc.ShardReports{}
	for _, node := range v.configuration.ListNodeIDs(cluster) {
		if v.isAlive(node) {
			shards.Add(v.reports[node].NodeReport)
		}
	}
	return shards
}
