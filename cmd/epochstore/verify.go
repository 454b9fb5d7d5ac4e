package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare the clusters; exit 0 only if they agree",
		Long: `Compare the records of both clusters and name the keys that differ.

It is safe under load: changes made after it starts are left out. It exits with
status 0 only if every earlier change is in both clusters. Progress goes to standard error.

An object of which one cluster has no record is "missing". It may have been
deleted there, so --repair copies it only from a cluster named in --restore-from.

--quick takes seconds with any number of objects. It compares a digest that each shard
updates with every write, and reads only open uploads and the shards that differ.

--bodies also reads every body in both clusters, repairs the corrupt ones, and
names the objects that a cluster cannot read.`,
		Args: cobra.NoArgs,
	}
	var options admin.VerifyOptions
	asJSON := command.Flags().Bool("json", false, "print JSON")
	command.Flags().BoolVar(&options.Repair, "repair", false, "ship each diverged record from the cluster that has the higher version")
	command.Flags().BoolVar(&options.Bodies, "bodies", false, "also read and repair every body; exit 0 only if all are readable and no fragment file is absent")
	command.Flags().BoolVar(&options.IsQuick, "quick", false, "compare each shard's digest, and read its records only if that differs")
	sources := command.Flags().StringSlice("restore-from", nil, "with --repair, also copy the objects that only this `cluster` has (a, b or a,b)")
	command.Flags().DurationVar(&options.ShippingTimeout, "wait", admin.DefaultShippingTimeout, "how long to wait for earlier changes to be shipped")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, _ []string) error {
		if len(*sources) > 0 && !options.Repair {
			return errors.New("--restore-from requires --repair")
		}
		for _, name := range *sources {
			source, err := topology.ParseCluster(name)
			if err != nil {
				return fmt.Errorf("--restore-from: %w", err)
			}
			options.RestoreFrom = append(options.RestoreFrom, source)
		}
		options.OnProgress = newVerifyProgressPrinter(command.ErrOrStderr())
		result, err := client.Verify(command.Context(), options)
		if err != nil {
			return fmt.Errorf("cannot compare the clusters: %w", err)
		}
		if err := printReport(command.OutOrStdout(), result, *asJSON, formatVerifyResult); err != nil {
			return err
		}
		return checkVerifyResult(result)
	})
	return command
}

func checkVerifyResult(result *admin.VerifyResult) error {
	switch bodies := cmp.Or(result.Bodies, new(admin.BodyResult)); {
	case result.DifferenceCount > result.RepairedCount:
		return fmt.Errorf("the clusters differ on %d keys", result.DifferenceCount-result.RepairedCount)
	case bodies.UnreadableCount > 0:
		return errors.New("some objects are unreadable; upload them again or delete them, unless the other cluster can read them")
	case !result.Agree:
		return errors.New("earlier changes are still unshipped; wait for the drain, or raise --wait")
	case bodies.AbsentFragmentCount > 0:
		return fmt.Errorf("%d fragment files are absent, so packs are below full strength; for their repair, see: epochstore status", bodies.AbsentFragmentCount)
	}
	return nil
}

func formatVerifyResult(result *admin.VerifyResult) string {
	var text strings.Builder
	if len(result.Differences) > 0 {
		text.WriteString("KIND\tCLUSTER A\tCLUSTER B\tREGISTERS\tOBJECT\n")
		for _, difference := range result.Differences {
			kind := string(difference.Kind)
			if difference.IsRepaired {
				kind = "repaired"
			}
			id := difference.VersionID
			if difference.UploadID != "" {
				id = "upload " + difference.UploadID
			}
			fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\n", kind, difference.Versions[topology.ClusterA], difference.Versions[topology.ClusterB],
				strings.Join(difference.Registers, ","), formatObject(difference.Bucket, difference.Key, id))
		}
		if unlisted := result.DifferenceCount - int64(len(result.Differences)); unlisted > 0 {
			fmt.Fprintf(&text, "and %s more\n", humanize.Comma(unlisted))
		}
		text.WriteString("\n")
	}
	fmt.Fprintf(&text, "Compared %d shards: %s objects in a, %s in b.\n", result.ShardCount,
		humanize.Comma(result.Objects[topology.ClusterA]), humanize.Comma(result.Objects[topology.ClusterB]))
	if skippedCount := result.ShardCount - result.ScannedShardCount; skippedCount > 0 {
		fmt.Fprintf(&text, "The records of %d shards were not scanned.\n", skippedCount)
	}
	if result.UnshippedShardCount > 0 {
		fmt.Fprintf(&text, "%d shards have not shipped all earlier changes.\n", result.UnshippedShardCount)
	}
	if result.RepairedCount > 0 {
		fmt.Fprintf(&text, "Repaired %s keys.\n", humanize.Comma(result.RepairedCount))
	}
	if slices.ContainsFunc(result.Differences, func(d admin.Difference) bool { return d.Kind == admin.DifferenceMissing && !d.IsRepaired }) {
		text.WriteString("A missing object was either lost or deleted. Delete the deleted ones again through S3,\n" +
			"then copy the rest with --repair --restore-from CLUSTER.\n")
	}
	if result.Bodies != nil {
		writeBodyResult(&text, result.Bodies)
	}
	if result.Agree {
		text.WriteString("The clusters agree.\n")
	}
	return text.String()
}

func writeBodyResult(text *strings.Builder, result *admin.BodyResult) {
	fmt.Fprintf(text, "Read %s copies of bodies (%s) and repaired %s.\n",
		humanize.Comma(result.CopyCount), humanize.IBytes(uint64(result.ByteCount)), humanize.Comma(result.RepairedCount))
	if result.UncheckedReplicaCount > 0 {
		fmt.Fprintf(text, "%d replicas on unreachable nodes were not read.\n", result.UncheckedReplicaCount)
	}
	writeUnreadableObjects(text, result.Unreadable, result.UnreadableCount)
	writeUnreadableObjects(text, result.LostRetained, result.LostRetainedCount)
}

func writeUnreadableObjects(text *strings.Builder, listed []admin.UnreadableObject, totalCount int64) {
	for _, unreadable := range listed {
		subject := "Unreadable"
		if unreadable.RetainedEpoch != 0 {
			subject = fmt.Sprintf("Unreadable retained copy of epoch %d", unreadable.RetainedEpoch)
		}
		fmt.Fprintf(text, "%s in %s: %s\n", subject, unreadable.Cluster, quoteIfNeeded(unreadable.Bucket+"/"+unreadable.Key))
	}
	if unlisted := totalCount - int64(len(listed)); unlisted > 0 {
		fmt.Fprintf(text, "and %s more\n", humanize.Comma(unlisted))
	}
}
