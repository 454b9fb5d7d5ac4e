package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/operator"
)

func newImportCommand() *cobra.Command {
	command := newGroupCommand("import", "Move a bucket in from another S3 store while its users write here")
	command.AddCommand(newImportStartCommand(), newImportStatusCommand(), newImportReportCommand(), newImportRetryCommand(), newImportCloseCommand())
	return command
}

func newImportStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "start BUCKET --endpoint URL --key-file FILE",
		Short: "Open an import into an empty bucket, or replace the key of an open one",
		Long: `Open an import into BUCKET, which must exist and be empty. The nodes then copy the source.
Stop all writes to the source first, and move its users here once the command has returned.

If the import is open already, this replaces its key, certificate authority and grantees.`,
		Example: "  epochstore import start photos --endpoint https://minio.internal:9000 --key-file source.key",
		Args:    cobra.ExactArgs(1),
	}
	var request importer.OpenRequest
	source, flags := &request.Source, command.Flags()
	flags.StringVar(&source.Endpoint, "endpoint", "", "`URL` of the source, which every node must reach")
	flags.StringVar(&source.Bucket, "source-bucket", "", "`name` of the source's bucket (default BUCKET)")
	flags.StringVar(&source.Region, "region", "us-east-1", "`region` of the source")
	flags.StringToStringVar(&request.GranteeNames, "grantee", nil, "map a canonical user ID in the source's ACLs to a user here, as `ID=NAME`")
	keyPath := flags.String("key-file", "", "`file` with the source's access key ID and secret, separated by white space")
	authorityPath := flags.String("ca-file", "", "PEM `file` with the certificate authority of the source (default the system's)")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		if source.Endpoint == "" || *keyPath == "" {
			return errors.New("--endpoint and --key-file are required")
		}
		request.Bucket, source.Bucket, source.Endpoint = arguments[0], cmp.Or(source.Bucket, arguments[0]), strings.TrimSuffix(source.Endpoint, "/")
		if *authorityPath != "" {
			authority, err := os.ReadFile(*authorityPath)
			if err != nil {
				return fmt.Errorf("--ca-file: %w", err)
			}
			source.AuthorityPEM = string(authority)
		}
		configuration, err := client.Refresh(command.Context())
		if err != nil {
			return err
		}
		words, encryptionKey, err := loadSecretFile(configuration, file, *keyPath, 2, "an access key ID and a secret")
		if err != nil {
			return fmt.Errorf("--key-file: %w", err)
		}
		source.AccessKeyID = words[0]
		source.SetSecret(words[1], encryptionKey)
		if err := openImport(command.Context(), file, request); err != nil {
			return fmt.Errorf("import into bucket %q: %w", request.Bucket, err)
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "The import is open, and users can move to bucket %q. Follow it with \"epochstore import status %s --wait\".\n", request.Bucket, request.Bucket)
		return err
	})
}

func openImport(ctx context.Context, file *config.File, request importer.OpenRequest) error {
	if err := request.Source.Validate(); err != nil {
		return err
	}
	client, err := admin.Dial(file)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.OpenImport(ctx, request)
}

func newImportStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status [BUCKET]", Short: "Show the progress of the open imports", Args: cobra.MaximumNArgs(1)}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	waits := command.Flags().Bool("wait", false, "print the progress until the comparison has ended, and fail if a key is missing or differs")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		for previous := ""; ; {
			statuses, err := client.ListImports(command.Context())
			if err != nil {
				return err
			}
			statuses = slices.DeleteFunc(append([]importer.Status{}, statuses...), func(status importer.Status) bool {
				return len(arguments) > 0 && status.Bucket != arguments[0]
			})
			if len(arguments) > 0 && len(statuses) == 0 {
				return fmt.Errorf("bucket %q has no open import", arguments[0])
			}
			if !*waits || !slices.ContainsFunc(statuses, func(status importer.Status) bool { return status.Phase != importer.PhaseComplete }) {
				err := printReport(command.OutOrStdout(), statuses, *asJSON, formatImports)
				if err == nil && *waits && slices.ContainsFunc(statuses, func(status importer.Status) bool { return status.FailedCount > 0 }) {
					return errors.New(`some keys are missing or differ from the source; "epochstore import report BUCKET --failed" lists them`)
				}
				return err
			}
			previous = printImportProgress(command.ErrOrStderr(), statuses, previous)
			if err := wait.Sleep(command.Context(), time.Second); err != nil {
				return err
			}
		}
	})
	return command
}

// printImportProgress returns a line for each of statuses, and prints them unless they equal previous.
func printImportProgress(output io.Writer, statuses []importer.Status, previous string) string {
	var text strings.Builder
	for _, status := range statuses {
		fmt.Fprintf(&text, "%s: %s, %s keys, time left: %s. %s\n", status.Bucket, status.Phase, formatImportedKeys(&status), formatImportTime(&status), quoteIfNeeded(status.LastError))
	}
	if text.String() != previous {
		_, _ = io.WriteString(output, text.String()) // The result does not depend on it.
	}
	return text.String()
}

func formatImportedKeys(status *importer.Status) string {
	if status.IsCounted {
		return fmt.Sprintf("%d of %d", status.KeyCount, status.TotalKeyCount)
	}
	return fmt.Sprintf("%d of at least %d", status.KeyCount, status.TotalKeyCount)
}

func formatImportTime(status *importer.Status) string {
	if status.SecondsLeft == nil {
		return "unknown"
	}
	return admin.FormatSeconds(*status.SecondsLeft)
}

func formatImports(statuses []importer.Status) string {
	var text, details strings.Builder
	text.WriteString("IMPORT INTO\tSOURCE\tPHASE\tKEYS\tBYTES\tKEYS/S\tCHANGED BY USERS\tFAILED\tTIME LEFT\n")
	for _, status := range statuses {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\t%.0f\t%d\t%d\t%s\n", status.Bucket, status.Source, status.Phase, formatImportedKeys(&status),
			humanize.IBytes(uint64(status.ByteCount)), status.KeysPerSecond, status.ChangedCount, status.FailedCount, formatImportTime(&status))
		if status.LastError != "" {
			fmt.Fprintf(&details, "The import into %s is retrying: %q\n", status.Bucket, status.LastError)
		}
		for _, failure := range status.Failures {
			if failure.Key == "" {
				fmt.Fprintf(&details, "The import into %s has failed: %q\n", status.Bucket, failure.Reason)
			} else {
				fmt.Fprintf(&details, "Key %q of %s: %q\n", failure.Key, status.Bucket, failure.Reason)
			}
		}
	}
	return text.String() + details.String()
}

func newImportReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report BUCKET",
		Short: "Compare each key with the source, and print its outcome and version IDs as a line of JSON",
		Long: `Compare each key of the source with BUCKET, and print one line of JSON for it: its outcome, and each
source version ID beside the new one. It imports the keys that have not arrived. It needs an open import.`,
		Args: cobra.ExactArgs(1),
	}
	startAfter := command.Flags().String("start-after", "", "resume after this `key`")
	selectsFailures := command.Flags().Bool("failed", false, "print only the keys that are missing or differ")
	setAdminRunner(command, func(command *cobra.Command, client *admin.Client, arguments []string) error {
		output := bufio.NewWriter(command.OutOrStdout())
		encoder := json.NewEncoder(output)
		err := client.ReadImportReport(command.Context(), importer.ReportRequest{Bucket: arguments[0], StartAfter: *startAfter}, func(report *importer.KeyReport) error {
			if *selectsFailures && !report.IsFailure() {
				return nil
			}
			return encoder.Encode(report)
		})
		return errors.Join(err, output.Flush())
	})
	return command
}

func newImportRetryCommand() *cobra.Command {
	command := &cobra.Command{Use: "retry BUCKET", Short: "Repeat the comparison, which imports each missing key", Args: cobra.ExactArgs(1)}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		_, err := client.Submit(command.Context(), control.RepeatImportComparison{BucketName: arguments[0]})
		return err
	})
}

func newImportCloseCommand() *cobra.Command {
	command := &cobra.Command{Use: "close BUCKET", Short: "End an import, discard the source's key and release the bucket's tombstones", Args: cobra.ExactArgs(1)}
	isForced := command.Flags().Bool("force", false, "close it although keys have not arrived; they then stay missing")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		_, err := client.Submit(command.Context(), control.CloseImport{BucketName: arguments[0], IsForced: *isForced})
		return err
	})
}
