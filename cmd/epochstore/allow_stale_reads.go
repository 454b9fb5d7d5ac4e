package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

func newAllowStaleReadsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "allow-stale-reads CLUSTER",
		Short: "Let nodes that cannot reach the control group serve reads, even with revoked keys",
		Args:  cobra.ExactArgs(1),
	}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		cluster, err := topology.ParseCluster(arguments[0])
		if err != nil {
			return err
		}
		nodes, err := client.AllowClusterStaleReads(command.Context(), cluster)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Nodes %v serve reads until they restart or reach the control group.\n", nodes)
		return err
	})
}
