package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

func newShardResumeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume --without NODE",
		Short: "Start the shards that wait for a node which will not return",
		Long: "Let each shard that waits for NODE continue on its other two replicas, which together have every write.\n" +
			"Run it only if the other nodes of that cluster are on the disks with which they stopped, not on backups or snapshots.",
		Example: "  epochstore shard resume --without a2",
		Args:    cobra.NoArgs,
	}
	name := command.Flags().String("without", "", "the `NODE` that is lost")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		if *name == "" {
			return errors.New("pass --without with the name of the lost node")
		}
		lost, err := topology.ParseNodeID(*name)
		if err != nil {
			return err
		}
		resumed, err := client.ResumeShards(command.Context(), lost)
		switch {
		case err != nil:
			return err
		case len(resumed) == 0:
			_, err = fmt.Fprintf(command.OutOrStdout(), "No shard waits for %s.\n", lost)
		default:
			_, err = fmt.Fprintf(command.OutOrStdout(), "Shards %v of cluster %s serve without %s. Replace or remove that node.\n", resumed, lost.GetSite(), lost)
		}
		return err
	})
}
