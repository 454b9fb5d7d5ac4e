package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

func newDrainCommand() *cobra.Command {
	command := newGroupCommand("drain", "Repair what clients did on a stale view after a failover")
	command.AddCommand(newDrainUndoCommand())
	return command
}

func newDrainUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undo EPOCH --prefix BUCKET/PREFIX",
		Short: "Restore the objects that were deleted around the failover that ended an epoch",
		Long: "Restore, as private objects, the keys that had content before the failover that ended EPOCH and have none now,\n" +
			"if their delete drained or was made up to 24 hours after the drain. That includes deliberate deletes, so try --dry-run first.\n" +
			"It replaces no object, and can be repeated. Every epoch must be drained, and both clusters reachable.",
		Example: "  epochstore drain undo 1 --prefix backups/restic/ --dry-run",
		Args:    cobra.ExactArgs(1),
	}
	var request admin.UndoRequest
	prefix := command.Flags().String("prefix", "", "restore only the keys under `BUCKET/PREFIX` (required)")
	addAcceptTagsFlag(command, &request.AcceptsTags)
	command.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "make every check and print the keys, but restore none")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) (err error) {
		if request.Epoch, err = parseEpoch(arguments[0]); err != nil {
			return err
		}
		if request.Bucket, request.Prefix, _ = strings.Cut(*prefix, "/"); request.Bucket == "" {
			return errors.New("--prefix is required, in the form BUCKET/PREFIX")
		}
		return runUndo(command, client, request)
	})
	return command
}

// runUndo prints one line for each key on standard output, and failures and the summary on standard error.
func runUndo(command *cobra.Command, client *admin.Client, request admin.UndoRequest) error {
	summary, err := client.UndoRemovals(command.Context(), request, func(key admin.UndoneKey) (err error) {
		name := quoteIfNeeded(request.Bucket + "/" + key.Key)
		if key.Error != nil {
			_, err = fmt.Fprintf(command.ErrOrStderr(), "failed to restore %s: %v\n", name, key.Error)
		} else {
			_, err = fmt.Fprintln(command.OutOrStdout(), name)
		}
		return err
	})
	if err != nil {
		return err
	}
	verb := "Restored"
	if request.IsDryRun {
		verb = "Would restore"
	}
	command.PrintErrf("%s %s objects as private. Skipped %s that have content, or no delete to undo.\n", verb, humanize.Comma(summary.RestoredCount), humanize.Comma(summary.SkippedCount))
	if summary.EvictedCount > 0 {
		command.PrintErrf("Objects may be missing: %s held copies were deleted for lack of space.\n", humanize.Comma(summary.EvictedCount))
	}
	for _, cluster := range summary.WrittenOffClusters {
		command.PrintErrf("Objects may be missing: held copies of cluster %s were written off in a shard restore or a rebuild.\n", cluster)
	}
	if summary.FailedCount > 0 && request.IsDryRun {
		return fmt.Errorf("%s objects cannot be restored", humanize.Comma(summary.FailedCount))
	}
	if summary.FailedCount > 0 {
		return fmt.Errorf("%s objects were not restored; repeat the command to retry them", humanize.Comma(summary.FailedCount))
	}
	return nil
}

// formatHeldReport returns the part of a drain report that describes held copies.
func formatHeldReport(report *admin.DrainReport) string {
	var text strings.Builder
	held := report.Held
	if len(held.Buckets) > 0 {
		text.WriteString("\nBUCKET\tCLUSTER\tHELD\tSIZE\n")
		for _, bucket := range held.Buckets {
			fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", bucket.Bucket, bucket.Cluster, humanize.Comma(bucket.Objects), humanize.Bytes(uint64(bucket.Bytes)))
		}
		expiry := "at the end of the retention, which starts with the end of the drain"
		if !held.ExpiresAt.IsZero() {
			expiry = "at " + held.ExpiresAt.UTC().Format(time.RFC3339)
		}
		fmt.Fprintf(&text, "These copies of deleted and overwritten objects expire %s.\n\"drain undo %d --prefix BUCKET/PREFIX\" restores the deleted ones.\n", expiry, report.Epoch)
	}
	for _, cluster := range topology.Clusters {
		if count := held.EvictedCopies[cluster]; count > 0 {
			fmt.Fprintf(&text, "Cluster %s has deleted %s held copies for lack of space.\n", cluster, humanize.Comma(count))
		}
		if shards := held.UnknownShards[cluster]; len(shards) > 0 {
			fmt.Fprintf(&text, "This omits the held copies of %d unreachable shards of cluster %s.\n", len(shards), cluster)
		}
	}
	return text.String()
}

func addAcceptTagsFlag(command *cobra.Command, acceptsTags *bool) {
	command.Flags().BoolVar(acceptsTags, "accept-tags", false, "below cluster version 5, restore although the bucket's policy tests tags, which may be outdated")
}
