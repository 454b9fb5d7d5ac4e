package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/tools/bench"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func newBenchSoakCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "soak",
		Short: "Check that memory, disk space and replication lag stay level under a long load with failbacks",
	}
	options := bench.SoakOptions{Load: bench.Load{WriteRate: bench.ScaleByCores(1600), HotKeyCount: bench.ScaleByCores(4000), BodySize: 4 << 10, HasRealSizes: true}}
	addLoadFlags(command, &options.Load)
	flags := command.Flags()
	flags.IntVar(&options.NewKeyCount, "new-keys", bench.ScaleByCores(12_000), "number of keys outside the hot set, after which uploads overwrite them at random")
	flags.DurationVar(&options.Duration, "duration", time.Hour, "total duration of the steady phases")
	flags.IntVar(&options.FailbackCount, "failbacks", 2, "number of failbacks, evenly spaced")
	flags.DurationVar(&options.OutageDuration, "outage", 20*time.Second, "how long the link is cut before each failover")
	setBenchRunner(command, devcluster.Options{NodeCount: 5, PackAgeSeconds: 20}, func(deployment *bench.Deployment) (benchResult, error) {
		options.HasRealSizes = options.HasRealSizes && !flags.Changed("body-size")
		return bench.RunSoak(command.Context(), deployment, options, command.ErrOrStderr())
	})
	return command
}
