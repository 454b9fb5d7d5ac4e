package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/tools/bench"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// scaleSoakDefault takes a value for eight cores, and lowers it on a smaller machine.
// It does not raise it on a larger one, where the disk would limit the rate. See journal/soak.md.
func scaleSoakDefault(value int) int { return min(value, bench.ScaleByCores(4*value)) }

func newBenchSoakCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "soak",
		Short: "Check that memory, disk space and replication lag stay level under a long load with failbacks",
	}
	// The rate is 70% of the 1,800 writes a second that eight cores sustained with the data on tmpfs.
	options := bench.SoakOptions{Load: bench.Load{WriteRate: scaleSoakDefault(1260), HotKeyCount: scaleSoakDefault(2500), BodySize: 4 << 10, HasRealSizes: true}}
	addLoadFlags(command, &options.Load)
	flags := command.Flags()
	flags.IntVar(&options.NewKeyCount, "new-keys", scaleSoakDefault(7500), "number of keys outside the hot set, after which uploads overwrite them at random")
	flags.DurationVar(&options.Duration, "duration", time.Hour, "total duration of the steady phases")
	flags.IntVar(&options.FailbackCount, "failbacks", 2, "number of failbacks, evenly spaced")
	flags.DurationVar(&options.OutageDuration, "outage", 20*time.Second, "how long the link is cut before each failover")
	setBenchRunner(command, devcluster.Options{NodeCount: 5, PackAgeSeconds: 20}, func(deployment *bench.Deployment) (benchResult, error) {
		options.HasRealSizes = options.HasRealSizes && !flags.Changed("body-size")
		return bench.RunSoak(command.Context(), deployment, options, command.ErrOrStderr())
	})
	return command
}
