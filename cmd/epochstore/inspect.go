package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect BUCKET KEY",
		Short: "Show an object's record and versions on both clusters",
		Args:  cobra.ExactArgs(2),
	}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	versionID := command.Flags().String("version-id", "", "show this version instead of the current one")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		inspection, err := client.InspectVersion(command.Context(), arguments[0], arguments[1], *versionID)
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), inspection, *asJSON, formatInspection)
	})
	return command
}

func formatInspection(inspection *admin.Inspection) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s is in shard %d\n", quoteIfNeeded(inspection.Bucket+"/"+inspection.Key), inspection.Shard)
	for _, cluster := range topology.Clusters {
		record := inspection.Clusters[cluster]
		fmt.Fprintf(&text, "\nCluster %s: %s\n", cluster, record.State)
		if record.Error != "" {
			fmt.Fprintf(&text, "  %s\n", record.Error)
		}
		if record.VersionID != "" {
			fmt.Fprintf(&text, "  version ID %s\n", record.VersionID)
		}
		if record.Versions == nil {
			continue
		}
		content := "tombstone"
		if record.State == admin.RecordPresent {
			content = fmt.Sprintf("%d bytes, ETag %s, modified %s, owner %s", record.Size, record.ETag, formatTime(record.LastModified), record.Owner)
		}
		tags := formatPairs(record.Tags)
		for _, alternative := range record.AlternativeTags {
			tags = strings.TrimSpace(tags + " (or " + cmp.Or(formatPairs(alternative), "none") + ")")
		}
		values := [object.RegisterCount]string{content, formatPairs(record.Headers), tags, strings.Join(record.Grants, " ")}
		for index, name := range object.RegisterNames {
			if slices.Contains(record.Bound, name) {
				values[index] = strings.TrimSpace(values[index] + " (bound to this content)")
			}
			fmt.Fprintf(&text, "  %s\t%s\t%s\n", name, record.Versions[name], values[index])
		}
		if record.RetentionMode != "" {
			fmt.Fprintf(&text, "  retention\t\t%s until %s\n", record.RetentionMode, formatTime(record.RetainUntil))
		}
		if record.LegalHold != "" {
			fmt.Fprintf(&text, "  legal hold\t\t%s\n", record.LegalHold)
		}
	}
	return text.String()
}

func formatPairs(values map[string]string) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, quoteIfNeeded(name)+"="+quoteIfNeeded(values[name]))
	}
	return strings.Join(pairs, " ")
}
