package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/tools/bench"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func newBenchSteadyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "steady",
		Short: "Measure latency, replication lag and CPU under a constant load, optionally through a fault",
	}
	options := bench.SteadyOptions{Load: bench.Load{WriteRate: bench.ScaleByCores(60_000), HotKeyCount: bench.ScaleByCores(256_000), BodySize: 4 << 10}}
	addLoadFlags(command, &options.Load)
	command.Flags().DurationVar(&options.Duration, "duration", 20*time.Second, "duration of the measurement, and of a second one after --event")
	command.Flags().StringVar((*string)(&options.Event), "event", "", fmt.Sprintf("what happens under the load: one of %v", bench.Events))
	setBenchRunner(command, devcluster.Options{}, func(deployment *bench.Deployment) (benchResult, error) {
		return bench.RunSteady(command.Context(), deployment, options, command.ErrOrStderr())
	})
	return command
}
