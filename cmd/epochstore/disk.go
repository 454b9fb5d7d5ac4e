package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

func newDiskCommand() *cobra.Command {
	command := newGroupCommand("disk", "List, add, retire and scrub pack disks")
	command.AddCommand(newDiskListCommand(), newDiskAddCommand(), newDiskRetireCommand(), newDiskScrubCommand())
	return command
}

func newDiskListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the pack disks with their state, free space and last scrub", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		disks := []disk.Status{}
		for _, node := range status.Nodes {
			disks = append(disks, node.Disks...)
		}
		return printReport(command.OutOrStdout(), disks, *asJSON, formatDisks)
	})
	return command
}

func formatDisks(disks []disk.Status) string {
	var text, problems strings.Builder
	text.WriteString("DISK\tDIRECTORY\tSTATE\tSIZE\tAVAILABLE\tDAMAGED\tSCRUB\tLAST SCRUB\n")
	for _, d := range disks {
		details := "-\t-\t-\t-\t-"
		if d.TotalBytes > 0 {
			details = fmt.Sprintf("%s\t%s\t%d\t%.0f%%\t%s",
				humanize.Bytes(d.TotalBytes), humanize.Bytes(d.AvailableBytes), d.DamagedFragments, 100*d.Scrub.Progress, formatTime(d.Scrub.CompletedAt))
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", cmp.Or(d.ID.String(), "-"), quoteIfNeeded(d.Directory), d.State, details)
		if d.Error != "" {
			fmt.Fprintf(&problems, "\n%s: %s\n", quoteIfNeeded(d.Directory), quoteIfNeeded(d.Error))
		}
	}
	return text.String() + problems.String()
}

func newDiskAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NODE DIRECTORY",
		Short: "Put the disk that a running node has mounted at DIRECTORY into service, or replace the one that was there",
		Args:  cobra.ExactArgs(2),
	}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		node, err := topology.ParseNodeID(arguments[0])
		if err != nil {
			return err
		}
		added, err := client.AddDisk(command.Context(), node, arguments[1])
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "Disk %s is in service in %s.\n", added.ID, quoteIfNeeded(added.Directory))
		}
		return err
	})
}

func newDiskRetireCommand() *cobra.Command {
	command := &cobra.Command{Use: "retire DISK", Short: "Move the fragments of a disk to other disks, and stop using it", Args: cobra.ExactArgs(1)}
	noWait := command.Flags().Bool("no-wait", false, "return without waiting for the fragments to move")
	writeOff := addEvacuationWriteOffFlag(command)
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		id, err := topology.ParseDiskID(arguments[0])
		if err != nil {
			return err
		}
		if err := client.RetireDisk(command.Context(), id); err != nil || *noWait {
			return err
		}
		command.PrintErrln("Moving fragments. This continues if the command is interrupted; see: epochstore status")
		writtenOffCount, err := client.WaitUntilDiskRetired(command.Context(), id, *writeOff)
		if err := reportEvacuation(command, writtenOffCount, err); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Disk %s is retired and can be removed.\n", id)
		return err
	})
}

// addEvacuationWriteOffFlag needs the flag no-wait, which it excludes: only a waiting command writes off.
func addEvacuationWriteOffFlag(command *cobra.Command) *bool {
	writeOff := command.Flags().Bool("write-off", false, "give up, for good, the fragments that can be neither moved nor rebuilt")
	command.MarkFlagsMutuallyExclusive("write-off", "no-wait")
	return writeOff
}

func reportEvacuation(command *cobra.Command, writtenOffCount int, err error) error {
	if writtenOffCount > 0 {
		command.PrintErrf("Gave up %d fragments. For the objects that are unreadable, see: epochstore verify --bodies\n", writtenOffCount)
	}
	if errors.Is(err, operator.ErrEvacuationBlocked) {
		return fmt.Errorf(`%w; it continues once the disks that "epochstore disk list" shows as out of service are back, `+
			"or the other cluster has supplied the bodies; to give the fragments up, repeat the command with --write-off", err)
	}
	return err
}

func newDiskScrubCommand() *cobra.Command {
	command := &cobra.Command{Use: "scrub [DISK...]", Short: "Verify every fragment of some or all disks now; damaged and absent ones are rebuilt"}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, names []string) (err error) {
		ids := make([]topology.DiskID, len(names))
		for index, name := range names {
			if ids[index], err = topology.ParseDiskID(name); err != nil {
				return err
			}
		}
		result, err := client.ScrubDisks(command.Context(), ids)
		_, printErr := fmt.Fprintf(command.OutOrStdout(), "Fragments verified: %d; damaged: %d\n", result.VerifiedFragments, result.DamagedFragments)
		return cmp.Or(err, printErr)
	})
}
