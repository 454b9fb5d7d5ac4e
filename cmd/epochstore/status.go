package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	watchInterval = time.Second
	// resampleInterval precedes a second sample, which gives rates and outlasts a change of leader.
	resampleInterval = 500 * time.Millisecond
	listedEpochCount = 5
	clearScreen      = "\x1b[H\x1b[2J"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the epoch, roles, backlogs and node health",
		Args:  cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print JSON; with --watch, one line per sample")
	isWatching := command.Flags().BoolP("watch", "w", false, "refresh every second until interrupted")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if *isWatching {
			return watchStatus(command, client, *asJSON)
		}
		status, err := client.GetStatus(command.Context())
		if err == nil && (isElectingLeaders(status) || !*asJSON && !status.IsSettled()) {
			time.Sleep(resampleInterval)
			status, err = client.GetStatus(command.Context())
		}
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), status, *asJSON, formatStatus)
	})
	return command
}

// isElectingLeaders reports whether a shard lacks a leader although all nodes of its cluster answer.
func isElectingLeaders(status *admin.Status) bool {
	return slices.ContainsFunc(topology.Clusters[:], func(site topology.Site) bool {
		cluster := status.Clusters[site]
		return len(cluster.UnknownShards) > 0 && cluster.ReachableNodes == cluster.NodeCount
	})
}

// watchStatus prints samples until the command is interrupted. It outlasts an outage of every node.
func watchStatus(command *cobra.Command, client *admin.Client, asJSON bool) error {
	ctx, output := command.Context(), command.OutOrStdout()
	separator := "\n"
	if isTerminal(output) {
		separator = clearScreen
	}
	ticker := time.NewTicker(watchInterval)
	defer ticker.Stop()
	for {
		status, err := client.GetStatus(ctx)
		header := separator + time.Now().Format(time.TimeOnly) + "  "
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil:
			_, err = fmt.Fprintf(command.ErrOrStderr(), "%s%v\n", header, err)
		case asJSON:
			err = json.NewEncoder(output).Encode(status)
		default:
			err = printReport(output, status, false, func(status *admin.Status) string { return header + formatStatus(status) })
		}
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func isTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	information, err := file.Stat()
	return err == nil && information.Mode()&os.ModeCharDevice != 0
}

func formatStatus(status *admin.Status) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Epoch %d, primary %s", status.Epoch, status.Primary)
	if pending := status.Pending; pending != nil {
		fmt.Fprintf(&text, "; epoch %d is pending (%s)", pending.Epoch, pending.Reason)
	}
	if len(status.UndrainedEpochs) > 0 {
		fmt.Fprintf(&text, "; undrained epochs: %s", strings.Trim(fmt.Sprint(status.UndrainedEpochs), "[]"))
	}

	text.WriteString("\n" + formatReleases(status))

	text.WriteString("\n\nCLUSTER\tROLE\tNODES UP\tSHARDS UP\tDEGRADED SHARDS\n")
	for _, site := range topology.Clusters {
		cluster := status.Clusters[site]
		role := cmp.Or(string(cluster.Role), "unreachable")
		if cluster.Rebuilding {
			role += " (rebuilding)"
		}
		fmt.Fprintf(&text, "%s\t%s\t%d/%d\t%d/%d\t%d\n", site, role, cluster.ReachableNodes, cluster.NodeCount,
			status.ShardCount-len(cluster.UnknownShards), status.ShardCount, cluster.DegradedShards)
	}

	text.WriteString("\nBACKLOG\tEPOCH\tOBJECTS\tBYTES\tAGE\tOBJECTS/S\tBYTES/S\tTIME LEFT\n")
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
			text.WriteString(formatBacklog(direction, epoch, entry.Backlog))
		}
	}

	text.WriteString("\nEPOCH\tOWNER\tREASON\tACTIVATED\tSTATE\n")
	for _, record := range status.Epochs[max(0, len(status.Epochs)-listedEpochCount):] {
		fmt.Fprintf(&text, "%d\t%s\t%s\t%s\t%s\n", record.Epoch, topology.GetOwner(record.Epoch), record.Reason, formatTime(record.ActivatedAt), formatEpochState(record))
	}
	return text.String() + formatNodeProblems(status.Nodes) + formatOutages(status)
}

func formatBacklog(direction, epoch string, backlog admin.Backlog) string {
	if backlog.BacklogObjects == nil {
		return direction + "\t" + epoch + "\tunknown\tunknown\t-\t-\t-\t-\n"
	}
	formatBytes := func(size float64) string { return humanize.Bytes(uint64(size)) }
	formatCount := func(count float64) string { return humanize.Comma(int64(count)) }
	formatSeconds := func(seconds float64) string {
		return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
	}
	return strings.Join([]string{
		direction, epoch, humanize.Comma(*backlog.BacklogObjects), formatBytes(float64(*backlog.BacklogBytes)),
		formatOptional(backlog.BacklogAgeSeconds, formatSeconds), formatOptional(backlog.ObjectsPerSecond, formatCount),
		formatOptional(backlog.BytesPerSecond, formatBytes), formatOptional(backlog.SecondsLeft, formatSeconds),
	}, "\t") + "\n"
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

func formatNodeProblems(nodes []admin.NodeStatus) string {
	var text strings.Builder
	for _, problem := range []struct {
		label   string
		applies func(admin.NodeStatus) bool
	}{
		{"Unreachable", func(node admin.NodeStatus) bool { return !node.IsReachable }},
		{"Without a lease", func(node admin.NodeStatus) bool { return node.Role == control.RoleFenced }},
		{"Recovering", func(node admin.NodeStatus) bool { return node.RecoveringReplicas > 0 }},
		{"Disk full", func(node admin.NodeStatus) bool { return node.IsDiskFull }},
		{"Leaving", func(node admin.NodeStatus) bool { return node.IsLeaving }},
	} {
		var names []string
		for _, node := range nodes {
			if problem.applies(node) {
				names = append(names, node.ID.String())
			}
		}
		if len(names) > 0 {
			fmt.Fprintf(&text, "%s: %s\n", problem.label, strings.Join(names, " "))
		}
	}
	return "\n" + cmp.Or(text.String(), fmt.Sprintf("All %d nodes are healthy.\n", len(nodes)))
}
