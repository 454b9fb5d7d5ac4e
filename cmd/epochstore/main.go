// Command epochstore runs and operates an S3-compatible object store on two clusters.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// annotationRunsNode marks the commands that run a node.
const annotationRunsNode = "runs-node"

func main() {
	root := newRootCommand()
	if command, _, err := root.Find(os.Args[1:]); err == nil && command.Annotations[annotationRunsNode] != "" {
		raiseTimerSlack()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. Restoring the default handlers lets a second one end the process.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "epochstore:", err)
		os.Exit(1)
	}
}
