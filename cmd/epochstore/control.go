package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
)

func newControlCommand() *cobra.Command {
	command := newGroupCommand("control", "Recover the control group")
	command.AddCommand(newControlRecoverCommand())
	return command
}

func newControlRecoverCommand() *cobra.Command {
	command := &cobra.Command{Use: "recover", Short: "Replace a control group whose voters have lost their disks, from the newest copy on any node", Args: cobra.NoArgs}
	names := command.Flags().StringSlice("confirm-stopped", nil, "state that these `nodes`, which do not answer, are stopped")
	parseOptions := addForkFlags(command)
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		options, err := parseOptions()
		if err != nil {
			return err
		}
		if options.Stopped, err = parseNodeIDs(*names); err != nil {
			return fmt.Errorf("--confirm-stopped: %w", err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		configuration, err := client.RecoverControlGroup(ctx, options)
		if err != nil {
			return addAcceptingCommand(command, err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The control group runs on %v, and cluster %s owns epoch %d.\nCheck for shards that lost their quorum with: epochstore status\n",
			configuration.Voters, configuration.GetPrimary(), configuration.Epoch)
		return err
	})
}
