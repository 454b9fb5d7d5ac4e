package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/tools/chaos"
)

// chaosSeries holds the flags of the chaos command.
type chaosSeries struct {
	options               chaos.Options // Seed is that of the first run.
	runCount, parallelism int
	isJSON                bool
}

func newChaosCommand() *cobra.Command {
	var series chaosSeries
	var description strings.Builder
	description.WriteString("Starts two small clusters on loopback, injects seeded faults under load, and checks every\n" +
		"request and reply against the guarantees. A failed run keeps its logs and its history.\n\nFaults:\n")
	for _, fault := range chaos.ListFaults() {
		fmt.Fprintf(&description, "  %-22s %s\n", fault.Name, fault.Description)
	}
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Check the guarantees under seeded faults",
		Long:  description.String(),
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return series.run(command.Context(), command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&series.options.Seed, "seed", 1, "seed of the first run; each further run takes the next one")
	flags.IntVar(&series.runCount, "runs", 1, "number of runs")
	flags.IntVar(&series.parallelism, "parallel", 1, "number of simultaneous runs; each needs about one core")
	flags.DurationVar(&series.options.Duration, "duration", chaos.DefaultDuration, "time in which a run starts new faults")
	flags.IntVar(&series.options.NodeCount, "nodes", 0, "nodes per cluster (default 3 to 5, by seed)")
	flags.StringSliceVar(&series.options.Faults, "faults", nil, "comma-separated `names` of the faults to inject (default all)")
	flags.StringVar(&series.options.Directory, "dir", os.TempDir(), "parent `directory` of the runs' data")
	flags.BoolVar(&series.isJSON, "json", false, "print one JSON object per run")
	return command
}

func (s *chaosSeries) run(ctx context.Context, output io.Writer) (err error) {
	if s.runCount < 1 || s.parallelism < 1 {
		return errors.New("--runs and --parallel must be at least 1")
	}
	if s.options.Binary, err = os.Executable(); err != nil {
		return err
	}
	if err := os.MkdirAll(s.options.Directory, 0o700); err != nil {
		return err
	}
	var (
		mutex       sync.Mutex
		failedSeeds []uint64
	)
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(s.parallelism)
	for index := 0; index < s.runCount && ctx.Err() == nil; index++ {
		runs.Go(func() error {
			result, directory, err := s.runSeed(ctx, s.options.Seed+uint64(index))
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if result.GetError() != nil {
				failedSeeds = append(failedSeeds, result.Seed)
			}
			return s.printResult(output, &result, directory)
		})
	}
	if err := runs.Wait(); err != nil {
		return err
	}
	if len(failedSeeds) > 0 {
		return fmt.Errorf("%d of %d runs failed, with seeds %v", len(failedSeeds), s.runCount, failedSeeds)
	}
	return nil
}

// runSeed keeps the run's directory only if the run found something.
func (s *chaosSeries) runSeed(ctx context.Context, seed uint64) (result chaos.Result, directory string, err error) {
	options := s.options
	if options.Directory, err = os.MkdirTemp(options.Directory, fmt.Sprintf("epochstore-chaos-%d-", seed)); err != nil {
		return result, "", err
	}
	options.Seed = seed
	if result, err = chaos.Run(ctx, options); err != nil {
		err = fmt.Errorf("seed %d: %w", seed, err)
	}
	if err != nil || result.GetError() == nil {
		err = errors.Join(err, os.RemoveAll(options.Directory))
	}
	return result, options.Directory, err
}

func (s *chaosSeries) printResult(output io.Writer, result *chaos.Result, directory string) error {
	if s.isJSON {
		return json.NewEncoder(output).Encode(result)
	}
	outcome := "passed"
	if err := result.GetError(); err != nil {
		outcome = fmt.Sprintf("FAILED; see %s\n%v", filepath.Join(directory, "faults.txt"), err)
	}
	report := &result.Report
	_, err := fmt.Fprintf(output, "seed %d: 2 x %d nodes, %d requests, %d acknowledged writes, %d of unknown outcome; %s: %s\n",
		result.Seed, result.NodeCount, report.OperationCount, report.AcknowledgedWriteCount, report.UnknownWriteCount, strings.Join(result.Faults, ", "), outcome)
	return err
}
