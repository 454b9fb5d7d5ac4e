package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// listedSupersededKeyCount bounds the keys in the text form; --json prints all that are kept.
const listedSupersededKeyCount = 50

func newDrainReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain-report [EPOCH]",
		Short: "Show which changes of an epoch were applied and which were superseded",
		Long:  "Show which changes of an epoch the other cluster applied, and which lost to later writes.\nEPOCH defaults to the one before the current epoch.",
		Args:  cobra.MaximumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print JSON, with every superseded key that is kept")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) (err error) {
		var epoch uint64
		if len(arguments) == 1 {
			if epoch, err = strconv.ParseUint(arguments[0], 10, 32); err != nil || epoch == 0 {
				return fmt.Errorf("EPOCH %q is not a positive integer", arguments[0])
			}
		}
		report, err := client.GetDrainReport(command.Context(), object.Epoch(epoch))
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), report, *asJSON, formatDrainReport)
	})
	return command
}

func formatDrainReport(report *admin.DrainReport) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Epoch %d, %s -> %s: %s\n", report.Epoch, report.Owner, report.Owner.GetPeer(), formatEpochState(report.EpochRecord))
	fmt.Fprintf(&text, "%s objects settled (%s), %s of them with a superseded part; %s in the backlog.\n\nPART\tAPPLIED\tSUPERSEDED\n",
		humanize.Comma(report.SettledObjects), humanize.Bytes(uint64(report.SettledBytes)),
		humanize.Comma(report.SupersededObjects), humanize.Comma(report.BacklogObjects))
	for _, name := range object.RegisterNames {
		fmt.Fprintf(&text, "%s\t%s\t%s\n", name, humanize.Comma(report.Applied[name]), humanize.Comma(report.Superseded[name]))
	}
	keys := report.SupersededKeys
	if len(keys) > 0 {
		text.WriteString("\nSUPERSEDED PARTS\tOBJECT\n")
	}
	for _, key := range keys[:min(len(keys), listedSupersededKeyCount)] {
		fmt.Fprintf(&text, "%s\t%s\n", strings.Join(key.Registers, ","), quoteIfNeeded(key.Bucket+"/"+key.Key))
	}
	if len(keys) > listedSupersededKeyCount {
		fmt.Fprintf(&text, "and %s more; --json lists them.\n", humanize.Comma(int64(len(keys)-listedSupersededKeyCount)))
	}
	if report.AreKeysIncomplete {
		fmt.Fprintf(&text, "The list is incomplete: each shard keeps its first %d keys.\n", shard.MaxSupersededKeys)
	}
	return text.String()
}
