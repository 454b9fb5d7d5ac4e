package main

import (
	"context"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Start a new deployment on its empty nodes",
		Long: "Wait for every node that init created, start a new and empty deployment on them, and return when it\n" +
			"serves. Run it once, at the installation. After a loss of disks, use control recover instead.",
		Args: cobra.NoArgs,
	}
	unusedNames := command.Flags().StringSlice("confirm-unused", nil, "state that these `nodes` of the configuration file have never been members")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, _ []string) error {
		unused, err := parseNodeIDs(*unusedNames)
		if err != nil {
			return fmt.Errorf("--confirm-unused: %w", err)
		}
		var initial []topology.NodeID
		for _, node := range file.GetInitialNodes() {
			initial = append(initial, node.ID)
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout of %v elapsed", *timeout))
		defer cancel()
		wasRunning, err := client.Bootstrap(ctx, initial, unused)
		if err != nil {
			return err
		}
		if _, err := file.GetBootstrapToken(vfs.Default).Consume(); err != nil {
			command.PrintErrf("Warning: %v. Delete it, because it would permit a second first start.\n", err)
		}
		message := "The deployment has started."
		if wasRunning {
			message = "The deployment had started already, and nothing was changed."
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s Cluster %s is the primary.\n", message, client.GetConfiguration().GetPrimary())
		return err
	})
}
