package chaos_test

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/chaos"
)

func runChaos(t *testing.T, options chaos.Options) chaos.Result {
	t.Helper()
	options.Directory, options.NodeCount = t.TempDir(), 3
	result, err := chaos.Run(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestFailbackRunPasses(t *testing.T) {
	result := runChaos(t, chaos.Options{Seed: 1, Binary: testcluster.GetBinary(t), Duration: time.Second, Faults: []string{"failback"}})
	if err := result.GetError(); err != nil {
		t.Fatal(err)
	}
	if report := result.Report; report.AcknowledgedWriteCount == 0 || report.AnsweredReadCount == 0 || report.FinalKeyCount == 0 {
		t.Fatalf("the run checked nothing: %+v", report)
	}
}
