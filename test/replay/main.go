// Command replay is an argument for go test -exec. It runs the packages whose tests use virtual time on the
// deterministic runtime of package replay, and any other as go test would.
//
//	go test -exec 'go tool replay [-schedule N] [-repeat]' PACKAGES [FLAGS]
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/epochstore/epochstore/internal/testutil/replay"
)

// replayedPackages run faults in virtual time. The key search does too, but it chooses the order of events itself.
var replayedPackages = []string{
	"test/simulation", "internal/multiraft", "internal/replication", "internal/gateway", "internal/control/coordinator", "internal/maintenance",
	"internal/pack/packstore", "internal/pack/packing", "internal/shard/shardrpc", "internal/network/transport", "internal/scheduler",
}

var (
	schedule   = flag.Uint64("schedule", 0, "selects the order of goroutines and the random numbers of every test")
	isRepeated = flag.Bool("repeat", false, "run each test twice, and fail unless the runs are identical")
)

func main() {
	flag.Parse()
	if flag.NArg() == 0 {
		fmt.Fprintln(os.Stderr, "usage: go test -exec 'go tool replay [-schedule N] [-repeat]' PACKAGES [FLAGS]")
		os.Exit(2)
	}
	if err := runPackage(flag.Args()); err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// runPackage runs the tests of the working directory. commandLine is that of their binary for the ordinary runtime.
func runPackage(commandLine []string) error {
	packageDirectory, err := os.Getwd()
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(replayedPackages, func(path string) bool { return strings.HasSuffix(packageDirectory, filepath.FromSlash("/"+path)) }) {
		return syscall.Exec(commandLine[0], commandLine, os.Environ())
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGQUIT)
	defer stop()
	scratchDirectory, err := os.MkdirTemp("", "replay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratchDirectory)
	binary, err := replay.Build(ctx, packageDirectory, scratchDirectory, nil)
	if err != nil {
		return err
	}
	return runTests(ctx, binary, commandLine[1:])
}

func runTests(ctx context.Context, binary replay.Binary, testFlags []string) error {
	options := replay.Options{Schedule: *schedule, IsRepeated: *isRepeated, Parallelism: runtime.GOMAXPROCS(0)}
	isVerbose := slices.Contains(testFlags, "-test.v=true")
	for _, testFlag := range testFlags {
		if pattern, found := strings.CutPrefix(testFlag, "-test.run="); found {
			options.Pattern = pattern
		} else if !strings.HasPrefix(testFlag, "-test.testlogfile=") { // Concurrent processes cannot share that file.
			options.Arguments = append(options.Arguments, testFlag)
		}
	}
	runCount, failureCount := 0, 0
	err := binary.Run(ctx, options, func(result replay.Result) {
		runCount++
		if isVerbose || result.Err != nil {
			fmt.Print(result.Output)
		}
		if result.Err != nil {
			failureCount++
			fmt.Printf("--- FAIL: %s with schedule %d: %v\n", result.Name, options.Schedule, result.Err)
		} else if isVerbose {
			fmt.Printf("replayed %s in %.1f s\n", result.Name, result.Duration.Seconds())
		}
	})
	if err == nil && failureCount > 0 {
		return fmt.Errorf("%d of %d runs failed", failureCount, runCount)
	}
	return err
}
