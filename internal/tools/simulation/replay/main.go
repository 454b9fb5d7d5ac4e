// Command replay runs the simulation's seeded tests so that a seed fixes the whole run. It builds
// them with a deterministic Go runtime, and gives each seed a process with one processor.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"
)

const simulationPackage = "github.com/epochstore/epochstore/internal/tools/simulation"

var (
	testPattern       = flag.String("run", "", "a regular expression that selects among the seeded tests")
	firstSeed         = flag.Uint64("first-seed", 1, "the first seed")
	seedCount         = flag.Uint64("seed-count", 1, "the number of seeds of TestSeededFaults; the other tests run a fraction, and at least one")
	parallelCount     = flag.Uint("parallel", uint(runtime.GOMAXPROCS(0)), "the number of concurrent runs")
	artifactDirectory = flag.String("artifacts", "", "an existing `directory` that receives nodes.log of each run, and history.txt of a failed one")
	repeatedCount     = flag.Int("repeat-first", 0, "the number of runs that are repeated, and fail unless the nodes' logs are identical")
	extraOverlayPath  = flag.String("overlay", "", "a `file` of further replacements, as for go build")
	finalFailureText  = flag.String("stop-at", "", "stop at the first failure whose output contains this `text`")

	logDigestPattern = regexp.MustCompile(`log digest \w+`)
)

func main() {
	flag.Parse()
	if err := runTests(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runTests() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	directory, err := os.MkdirTemp("", "simulation-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	executable, err := buildTests(ctx, directory)
	if err != nil {
		return err
	}
	listing, err := runCommand(exec.CommandContext(ctx, executable, "-list-seeds", "-test.run", *testPattern, "-first-seed", fmt.Sprint(*firstSeed), "-seed-count", fmt.Sprint(*seedCount)))
	if err != nil {
		return err
	}
	runs := regexp.MustCompile(`(?m)^(\w+)/seed=(\d+)$`).FindAllStringSubmatch(listing, -1)
	if len(runs) == 0 {
		return fmt.Errorf("-run %q selects no seeded test", *testPattern)
	}
	var failureCount atomic.Int64
	var running errgroup.Group
	running.SetLimit(max(1, int(*parallelCount)))
	for index, run := range runs {
		running.Go(func() error {
			if err := runSeed(ctx, executable, run[1], run[2], index < *repeatedCount); err != nil && ctx.Err() == nil {
				failureCount.Add(1)
				fmt.Printf("FAIL -run '^%s$' -first-seed %s: %v\n", run[1], run[2], err)
				if *finalFailureText != "" && strings.Contains(err.Error(), *finalFailureText) {
					stop()
				}
			}
			return ctx.Err()
		})
	}
	if err := running.Wait(); err != nil {
		return err
	}
	if count := failureCount.Load(); count > 0 {
		return fmt.Errorf("%d of %d runs failed", count, len(runs))
	}
	fmt.Printf("%d runs passed\n", len(runs))
	return nil
}

func buildTests(ctx context.Context, directory string) (executable string, err error) {
	goRoot, err := exec.CommandContext(ctx, "go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	overlayPath, err := writeOverlay(strings.TrimSpace(string(goRoot)), directory)
	if err != nil {
		return "", err
	}
	executable = filepath.Join(directory, "simulation.test")
	_, err = runCommand(exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", executable, simulationPackage))
	return executable, err
}

func runSeed(ctx context.Context, executable, test, seed string, isRepeated bool) error {
	runOnce := func() (logDigest string, _ error) {
		command := exec.CommandContext(ctx, executable, "-deterministic", "-test.v", "-test.timeout=10m", "-test.run=^"+test+"$", "-first-seed", seed, "-seed-count=1")
		if *artifactDirectory != "" {
			command.Args = append(command.Args, "-test.artifacts", "-test.outputdir", *artifactDirectory)
		}
		command.Env = append(os.Environ(), "GOMAXPROCS=1")
		output, err := runCommand(command)
		return logDigestPattern.FindString(output), err
	}
	first, err := runOnce()
	if err != nil || !isRepeated {
		return err
	}
	second, err := runOnce()
	if err == nil && (first != second || first == "") {
		return fmt.Errorf("the runs reported %q and %q, expected one digest", first, second)
	}
	return err
}

// runCommand returns the output of command. An error includes it.
func runCommand(command *exec.Cmd) (string, error) {
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%w\n%s", err, output)
	}
	return string(output), nil
}
