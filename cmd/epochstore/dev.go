package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/faultinject"
	"github.com/epochstore/epochstore/internal/topology"
)

// devStartTimeout bounds the wait for a development cluster to accept writes.
const devStartTimeout = 5 * time.Minute

func newDevCommand() *cobra.Command {
	command := newGroupCommand("dev", "Run both clusters and the witness on this machine, and inject faults")
	directory := command.PersistentFlags().String("dir", "", "`directory` of the configuration, data and logs (required)")
	command.PersistentPreRunE = func(current *cobra.Command, _ []string) error {
		if *directory == "" && !current.HasSubCommands() {
			return errors.New("--dir is required")
		}
		return nil
	}
	command.AddCommand(newDevUpCommand(directory), newDevDownCommand(directory), newDevEnvCommand(directory),
		newDevFaultCommand(directory), newDevNodeCommand(directory))
	return command
}

func newDevUpCommand(directory *string) *cobra.Command {
	var options devcluster.Options
	var isDetached bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, or restart the one in --dir",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Directory = *directory
			if command.Flags().Changed("nodes") && options.NodeCount == 0 {
				return errors.New("--nodes is 0, expected at least " + strconv.Itoa(config.MinFailureDomains))
			}
			if isDetached {
				return runDetachedCluster(command, options.Directory)
			}
			return runCluster(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 0, fmt.Sprintf("nodes per cluster (default %d)", devcluster.DefaultNodeCount))
	flags.IntVar(&options.ShardCount, "shards", 0, "shard count (default: twice --nodes)")
	flags.IntVar(&options.DiskCount, "disks", 0, "pack disks per node (default: one, inside the data directory)")
	flags.IntVar(&options.BasePort, "base-port", 0, "`port` of the single endpoint; the nodes use the next 6 x nodes + 9 (default: free ports)")
	flags.BoolVar(&options.HTTPS, "https", false, "serve S3 over HTTPS")
	flags.BoolVar(&options.ManualFailover, "manual-failover", false, "disable automatic failover")
	flags.BoolVar(&options.NoEncryption, "no-encryption", false, noEncryptionUsage)
	flags.BoolVar(&isDetached, "detach", false, "return when the cluster accepts writes, and leave it running")
	return command
}

func runCluster(command *cobra.Command, options devcluster.Options) error {
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return err
	}
	if err := printDevHints(command, options.Directory); err != nil {
		return errors.Join(err, cluster.Stop())
	}
	command.Println("Press Ctrl-C to stop it.")
	return errors.Join(cluster.ServeFaults(command.Context()), cluster.ShutDown())
}

func runDetachedCluster(command *cobra.Command, directory string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	supervisor := exec.Command(executable, append(os.Args[1:], "--detach=false")...)
	if err := devcluster.StartSupervisor(command.Context(), directory, supervisor); err != nil {
		return err
	}
	if err := printDevHints(command, directory); err != nil {
		return err
	}
	command.Printf("Stop it with:\n  epochstore dev down --dir %s\n", quoteForShell(directory))
	return nil
}

func printDevHints(command *cobra.Command, directory string) error {
	consoleURL, err := devcluster.LoadConsoleURL(directory)
	if err != nil {
		return err
	}
	command.Printf("The cluster accepts writes. Configure S3 clients and operator commands with:\n"+
		"  eval \"$(epochstore dev env --dir %s)\"\n", quoteForShell(directory))
	command.Printf("The console is at %s. Log in as %s with $EPOCHSTORE_CONSOLE_PASSWORD.\n", consoleURL, console.UserName)
	return nil
}

func newDevDownCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop every process of the cluster and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return devcluster.StopSupervisor(command.Context(), *directory)
		},
	}
}

func newDevEnvCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "env",
		Short: "Print shell exports for S3 clients and operator commands",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			environment, err := devcluster.LoadEnvironment(*directory)
			for _, entry := range environment {
				name, value, _ := strings.Cut(entry, "=")
				fmt.Fprintf(command.OutOrStdout(), "export %s=%s\n", name, quoteForShell(value))
			}
			return err
		},
	}
}

// quoteForShell returns text as one word of a POSIX shell.
func quoteForShell(text string) string {
	const safeCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-+.,:/"
	if text != "" && strings.Trim(text, safeCharacters) == "" {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func newDevFaultCommand(directory *string) *cobra.Command {
	command := newGroupCommand("fault", "Inject a fault. SITE is a, b or witness, and INDEX and DISK start at 0")
	for _, fault := range devcluster.ListFaultCommands() {
		subcommand := &cobra.Command{
			Use:   strings.Join(append([]string{fault.Name}, fault.Parameters...), " "),
			Short: fault.Description,
			Args:  requireArgumentsBeforeFlags(len(fault.Parameters)),
			RunE: func(command *cobra.Command, arguments []string) error {
				return devcluster.SendFault(command.Context(), *directory, append([]string{fault.Name}, arguments[:len(fault.Parameters)]...))
			},
		}
		// A negative offset is an argument, not a flag.
		subcommand.Flags().SetInterspersed(fault.Name != "set-clock-offset")
		command.AddCommand(subcommand)
	}
	return command
}

// requireArgumentsBeforeFlags is cobra.ExactArgs that also parses the flags after the arguments, for a command without interspersed flags.
func requireArgumentsBeforeFlags(count int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) > count {
			if err := command.Flags().Parse(arguments[count:]); err != nil || command.Flags().NArg() == 0 {
				return err
			}
		}
		return cobra.ExactArgs(count)(command, arguments)
	}
}

// newDevNodeCommand returns the command that the supervisor runs for each node. Only here does a
// node get a network and a clock that obey the fault table.
func newDevNodeCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:         "node NAME",
		Annotations: map[string]string{annotationRunsNode: "true"},
		Hidden:      true,
		Args:        cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			id, err := topology.ParseNodeID(arguments[0])
			if err != nil {
				return err
			}
			file, faults, err := devcluster.OpenNode(*directory)
			if err != nil {
				return err
			}
			go func() {
				// The supervisor holds the other end of standard input.
				_, _ = io.Copy(io.Discard, os.Stdin)
				os.Exit(1)
			}()
			network := faultinject.Network{Table: faults, Node: id}
			return runNode(command.Context(), node.Options{
				Config:     file,
				ID:         id,
				FS:         &faultinject.Disk{FS: devcluster.NominalFS{FS: pagecache.DefaultFS}, Faults: faults.GetDiskFaults(id), Directory: file.GetDataDirectory(id)},
				ListenPeer: network.Listen,
				DialPeer:   network.Dial,
				Now:        func() time.Time { return faults.GetTime(id.GetSite()) },
			})
		},
	}
}
