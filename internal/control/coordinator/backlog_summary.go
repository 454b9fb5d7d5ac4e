package coordinator

import (
	"maps"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// planBacklogSummary records which keys the undrained epochs of cluster have yet to ship. As for
// control.RecordShipped, every shard must report. It returns nil if one does not, or if nothing has changed.
func (v *view) planBacklogSummary(cluster topology.Site) control.Command {
	c := v.configuration
	summary := object.BacklogSummary{Through: c.Epoch - 1}
	if c.ClusterVersion < release.VersionKeyUnits || len(c.ListDrainable(cluster, summary.Through)) == 0 {
		return nil
	}
	reports, peer := v.getShards(cluster), c.Clusters[cluster.GetPeer()]
	for shard := range topology.ShardID(c.ShardCount) {
		report, found := reports[shard]
		coveredIncarnation := report.CopiedIncarnation
		if report.BacklogSummary != nil { // During a copy, Shipped is zero and the summary has the remaining keys.
			coveredIncarnation = max(coveredIncarnation, report.BacklogSummary.PeerIncarnation)
		}
		switch {
		case !found || coveredIncarnation < uint64(peer.GetShardIncarnation(shard)): // The peer may lack any record.
			return nil
		case report.Shipped.GetLastEndedEpoch() >= summary.Through:
		case report.BacklogSummary == nil || report.BacklogSummary.Through < summary.Through:
			return nil
		default:
			summary.Keys.AddSummary(report.BacklogSummary.Keys)
		}
	}
	stored := c.BacklogSummaries[cluster]
	if summary.Keys.IsOversized() || (stored.Through == summary.Through && maps.EqualFunc(stored.Keys.Buckets, summary.Keys.Buckets, slices.Equal)) {
		return nil
	}
	return control.RecordBacklogSummary{Cluster: cluster, Summary: summary}
}
