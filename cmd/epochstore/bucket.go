package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
)

func newBucketCommand() *cobra.Command {
	command := newGroupCommand("bucket", "Show or change the settings of buckets that S3 has no request for")
	command.AddCommand(newBucketSetCommand(), newBucketListCommand())
	return command
}

func newBucketSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set BUCKET",
		Short: "Change the settings of a bucket",
		Long: `Change the settings of a bucket. The change is in force on the primary when the command returns.

After a failover, an available bucket answers from the state that the new primary has. A strict
bucket answers 503 until the old primary's changes to the key have drained, and on the standby.
Unconditional uploads and deletes succeed in both modes.

With the durability both-clusters, a write also waits for the standby, for at most 10 seconds.
Its x-amz-replication-status says whether the standby has it.

A change feed records every change to the bucket for seven days; "epochstore changes" prints it.
Disabling it deletes its events, and invalidates its cursors.

A bucket refuses uploads from a few seconds after it has reached a limit of its quota.`,
		Example: "  epochstore bucket set backups --consistency strict\n  epochstore bucket set photos --feed on",
		Args:    cobra.ExactArgs(1),
	}
	consistency := command.Flags().String("consistency", "", "`mode` of the bucket while an epoch is undrained: strict or available")
	durability := command.Flags().String("durability", "", "`clusters` that a write waits for by default: one-cluster or both-clusters")
	feed := command.Flags().String("feed", "", "`state` of the change feed: on or off")
	quotaBytes := command.Flags().String("quota-bytes", "", "`size` at which the bucket refuses uploads, such as 500GB or 2TiB; 0 is unlimited")
	quotaObjects := command.Flags().Int64("quota-objects", 0, "`count` of objects and versions at which the bucket refuses uploads; 0 is unlimited")
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		var change operator.BucketChange
		if command.Flags().Changed("consistency") {
			change.Consistency = new(control.Consistency(*consistency))
		}
		if command.Flags().Changed("durability") {
			change.Durability = new(control.Durability(*durability))
		}
		if command.Flags().Changed("feed") {
			if *feed != "on" && *feed != "off" {
				return fmt.Errorf("--feed is %q, expected on or off", *feed)
			}
			change.HasFeed = new(*feed == "on")
		}
		if *quotaObjects < 0 {
			return fmt.Errorf("--quota-objects is %d, expected no negative value", *quotaObjects)
		}
		if command.Flags().Changed("quota-bytes") {
			byteCount, err := parseByteCount("--quota-bytes", *quotaBytes)
			if err != nil {
				return err
			}
			change.QuotaBytes = &byteCount
		}
		if command.Flags().Changed("quota-objects") {
			change.QuotaObjects = quotaObjects
		}
		if change == (operator.BucketChange{}) {
			return errors.New("no setting is given; pass --consistency, --durability, --feed, --quota-bytes or --quota-objects")
		}
		bucket, err := client.ChangeBucket(command.Context(), arguments[0], change)
		if err == nil && *feed == "on" {
			err = startFeed(command.Context(), file, bucket.Name)
		}
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), bucket, *asJSON, func(bucket operator.BucketDescription) string {
			return formatBuckets([]operator.BucketDescription{bucket})
		})
	})
}

func newBucketListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the buckets of all users and their settings", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		buckets, err := client.ListBuckets(command.Context())
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), buckets, *asJSON, formatBuckets)
	})
}

func formatBuckets(buckets []operator.BucketDescription) string {
	var text strings.Builder
	text.WriteString("BUCKET\tOWNER\tCREATED\tCONSISTENCY\tDURABILITY\tFEED\tQUOTA\tOBJECT LOCK\tDEFAULT RETENTION\n")
	for _, bucket := range buckets {
		feed := "off"
		if bucket.HasFeed {
			feed = "on"
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", bucket.Name, bucket.Owner, bucket.CreatedAt.Format(time.DateOnly),
			bucket.Consistency, bucket.Durability, feed, formatQuota(bucket), bucket.ObjectLock, formatRetentionRule(bucket.DefaultRetention))
	}
	return text.String()
}

func formatRetentionRule(rule control.RetentionRule) string {
	switch {
	case rule.Mode == "":
		return "-"
	case rule.Years > 0:
		return fmt.Sprintf("%s %dy", rule.Mode, rule.Years)
	}
	return fmt.Sprintf("%s %dd", rule.Mode, rule.Days)
}

func formatQuota(bucket operator.BucketDescription) string {
	var parts []string
	if bucket.Quota.Bytes > 0 {
		parts = append(parts, fmt.Sprint(bucket.Quota.Bytes, " bytes"))
	}
	if bucket.Quota.Objects > 0 {
		parts = append(parts, fmt.Sprint(bucket.Quota.Objects, " objects"))
	}
	if bucket.HasReachedQuota {
		parts = append(parts, "reached")
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}
