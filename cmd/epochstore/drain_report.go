package main

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

// listedSupersededKeyCount bounds the keys in the text form of the summary.
const listedSupersededKeyCount = 50

const abandonedEpochNote = "The epoch was abandoned, so this omits the changes that were lost with its disks.\n"

func newDrainReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "drain-report [EPOCH]",
		Short:   "Show which changes of an epoch were applied and which were superseded",
		Long:    "Show which changes of an epoch the other cluster applied, and which lost to later writes.\nEPOCH defaults to the one before the current epoch, or after a forced failover to the last one of the other cluster.",
		Example: "  epochstore drain-report 1 --list --prefix photos/alice/",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print JSON; with --list, one object per line")
	asList := command.Flags().Bool("list", false, "print every key that the drain applied or superseded, one per line")
	prefix := command.Flags().String("prefix", "", "with --list, print only the keys under `BUCKET/PREFIX`")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) (err error) {
		var query admin.DrainQuery
		if len(arguments) == 1 {
			if query.Epoch, err = parseEpoch(arguments[0]); err != nil {
				return err
			}
		}
		query.Bucket, query.Prefix, _ = strings.Cut(*prefix, "/")
		maxKeyCount := listedSupersededKeyCount
		switch {
		case *prefix != "" && (!*asList || query.Bucket == ""):
			return errors.New("--prefix needs --list and the form BUCKET/PREFIX")
		case *asList:
			return printDrainedKeys(command, client, query, *asJSON)
		case *asJSON:
			maxKeyCount = math.MaxInt
		}
		report, err := client.GetDrainReport(command.Context(), query.Epoch, maxKeyCount)
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), report, *asJSON, formatDrainReport)
	})
	return command
}

func parseEpoch(argument string) (object.Epoch, error) {
	epoch, err := strconv.ParseUint(argument, 10, 32)
	if err != nil || epoch == 0 {
		return 0, fmt.Errorf("EPOCH %q is not a positive integer", argument)
	}
	return object.Epoch(epoch), nil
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
	for _, key := range keys {
		fmt.Fprintf(&text, "%s\t%s\n", strings.Join(key.Registers, ","), quoteIfNeeded(key.Bucket+"/"+key.Key))
	}
	if len(report.LostShards) > 0 {
		fmt.Fprintf(&text, "This omits %d shards, which lost their results in a restore or rebuild.\n", len(report.LostShards))
	}
	if report.State == control.EpochAbandoned {
		text.WriteString(abandonedEpochNote)
	}
	if len(report.CoveredEpochs) > 0 {
		text.WriteString(formatCoveredEpochs(report.CoveredEpochs))
	}
	if report.AreKeysIncomplete {
		text.WriteString("This is not every superseded key. --list prints all until their retention period ends.\n")
	}
	if report.Held != nil {
		text.WriteString(formatHeldReport(report))
	}
	return text.String()
}

func formatCoveredEpochs(epochs []object.Epoch) string {
	return fmt.Sprintf("This omits the changes of epochs %v, which a forced failover skipped. Run drain-report for each.\n", epochs)
}
