package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
)

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge BUCKET PREFIX --yes",
		Short: "Delete every key under a prefix, including those that have not drained yet",
		Long: `Delete every key that starts with PREFIX, on both clusters. That includes keys that the old
primary has not shipped yet, open multipart uploads and retained superseded copies.

It returns at once, whatever the prefix holds, and cannot be undone. The prefix
"alice" also matches "alice2/photo", so end it with the delimiter. If the command
fails, some keys may be deleted already; run it again.`,
		Args: cobra.ExactArgs(2),
	}
	isConfirmed := command.Flags().Bool("yes", false, "confirm the deletion")
	overridesPolicy := command.Flags().Bool("override-policy", false, "also delete keys that a Deny in the bucket's policy protects")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		bucket, prefix := arguments[0], arguments[1]
		if !*isConfirmed {
			return fmt.Errorf("this permanently deletes every key of bucket %q that starts with %q; pass --yes to confirm", bucket, prefix)
		}
		if err := client.PurgePrefix(command.Context(), bucket, prefix, *overridesPolicy); err != nil {
			return fmt.Errorf("purge bucket %q: %w", bucket, err)
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Deleted every key of bucket %q that starts with %q.\n", bucket, prefix)
		return err
	})
	return command
}
