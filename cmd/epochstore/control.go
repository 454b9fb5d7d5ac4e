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
	unusedNames := command.Flags().StringSlice("confirm-unused", nil, "state that these `nodes` of the configuration file have never been members")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		stopped, err := parseNodeIDs(*names)
		if err != nil {
			return fmt.Errorf("--confirm-stopped: %w", err)
		}
		unused, err := parseNodeIDs(*unusedNames)
		if err != nil {
			return fmt.Errorf("--confirm-unused: %w", err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		configuration, err := client.RecoverControlGroup(ctx, stopped, unused...)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The control group runs on %v, and cluster %s owns epoch %d.\nCheck for shards that lost their quorum with: epochstore status\n",
			configuration.Voters, configuration.GetPrimary(), configuration.Epoch)
		return err
	})
}
