package main

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3"
)

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BUCKET KEY --epoch N --to NEW_KEY",
		Short: "Write a superseded version of an object back as a new object",
		Long: "Write the retained copy of an object whose change lost to a later write, as a new, private object.\n" +
			"In a versioned bucket, it writes the key's last version of that epoch, also if that is merely noncurrent.\n" +
			"\"drain-report N --list\" shows the retained keys. Both clusters must be reachable, and no undrained epoch may be able to change NEW_KEY.",
		Example: "  epochstore restore photos alice/beach.jpg --epoch 1 --to alice/recovered/beach.jpg",
		Args:    cobra.ExactArgs(2),
	}
	var request gateway.Restoration
	command.Flags().Uint32Var((*uint32)(&request.Epoch), "epoch", 0, "the epoch of the superseded change (required)")
	command.Flags().StringVar(&request.NewKey, "to", "", "the key to write, in the same bucket or --to-bucket (required)")
	command.Flags().StringVar(&request.NewBucket, "to-bucket", "", "the bucket to write, if BUCKET is deleted and so has the form #ID")
	command.Flags().StringVar(&request.VersionID, "version-id", "", "the version to restore, if the key has several from --epoch")
	command.Flags().BoolVar(&request.Overwrite, "overwrite", false, "replace the object at --to if there is one")
	isHeld := command.Flags().Bool("held", false, "restore what was deleted or overwritten around the failover that ended --epoch")
	addAcceptTagsFlag(command, &request.AcceptsTags)
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		if request.Epoch == 0 || request.NewKey == "" {
			return errors.New("--epoch and --to are required")
		}
		if err := s3.ValidateKey(request.NewKey); err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		request.Bucket, request.Key = arguments[0], arguments[1]
		restoreObject := client.RestoreObject
		if *isHeld {
			restoreObject = client.RestoreHeldCopy
		}
		result, err := restoreObject(command.Context(), request)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Restored %s as a private object: version %s, ETag %s.\n", quoteIfNeeded(cmp.Or(request.NewBucket, request.Bucket)+"/"+request.NewKey), result.Version, result.ETag)
		return err
	})
	return command
}
