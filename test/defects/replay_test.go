//go:build defects

package defects_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/replay"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// parallelSeedCount is the number of seeds that the search for one defect runs at a time.
const parallelSeedCount = 3

// requireTestFailure fails unless a test of the patched product fails with expectedOutput.
func (p patch) requireTestFailure(t *testing.T, packagePath, testName, expectedOutput string) {
	if packagePath == keySearchPath {
		p.requireKeySearchFailure(t, testName, expectedOutput)
	} else {
		p.requireReplayedFailure(t, packagePath, testName, expectedOutput, "-test.failfast")
	}
}

// requireSeededFailure fails unless some seed of a simulation of the patched product fails with expectedOutput.
func (p patch) requireSeededFailure(t *testing.T, testName, expectedOutput string) {
	const seedCount = 302 // This suffices for a defect that shows in one seed of 20.
	// The test runs a third of -seed-count.
	p.requireReplayedFailure(t, "./test/simulation", testName, expectedOutput, fmt.Sprint("-seed-count=", 3*seedCount))
}

// TestSimulationCatchesMissingFsync searches for a violation of the guarantees. About one
// seed in eight has one; in others the replicas detect their loss and refuse to vote.
func TestSimulationCatchesMissingFsync(t *testing.T) {
	patch{
		"internal/storage/segmentlog/writer.go", "err := w.syncFile();", "err := error(nil);",
	}.requireReplayedFailure(t, "./test/simulation", "TestSeededFaults", "violations in", "-seed-count=72")
}

// requireReplayedFailure runs testName on the deterministic runtime, and stops at the first of its processes that fails with expectedOutput.
func (p patch) requireReplayedFailure(t *testing.T, packagePath, testName, expectedOutput string, testFlags ...string) {
	t.Parallel()
	binary, err := replay.Build(t.Context(), filepath.Join(repositoryRoot, packagePath), t.TempDir(), p.writeReplacement(t))
	require.NoError(t, err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var last replay.Result
	isCaught := false
	err = binary.Run(ctx, replay.Options{Pattern: "^" + testName + "$", Arguments: testFlags, Parallelism: parallelSeedCount}, func(result replay.Result) {
		last = result
		if isCaught = strings.Contains(result.Output, "--- FAIL: "+testName) && strings.Contains(result.Output, expectedOutput); isCaught {
			stop()
		}
	})
	if !isCaught {
		t.Fatalf("%s did not fail with %q (error: %v); the last process printed:\n%.4000s", testName, expectedOutput, err, last.Output)
	}
	t.Logf("%s: %.600s", last.Name, last.Output)
}
