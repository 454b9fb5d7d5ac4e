package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage [CLUSTER]",
		Short: "Show the objects and bytes of each bucket, by default on the primary",
		Args:  cobra.MaximumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) (err error) {
		var cluster topology.Site
		if len(arguments) > 0 {
			if cluster, err = topology.ParseCluster(arguments[0]); err != nil {
				return err
			}
		}
		report, err := client.GetBucketUsage(command.Context(), cluster)
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), report, *asJSON, formatBucketUsage)
	})
	return command
}

func formatBucketUsage(report *admin.UsageReport) string {
	var text strings.Builder
	text.WriteString("BUCKET\tOBJECTS\tBYTES\tCONSISTENCY\n")
	for _, name := range slices.Sorted(maps.Keys(report.Buckets)) {
		usage, consistency := report.Buckets[name], control.ConsistencyAvailable
		if _, isStrict := slices.BinarySearch(report.StrictBuckets, name); isStrict {
			consistency = control.ConsistencyStrict
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", name, humanize.Comma(usage.Objects), humanize.Bytes(uint64(usage.Bytes)), consistency)
	}
	return text.String()
}
