package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/tools/bench"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Fail over between two local clusters under load, drain the old primary and check the result",
		Args:  cobra.NoArgs,
		RunE:  runDemo,
	}
}

func runDemo(command *cobra.Command, _ []string) error {
	ctx, output := command.Context(), command.OutOrStdout()
	nodeCount, changeCount := bench.GetDefaultNodeCount(), bench.ScaleByCores(480_000)
	options := bench.FailbackOptions{
		Load: bench.Load{
			Routing:   bench.RoutingLeader,
			WriteRate: bench.ScaleByCores(10_000), HotKeyCount: changeCount / backlogChangesPerHotKey, BodySize: 1 << 10,
			Concurrency: bench.ScaleByCores(2048), Seed: 1,
		},
		BacklogChangeCount: changeCount,
		BaselineDuration:   2 * time.Second,
	}
	_, _ = fmt.Fprintf(output, "Starting clusters a and b, with %d node processes each, and a witness, in a temporary directory.\n\n", nodeCount)
	return bench.RunLocally(ctx, bench.LocalOptions{Cluster: devcluster.Options{NodeCount: nodeCount}}, func(deployment *bench.Deployment) error {
		result, err := bench.RunFailback(ctx, deployment, options, output)
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintln(output)
		if err := errors.Join(printReport(output, result, false, (*bench.FailbackResult).FormatOverview), result.GetError()); err != nil {
			return err
		}
		_, err = fmt.Fprintln(output, "\nOK: both clusters hold exactly what one store would hold after all writes in version order.")
		return err
	})
}
