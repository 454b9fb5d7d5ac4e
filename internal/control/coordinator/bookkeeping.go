package coordinator

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// deletionTimeout is how long a bucket keeps Deleting set before its DeleteBucket counts as abandoned.
const deletionTimeout = 30 * time.Second

// planBookkeeping records what the shards' reports prove, and ends states that have timed out.
func planBookkeeping(v *view) control.Command {
	c := v.configuration
	if c.Forwarding && !v.needsForwarding() {
		return control.EndForwarding{Epoch: c.Epoch}
	}
	if !c.HasServed && len(v.getShards(c.GetPrimary())) == c.ShardCount {
		return control.RecordServing{}
	}
	copies, isUrgent := v.planCopyCounts()
	if isUrgent { // Before the drain is recorded, which lets a restore proceed without a write-off.
		return copies
	}
	if command := v.planHoldPositions(); command != nil { // For the same reason.
		return command
	}
	for _, site := range topology.Clusters {
		if through := v.getShards(site).GetShippedThrough(c.ShardCount); len(c.ListDrainable(site, through)) > 0 && v.hasCopiedToForcedPeer(site) {
			if dates, isKnown := v.findDrainDates(site, through); isKnown {
				return control.RecordShipped{Cluster: site, Through: through, DrainDates: dates}
			}
		}
		if command := v.planCompleteCopy(site); command != nil {
			return command
		}
		for _, shard := range c.Clusters[site].ListRestoringShards() {
			if incarnation := c.GetRestoreIncarnation(site, shard); v.getShards(site)[shard].RestoredIncarnation == incarnation {
				return control.FinishRestore{Cluster: site, Shard: shard, Incarnation: incarnation}
			}
		}
	}
	for bucket := range c.IterateDeletingBuckets() {
		if v.now.Sub(v.deletingSince[bucket.DeletionRevision]) >= deletionTimeout {
			return control.AbortBucketDeletion{Bucket: bucket.GetReference(), DeletionRevision: bucket.DeletionRevision}
		}
	}
	for _, site := range topology.Clusters {
		if command := v.planBacklogSummary(site); command != nil {
			return command
		}
	}
	if len(copies.Shards) > 0 {
		return copies
	}
	if v.isEncryptionUnrecorded() {
		return control.RecordEncryption{Revision: c.Revision}
	}
	return planClusterVersion(v)
}

// planCompleteCopy starts a deferred reconciliation of the cluster at site, and ends its rebuild and its reconciliation once neither is incomplete.
func (v *view) planCompleteCopy(site topology.Site) control.Command {
	c, cluster := v.configuration, v.configuration.Clusters[site]
	switch {
	case !cluster.Rebuilding && !cluster.Reconciling:
	case cluster.IsReconciliationDeferred():
		if c.ClusterVersion >= release.VersionSettledKeys {
			return control.BeginReconciliation{Cluster: site}
		}
	case cluster.Rebuilding && (!v.isCopied(site) || !v.rebuildTargets.areShipped(c, site)):
	case cluster.Reconciling && !v.isReconciled(site):
	default:
		return control.FinishRebuild{Cluster: site, Incarnation: cluster.Incarnation}
	}
	return nil
}

// findDrainDates returns the dates of the undrained epochs of cluster up to through.
// If a restore has ended one of them, only the peer's replicas of the restored shards have its dates.
func (v *view) findDrainDates(cluster topology.Site, through object.Epoch) (dates control.DrainDates, isKnown bool) {
	c, peerReports := v.configuration, controlrpc.ShardReports{}
	isEndedByRestore := func(index int) bool { return c.Epochs[index+1].Reason == control.ReasonRestore }
	if c.ClusterVersion >= release.VersionKeyUnits && slices.ContainsFunc(c.ListDrainable(cluster, through), isEndedByRestore) {
		allPeerReports := v.getShards(cluster.GetPeer())
		for shard := range c.Clusters[cluster].Restores {
			if peerReports[shard], isKnown = allPeerReports[shard]; !isKnown {
				return dates, false
			}
		}
	}
	reports := v.getShards(cluster)
	return c.ComputeDrainDates(cluster, through, func(epoch object.Epoch) int64 {
		return max(reports.GetLatestDate(epoch), peerReports.GetLatestDate(epoch))
	}), true
}

// needsForwarding reports whether the forwarding period is still running, or the old primary is still receiving slow uploads.
func (v *view) needsForwarding() bool {
	elapsed, oldPrimary := v.now.Sub(v.phaseSince), v.configuration.GetPrimary().GetPeer()
	isHeld := slices.ContainsFunc(v.configuration.ListNodeIDs(oldPrimary), func(node topology.NodeID) bool {
		return v.isAlive(node) && v.reports[node].HoldsForwarding
	})
	return elapsed < controlrpc.ForwardingPeriod || (isHeld && elapsed < controlrpc.MaxForwardingPeriod)
}

// hasCopiedToForcedPeer reports whether the shipped versions of cluster cover the complete copy that a forced failover of its peer
// requested. That includes the deletes whose tombstones cluster has collected, which only the peer's reconciliation applies.
func (v *view) hasCopiedToForcedPeer(cluster topology.Site) bool {
	c := v.configuration
	if c.Clusters[cluster.GetPeer()].ForcedIncarnation != 0 && !v.isReconciled(cluster.GetPeer()) {
		return false
	}
	return v.getShards(cluster).HoldsForAll(c.ShardCount, func(report controlrpc.ShardReport) bool {
		return report.CopiedIncarnation >= uint64(c.Clusters[cluster.GetPeer()].ForcedIncarnation)
	})
}

// isReconciled reports whether every shard of cluster has the peer's records and collected deletes for its ForcedIncarnation.
func (v *view) isReconciled(cluster topology.Site) bool {
	c := v.configuration
	return v.getShards(cluster).HoldsForAll(c.ShardCount, func(report controlrpc.ShardReport) bool {
		return report.ReconciledIncarnation >= c.Clusters[cluster].ForcedIncarnation
	})
}

// isCopied reports whether the current incarnation of cluster serves a complete copy of every shard.
func (v *view) isCopied(cluster topology.Site) bool {
	c := v.configuration
	copies := v.getShards(cluster)
	return len(copies) == c.ShardCount && v.getShards(cluster.GetPeer()).HoldsForAll(c.ShardCount, func(report controlrpc.ShardReport) bool {
		// A copy lacks the collected tombstones. Its first stable version follows the end of the copy, and covers them.
		lacksStable := c.ClusterVersion >= release.VersionKeyUnits && report.Stable.Epoch > 0 && copies[report.Shard].Stable.Epoch == 0
		return !lacksStable && report.CopiedIncarnation == uint64(c.Clusters[cluster].GetShardIncarnation(report.Shard))
	})
}
