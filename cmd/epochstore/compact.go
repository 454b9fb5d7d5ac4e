package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
)

func newCompactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "compact",
		Short: "Pack, reclaim and erase now, on both clusters",
		Long: `Move the logs' bodies into packs as far as the pack disks have room, rewrite the packs
that are more than 5% dead, and erase what is left of deleted objects without waiting
for the deadline.

It is safe under load and returns when it is done. It exits with status 0 only if
every shard and every node took part. An interrupted run loses nothing.`,
		Args: cobra.NoArgs,
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		results, err := client.Compact(command.Context())
		if len(results) == 0 {
			return err
		}
		return cmp.Or(err, printReport(command.OutOrStdout(), results, *asJSON, formatCompactions))
	})
}

func formatCompactions(results []operator.ClusterCompaction) string {
	var text strings.Builder
	text.WriteString("CLUSTER\tPACKS\tLIVE\tDEAD\n")
	for _, result := range results {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", result.Cluster, humanize.Comma(result.PackCount),
			humanize.Bytes(uint64(result.LiveBytes)), humanize.Bytes(uint64(result.BodyBytes-result.LiveBytes)))
	}
	return text.String()
}
