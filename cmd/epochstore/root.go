package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/release"
)

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "epochstore",
		Short:         "An S3-compatible object store that fails over between two clusters without losing writes",
		Version:       release.GetName(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}

	// Evaluation and development.
	root.AddCommand(newDemoCommand(), newDevCommand())

	// Deployment.
	root.AddCommand(newInitCommand(), newGenerateCommand(), newCertificatesCommand(), newEncryptionCommand(), newServerCommand(), newWitnessCommand(), newBootstrapCommand())

	// Operation.
	root.AddCommand(newFailoverCommand(), newSwitchoverCommand(), newRebuildCommand(), newShardCommand(), newControlCommand())
	root.AddCommand(newNodeCommand(), newDiskCommand(), newCompactCommand(), newUserCommand(), newBucketCommand(), newEncryptSecretsCommand(), newSecretsKeyCommand(), newAllowStaleReadsCommand(), newSettingsCommand(), newPurgeCommand())
	root.AddCommand(newStatusCommand(), newAuditCommand(), newUsageCommand(), newInspectCommand(), newVerifyCommand(), newDrainReportCommand(), newDrainCommand(), newRestoreCommand())

	// Change feeds.
	root.AddCommand(newChangesCommand(), newInventoryCommand(), newNotificationTargetCommand(), newImportCommand())

	// Measurement and testing.
	root.AddCommand(newBenchCommand(), newChaosCommand())

	return root
}

// addConfigFlag adds --config to command and its subcommands. The returned function loads the file
// that the flag, or else EPOCHSTORE_CONFIG, names.
func addConfigFlag(command *cobra.Command) (loadConfig func() (*config.File, error)) {
	path := command.PersistentFlags().String("config", "", "configuration `file` (default $EPOCHSTORE_CONFIG)")
	return func() (*config.File, error) {
		if *path != "" {
			return config.Load(*path)
		}
		if environmentPath := os.Getenv("EPOCHSTORE_CONFIG"); environmentPath != "" {
			return config.Load(environmentPath)
		}
		return nil, errors.New("no configuration file: pass --config or set EPOCHSTORE_CONFIG")
	}
}

// newGroupCommand returns a command that only has subcommands. Unlike cobra's default, it fails on an unknown one.
func newGroupCommand(name, description string) *cobra.Command {
	return &cobra.Command{
		Use:   name,
		Short: description,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
}
