package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/topology"
)

func newControlCommand() *cobra.Command {
	command := newGroupCommand("control", "Recover the control group, and back up and restore its data")
	command.AddCommand(newControlRecoverCommand(), newControlBackupCommand(), newControlRestoreCommand())
	return command
}

func newControlRecoverCommand() *cobra.Command {
	command := &cobra.Command{Use: "recover", Short: "Replace a control group whose voters have lost their disks, from the newest copy on any node", Args: cobra.NoArgs}
	names := command.Flags().StringSlice("confirm-stopped", nil, "state that these `nodes`, which do not answer, are stopped")
	timeout := command.Flags().Duration("timeout", time.Minute, "how long to wait")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		stopped, err := parseNodeIDs(*names)
		if err != nil {
			return fmt.Errorf("--confirm-stopped: %w", err)
		}
		ctx, cancel := context.WithTimeout(command.Context(), *timeout)
		defer cancel()
		configuration, err := client.RecoverControlGroup(ctx, stopped)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The control group runs on %v, and cluster %s owns epoch %d.\nCheck for shards that lost their quorum with: epochstore status\n",
			configuration.Voters, configuration.GetPrimary(), configuration.Epoch)
		return err
	})
}

func newControlBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup FILE", Short: "Write the epochs, members, settings, buckets and users to a file", Args: cobra.ExactArgs(1)}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		configuration, err := client.DownloadCatalog(command.Context())
		if err != nil {
			return err
		}
		var encoded bytes.Buffer
		if err := configuration.WriteBackup(&encoded, file.DeploymentID); err != nil {
			return err
		}
		if err := atomicfile.WritePrivate(arguments[0], encoded.Bytes()); err != nil {
			return err
		}
		command.Printf("Wrote revision %d of the control data to %s. Its access keys need %s.\n", configuration.Revision, arguments[0], pki.SecretsKeyFile)
		return nil
	})
}

func newControlRestoreCommand() *cobra.Command {
	command := &cobra.Command{Use: "restore FILE --node NAME", Short: "Write a backup into the data directory of a stopped node on this host", Args: cobra.ExactArgs(1)}
	loadConfig := addConfigFlag(command)
	name := command.Flags().String("node", "", "`name` of the node")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var options node.Options
		if options.ID, err = topology.ParseNodeID(*name); err != nil {
			return fmt.Errorf("--node: %w", err)
		}
		if options.Config, err = loadConfig(); err != nil {
			return err
		}
		encoded, err := os.ReadFile(arguments[0])
		if err != nil {
			return err
		}
		backup, err := control.ReadBackup(bytes.NewReader(encoded), options.Config.DeploymentID)
		if err != nil {
			return fmt.Errorf("read the backup %s: %w", arguments[0], err)
		}
		if err := node.RestoreControlData(options, backup); err != nil {
			return err
		}
		command.Printf("Node %s has revision %d of the control data. Start it before the other nodes, and then run: epochstore control recover\n", options.ID, backup.Revision)
		return nil
	}
	return command
}
