package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

const listedEpochCount = 5

func formatStatus(status *admin.Status) string {
	return strings.Join([]string{formatOverview(status), formatClusters(status), formatBacklogs(status), formatEpochs(status) + formatNotifications(status) + formatOpenImports(status), formatDiagnosis(status.Diagnosis)}, "\n")
}

// formatNotifications returns a table after an empty line, or nothing.
func formatNotifications(status *admin.Status) string {
	if len(status.Notifications) == 0 {
		return ""
	}
	var text strings.Builder
	text.WriteString("\nNOTIFICATIONS OF\tTARGET\tEVENTS BEHIND\tTIME BEHIND\tFAILED ATTEMPTS\n")
	var qualifier string
	if status.IsNotificationLagPartial {
		qualifier = "at least "
	}
	for _, delivery := range status.Notifications {
		fmt.Fprintf(&text, "%s\t%s\t%s%d\t%s%s\t%d\n", delivery.Bucket, delivery.Target, qualifier, delivery.LagEvents, qualifier, admin.FormatSeconds(delivery.LagSeconds), delivery.FailureCount)
	}
	return text.String()
}

// formatOpenImports returns a table after an empty line, or nothing.
func formatOpenImports(status *admin.Status) string {
	if len(status.Imports) == 0 {
		return ""
	}
	return "\n" + formatImports(status.Imports)
}

func formatOverview(status *admin.Status) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Epoch %d, primary %s", status.Epoch, status.Primary)
	if status.IsViewOutdated {
		text.WriteString(" (out of date)")
	}
	if pending := status.Pending; pending != nil {
		fmt.Fprintf(&text, "; epoch %d is pending (%s)", pending.Epoch, pending.Reason)
	}
	if len(status.UndrainedEpochs) > 0 {
		fmt.Fprintf(&text, "; undrained epochs: %s", strings.Trim(fmt.Sprint(status.UndrainedEpochs), "[]"))
	}
	fmt.Fprintf(&text, "\nCluster version %d, release %s\n", status.ClusterVersion, strings.Join(slices.Sorted(maps.Keys(status.GroupNodesByRelease())), " and "))
	return text.String() + formatEncryption(status)
}

func formatClusters(status *admin.Status) string {
	var text strings.Builder
	text.WriteString("CLUSTER\tSTATE\tNODES UP\tSHARDS UP\tDEGRADED SHARDS\tDEGRADED PACKS\tDISKS UP\tSCRUB\n")
	for _, site := range topology.Clusters {
		cluster := status.Clusters[site]
		state, degradedPacks := string(cluster.State), "unknown"
		if cluster.Rebuilding {
			state += " (rebuilding)"
		}
		if cluster.ReachableNodes == 0 {
			fmt.Fprintf(&text, "%s\t%s\t0/%d\t-\t-\t-\t-\t-\n", site, state, cluster.NodeCount)
			continue
		}
		if packs := cluster.Packs; packs != nil {
			degradedPacks = fmt.Sprintf("%d/%d", packs.DegradedPacks, packs.PackCount)
		}
		fmt.Fprintf(&text, "%s\t%s\t%d/%d\t%d/%d\t%d\t%s\t%s\n", site, state, cluster.ReachableNodes, cluster.NodeCount,
			status.ShardCount-len(cluster.UnknownShards), status.ShardCount, cluster.DegradedShards, degradedPacks, formatDiskColumns(cluster.Disks))
	}
	return text.String()
}

func formatDiskColumns(disks admin.DiskTotals) string {
	return fmt.Sprintf("%d/%d\t%s", disks.WorkingDisks, disks.DiskCount, formatOptional(disks.ScrubProgress, formatProgress))
}

func formatProgress(ratio float64) string { return fmt.Sprintf("%d%%", int(100*ratio)) }

func formatBacklogs(status *admin.Status) string {
	var text strings.Builder
	text.WriteString("BACKLOG\tEPOCH\tSTATE\tOBJECTS\tBYTES LEFT\tAGE\tOBJECTS/S\tBYTES/S\tDONE\tTIME LEFT\n")
	for _, site := range topology.Clusters {
		cluster, direction := status.Clusters[site], fmt.Sprintf("%s -> %s", site, site.GetPeer())
		if len(cluster.BacklogByEpoch) != 1 {
			text.WriteString(formatBacklog(direction, "all", cluster.Backlog))
		}
		for _, entry := range cluster.BacklogByEpoch {
			epoch := fmt.Sprint(entry.Epoch)
			if entry.Epoch == 0 {
				epoch = "copy"
			}
			if len(cluster.BacklogByEpoch) == 1 {
				entry.Backlog = cluster.Backlog
			}
			text.WriteString(formatBacklog(direction, epoch, entry.Backlog))
		}
	}
	return text.String()
}

func formatBacklog(direction, epoch string, backlog admin.Backlog) string {
	if backlog.BacklogObjects == nil {
		return direction + "\t" + epoch + "\tunknown\t-\t-\t-\t-\t-\t-\t-\n"
	}
	formatBytes := func(size float64) string { return humanize.Bytes(uint64(size)) }
	formatCount := func(count float64) string { return humanize.Comma(int64(count)) }
	return strings.Join([]string{
		direction, epoch, string(backlog.Shipping), humanize.Comma(*backlog.BacklogObjects), formatBytes(float64(*backlog.RemainingBytes)),
		formatOptional(backlog.BacklogAgeSeconds, admin.FormatSeconds), formatOptional(backlog.ObjectsPerSecond, formatCount),
		formatOptional(backlog.BytesPerSecond, formatBytes), formatOptional(backlog.Progress, formatProgress), formatOptional(backlog.SecondsLeft, admin.FormatSeconds),
	}, "\t") + "\n"
}

func formatEpochs(status *admin.Status) string {
	var text strings.Builder
	text.WriteString("EPOCH\tOWNER\tREASON\tACTIVATED\tSTATE\n")
	for _, record := range status.Epochs[max(0, len(status.Epochs)-listedEpochCount):] {
		owner, state := topology.GetOwner(record.Epoch), formatEpochState(record)
		if status.IsViewOutdated && record.State == control.EpochActive {
			state = "unknown"
		}
		if count := status.Clusters[owner].SupersededByEpoch[record.Epoch]; count > 0 {
			state += fmt.Sprintf("; %s superseded (epochstore drain-report %d)", humanize.Comma(count), record.Epoch)
		}
		fmt.Fprintf(&text, "%d\t%s\t%s\t%s\t%s\n", record.Epoch, owner, record.Reason, formatTime(record.ActivatedAt), state)
	}
	return text.String()
}

func formatDiagnosis(diagnosis admin.Diagnosis) string {
	if len(diagnosis.Problems) == 0 {
		return diagnosis.Headline + "\n"
	}
	var text strings.Builder
	for _, found := range diagnosis.Problems {
		fmt.Fprintf(&text, "%s\t%s.\n\t%s\n\t%s\n", strings.ToUpper(string(found.Severity)), found.Title, found.Detail, found.Action)
	}
	return text.String()
}

func formatOptional(value *float64, format func(float64) string) string {
	if value == nil {
		return "-"
	}
	return format(*value)
}

func formatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.UTC().Format(time.RFC3339)
}

func formatEpochState(record control.EpochRecord) string {
	if record.State == control.EpochDrained && !record.DrainedAt.IsZero() {
		return "drained at " + formatTime(record.DrainedAt)
	}
	return string(record.State)
}
