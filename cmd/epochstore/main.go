// Command epochstore runs and operates an S3-compatible object store on two clusters.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

// annotationRunsNode marks the commands that run a node.
const annotationRunsNode = "runs-node"

// init keeps main on the process's first thread. Only that one has the parent-death signal, which raiseTimerSlack must preserve.
func init() { runtime.LockOSThread() }

func main() {
	root := newRootCommand()
	if command, _, err := root.Find(os.Args[1:]); err == nil && command.Annotations[annotationRunsNode] != "" {
		raiseTimerSlack()
	}
	runtime.UnlockOSThread()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. Restoring the default handlers lets a second one end the process.
	context.AfterFunc(ctx, stop)
	if err := root.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "epochstore:", err)
		os.Exit(1)
	}
}
