package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

// formatOutages says what the control group knows about shards that do not serve, and what waits for an operator.
func formatOutages(status *admin.Status) string {
	var text strings.Builder
	for _, site := range topology.Clusters {
		cluster := status.Clusters[site]
		if cluster.LastReportedBacklog != nil {
			text.WriteString(formatUnshipped(site, cluster))
		}
		if cluster.IsFailoverBlocked {
			fmt.Fprintf(&text, "Automatic failover is blocked: that age exceeds max-failover-lag. To promote %s anyway: epochstore failover --to %[1]s\n", site.GetPeer())
		}
		if len(cluster.RestoringShards) > 0 {
			fmt.Fprintf(&text, "Shards %v of %s are being restored from %s.\n", cluster.RestoringShards, site, site.GetPeer())
		} else if len(cluster.UnavailableShards) > 0 && cluster.ReachableNodes > 0 {
			fmt.Fprintf(&text, "Shards %v of %s are unavailable. Start their nodes or, if the disks are lost: epochstore shard restore %[2]s --all\n", cluster.UnavailableShards, site)
		}
		if len(cluster.NodesWithoutSpace) > 0 {
			fmt.Fprintf(&text, "Nodes %v have no space for another replica, so repair and removal move none to them.\n", cluster.NodesWithoutSpace)
		}
	}
	return text.String()
}

// formatUnshipped describes the backlog of a cluster in one line.
func formatUnshipped(site topology.Site, cluster *admin.ClusterStatus) string {
	format := func(objects, bytes int64, ageSeconds float64) string {
		if objects == 0 {
			return "nothing"
		}
		age := time.Duration(ageSeconds * float64(time.Second)).Round(100 * time.Millisecond)
		return fmt.Sprintf("%s objects, %s, the oldest change %v old", humanize.Comma(objects), humanize.Bytes(uint64(bytes)), age)
	}
	switch reported := cluster.LastReportedBacklog; {
	case cluster.BacklogObjects != nil:
		return fmt.Sprintf("Unshipped on %s: %s.\n", site, format(*cluster.BacklogObjects, *cluster.BacklogBytes, *cluster.BacklogAgeSeconds))
	case reported == nil:
		return fmt.Sprintf("Unshipped on %s: unknown.\n", site)
	case reported.ReportedAt.IsZero():
		return fmt.Sprintf("Unshipped on %s, as last reported: %s.\n", site, format(reported.Objects, reported.Bytes, reported.AgeSeconds))
	default:
		return fmt.Sprintf("Unshipped on %s, as last reported at %s: %s.\n", site, formatTime(reported.ReportedAt), format(reported.Objects, reported.Bytes, reported.AgeSeconds))
	}
}
