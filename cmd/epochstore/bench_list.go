package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/tools/bench"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

func newBenchListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "Measure listings of many small prefixes beside a constant load, and check every page",
	}
	options := bench.ListingOptions{Load: bench.Load{WriteRate: bench.ScaleByCores(3200), HotKeyCount: bench.ScaleByCores(32_000), BodySize: 4 << 10}}
	addLoadFlags(command, &options.Load)
	flags := command.Flags()
	flags.IntVar(&options.Archive.AlbumCount, "albums", bench.ScaleByCores(20_000), "number of preloaded albums, ten for each user")
	flags.IntVar(&options.Archive.AlbumSize, "album-size", 50, "objects in each album")
	flags.StringSliceVar(&options.Shapes, "shapes", []string{string(bench.ShapeAlbum)}, fmt.Sprintf("listings to measure in turn, of %v", bench.ListingShapes))
	flags.IntSliceVar(&options.Rates, "list-rates", []int{bench.ScaleByCores(8000)}, "listings per second, to measure in turn for each shape")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "duration of each measurement")
	setBenchRunner(command, devcluster.Options{}, func(deployment *bench.Deployment) (benchResult, error) {
		return bench.RunListing(command.Context(), deployment, options, command.ErrOrStderr())
	})
	return command
}
