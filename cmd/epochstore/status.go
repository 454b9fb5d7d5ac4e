package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	watchInterval = time.Second
	// resampleInterval precedes a second sample, which outlasts a change of leader.
	resampleInterval = 500 * time.Millisecond
	clearScreen      = "\x1b[H\x1b[2J"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the epoch, roles, backlogs and problems",
		Args:  cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print JSON; with --watch, one line per sample")
	isWatching := command.Flags().BoolP("watch", "w", false, "refresh every second until interrupted")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if *isWatching {
			return watchStatus(command, client, *asJSON)
		}
		status, err := client.GetStatus(command.Context())
		if err == nil && isElectingLeaders(status) {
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
		header := separator + formatTime(time.Now()) + "  "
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
