package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// closeTimeout bounds the part of a shutdown that follows the last request.
	closeTimeout = time.Minute
	// totalShutdownTimeout bounds the whole shutdown. It is below TimeoutStopSec of the systemd units.
	totalShutdownTimeout = node.ShutdownTimeout + 25*time.Second
)

var errShutdownTimeout = errors.New("shutdown timed out, possibly on a full or blocked disk; the next start recovers as after a crash")

func newServerCommand() *cobra.Command {
	return newProcessCommand("server", "Run a node of cluster a or b", "", topology.Clusters[:]...)
}

func newWitnessCommand() *cobra.Command {
	return newProcessCommand("witness", "Run the witness, which votes on epochs and stores no objects", "witness0", topology.Witness)
}

// newProcessCommand returns a command that runs the node named by --node, which must be at one of sites.
func newProcessCommand(name, description, defaultNode string, sites ...topology.Site) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs, Annotations: map[string]string{annotationRunsNode: "true"}}
	loadConfig := addConfigFlag(command)
	nodeName := command.Flags().String("node", defaultNode, "`name` of this node in the configuration")
	isDiskRestored := command.Flags().Bool("restored", false, "the data directory is a backup, or a snapshot of a volume, a file system or a virtual machine; pass it at the first start on that copy")
	command.RunE = func(command *cobra.Command, _ []string) error {
		id, err := topology.ParseNodeID(*nodeName)
		if err != nil {
			return fmt.Errorf("--node: %w", err)
		}
		if !slices.Contains(sites, id.GetSite()) {
			return fmt.Errorf("--node is %s, but the %s command runs only nodes at the sites %v", id, name, sites)
		}
		file, err := loadConfig()
		if err != nil {
			return err
		}
		options := node.Options{Config: file, ID: id, IsDiskRestored: *isDiskRestored}
		if os.Getenv(devcluster.NominalDisksVariable) == "1" {
			options.FS = devcluster.NominalFS{FS: pagecache.DefaultFS}
		}
		return runNode(command.Context(), options)
	}
	return command
}

// runNode runs a node until ctx ends or it is removed, and then shuts it down gracefully.
// A fatal error ends the process.
func runNode(ctx context.Context, options node.Options) error {
	// A closed terminal or log pipe must not stop a node, and nothing needs a signal to be reloaded.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	options.Logger = slog.New(slog.NewTextHandler(os.Stderr, nil)).With("node", options.ID)
	options.ConfineProcess = confineProcess
	limitRuntimeMemory()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	options.OnFatal = func(err error) {
		if errors.Is(err, controlrpc.ErrRetired) {
			options.Logger.Warn("stopping", "reason", err)
			stop()
			return
		}
		options.Logger.Error("fatal error", "error", err)
		os.Exit(1)
	}
	running, err := startNodeWithStopTimeout(ctx, func() (*node.Node, error) { return node.Start(options) })
	if errors.Is(err, controlrpc.ErrRetired) { // A service manager would restart the node after a failure.
		options.Logger.Warn("not starting", "reason", err)
		return nil
	}
	if err != nil {
		return err
	}
	<-ctx.Done()
	return shutDownNode(context.WithoutCancel(ctx), running)
}

// startNodeWithStopTimeout returns the result of start, which cannot be interrupted. If start still
// runs closeTimeout after the end of ctx, it returns errShutdownTimeout, and the process must exit.
func startNodeWithStopTimeout(ctx context.Context, start func() (*node.Node, error)) (*node.Node, error) {
	var running *node.Node
	result := make(chan error, 1)
	go func() {
		var err error
		running, err = start()
		result <- err
	}()
	var timeout <-chan time.Time
	for stop := ctx.Done(); ; {
		select {
		case err := <-result:
			return running, err
		case <-stop:
			stop, timeout = nil, time.After(closeTimeout)
		case <-timeout:
			return nil, errShutdownTimeout
		}
	}
}

// stoppableNode is the part of node.Node that shutDownNode uses.
type stoppableNode interface {
	FinishRequests(ctx context.Context)
	HandOffAndClose(ctx context.Context) error
}

// shutDownNode stops running gracefully. After closeTimeout or totalShutdownTimeout it returns
// errShutdownTimeout with running still open, and the process must exit.
func shutDownNode(ctx context.Context, running stoppableNode) error {
	ctx, cancel := context.WithTimeout(ctx, node.ShutdownTimeout)
	defer cancel()
	result := make(chan error, 3) // No sender blocks: two timers and one goroutine.
	reportTimeout := func() { result <- errShutdownTimeout }
	defer time.AfterFunc(totalShutdownTimeout, reportTimeout).Stop()
	go func() {
		running.FinishRequests(ctx)
		defer time.AfterFunc(closeTimeout, reportTimeout).Stop()
		result <- running.HandOffAndClose(ctx)
	}()
	return <-result
}
