package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

func newShardCommand() *cobra.Command {
	command := newGroupCommand("shard", "Resume or restore shards that have no leader")
	command.AddCommand(newShardRestoreCommand(), newShardResumeCommand())
	return command
}

func newShardRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore CLUSTER (--all | SHARD...)",
		Short: "Restore shards that have lost two or three of their replicas",
		Long: "Start each shard again from its most complete replica, and reconcile it with the other cluster.\n" +
			"Shards that have a quorum are left alone and keep serving. If the lost nodes can be started\n" +
			"on their disks, do that instead.",
		Example: "  epochstore shard restore a --all",
		Args:    cobra.MinimumNArgs(1),
	}
	all := command.Flags().Bool("all", false, "restore every shard of the cluster that has lost its quorum")
	writeOff := addWriteOffFlag(command)
	noWait := command.Flags().Bool("no-wait", false, "return without waiting until the shards serve")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		cluster, clusterError := topology.ParseCluster(arguments[0])
		shards, shardsError := parseShards(arguments[1:])
		if err := errors.Join(clusterError, shardsError); err != nil {
			return err
		}
		if *all == (len(shards) > 0) {
			return errors.New("pass either --all or shard numbers")
		}
		restored, err := client.RestoreShards(command.Context(), cluster, shards, writeOff.isEnabled, writeOff.kinds...)
		switch {
		case errors.Is(err, control.ErrUndrained) && !errors.Is(err, operator.ErrIncompleteSource):
			return fmt.Errorf("shards %v: %w; start their nodes on their disks, use shard resume if only one is lost, or give those writes up with --write-off", restored, err)
		case err != nil:
			return err
		case len(restored) == 0:
			_, err = fmt.Fprintln(command.OutOrStdout(), "None of the selected shards has lost its quorum.")
		default:
			_, err = fmt.Fprintf(command.OutOrStdout(), "Restoring shards %v, which needs cluster %s. This continues if the command is interrupted.\n", restored, cluster.GetPeer())
		}
		printBodyWriteOffs(command, client.GetConfiguration(), cluster)
		if err != nil || *noWait || len(client.GetConfiguration().Clusters[cluster].ListRestoringShards()) == 0 {
			return err
		}
		configuration, err := client.WaitUntilRestored(command.Context(), cluster)
		if err == nil {
			_, err = fmt.Fprint(command.OutOrStdout(), formatRestore(configuration, cluster))
		}
		return err
	})
}

func parseShards(arguments []string) (shards []topology.ShardID, err error) {
	for _, argument := range arguments {
		shard, err := strconv.ParseUint(argument, 10, 31)
		if err != nil {
			return nil, fmt.Errorf("%q is not a shard number", argument)
		}
		shards = append(shards, topology.ShardID(shard))
	}
	return shards, nil
}

func formatRestore(configuration *control.Configuration, cluster topology.Site) string {
	var text strings.Builder
	fmt.Fprintf(&text, "The restored shards of cluster %s serve again.\n", cluster)
	for _, record := range configuration.Epochs {
		if len(record.WrittenOffShards) > 0 && topology.GetOwner(record.Epoch) == cluster {
			fmt.Fprintf(&text, "Epoch %d is written off on shards %v.\n", record.Epoch, record.WrittenOffShards)
		}
	}
	return text.String()
}
