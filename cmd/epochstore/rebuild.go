package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

func newRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild CLUSTER NAME...",
		Short: "Replace a destroyed standby with new nodes, and copy everything from the primary",
		Long: "Retire every node of a destroyed standby, and copy every record from the primary to the named\n" +
			"nodes. Create them with \"node create\" and start them first. The primary keeps taking writes.\n" +
			"It first reads every body of the primary, and changes nothing if it would lose what is not written off.",
		Args: cobra.MinimumNArgs(2),
	}
	writeOff := addWriteOffFlag(command)
	noWait := command.Flags().Bool("no-wait", false, "return without waiting for the copy")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		cluster, clusterError := topology.ParseCluster(arguments[0])
		nodes, nodesError := findMembers(file, arguments[1:])
		if err := errors.Join(clusterError, nodesError); err != nil {
			return err
		}
		err := client.Rebuild(command.Context(), cluster, nodes, writeOff.isEnabled, writeOff.kinds...)
		if errors.Is(err, control.ErrUndrained) && !errors.Is(err, operator.ErrIncompleteSource) {
			return fmt.Errorf("%w; start it on its disks to drain them, or give them up with --write-off", err)
		}
		if err != nil {
			return err
		}
		if printBodyWriteOffs(command, client.GetConfiguration(), cluster); *noWait {
			return nil
		}
		command.PrintErrln("Copying, and moving the control votes. This continues if the command is interrupted; see: epochstore status --watch")
		configuration, err := client.WaitUntilRebuilt(command.Context(), cluster)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Cluster %s has a complete copy. Abandoned epochs: %v.\n", cluster, configuration.ListEpochs(control.EpochAbandoned))
		return err
	})
}

func printBodyWriteOffs(command *cobra.Command, configuration *control.Configuration, cluster topology.Site) {
	if shards := configuration.Clusters[cluster].BodyWriteOffs; len(shards) > 0 {
		command.PrintErrf("Shards %v are copied without the bodies that cluster %s cannot read. Afterwards, \"epochstore verify --bodies\" names those objects.\n", shards, cluster.GetPeer())
	}
}
