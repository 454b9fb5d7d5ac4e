//go:build defects

// Package defects_test shows that the fault tests can fail. It plants one defect
// at a time with a build overlay, so the product holds no switch for them.
package defects_test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
)

// maxSeedCount bounds the chaos runs in which a defect must be caught.
const maxSeedCount = 3

const keySearchPath = "./test/keysearch"

// patch replaces the only occurrence of original in the file at path.
type patch struct {
	path, original, replacement string
}

func TestChaosCatchesDefects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		faults []string
	}{
		"no lease check before the acknowledgement": {patch{
			"internal/gateway/commit.go",
			"err := g.control.ConfirmWrite(ctx, epoch);",
			"err := error(nil);",
		}, []string{"late-commit"}},
		"no tombstone for an unknown key": {patch{
			"internal/shard/write.go",
			"result.Version = tx.issueVersion()\n",
			"result.Version = tx.issueVersion()\nif w.Operation == OperationDelete && !row.exists { return nil }\n",
		}, []string{"failback"}},
		"wall-clock ordering": {patch{
			"internal/shard/merge.go",
			"local := &row.Record\n",
			`local := &row.Record
			if local.IsVisible() && offer.Record.IsVisible() && local.Headers.ModifiedAt > offer.Record.Headers.ModifiedAt {
				return OfferEffect{Outcome: Outcome(object.AllRegisters)}, *local, nil
			}
			`,
		}, []string{"failback", "jump-clock"}},
		"unconditional dirty clear": {patch{
			"internal/shard/dirty.go",
			"position < state.Claimed",
			"position < state.Dirty.Head",
		}, []string{"slow-link"}},
		"early tombstone collection": {patch{
			"internal/replication/stable.go",
			"object.MinVersion(shipped, w.getPeerShippedVersion())",
			"object.MaxVersion(shipped, w.getPeerShippedVersion())",
		}, []string{"failback"}},
		"condition is ignored": {patch{
			"internal/gateway/write.go",
			"if condition == (Condition{}) {",
			"if true {",
		}, []string{"jump-clock"}},
		"no listing after the bucket fence": {patch{
			"internal/gateway/bucket.go",
			"err := checkEmpty(ctx, primary, deleting);",
			"err := error(nil);",
		}, []string{"jump-clock"}},
	} {
		t.Run(name, func(t *testing.T) { test.requireChaosViolation(t, test.faults) })
	}
}

// requireChaosViolation fails unless a chaos run of the patched product finds a violation.
func (p patch) requireChaosViolation(t *testing.T, faults []string) {
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "epochstore")
	if output, err := p.runGo(t, "build", "-o", binary, "./cmd/epochstore"); err != nil {
		t.Fatalf("build with the defect: %v\n%s", err, output)
	}
	for seed := uint64(1); seed <= maxSeedCount; seed++ {
		options := chaos.Options{Seed: seed, Directory: t.TempDir(), Binary: binary, Duration: chaos.DefaultDuration, NodeCount: 3, Faults: faults}
		result, err := chaos.Run(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		if report := result.Report; report.ViolationCount > 0 {
			t.Logf("seed %d has %d violations, such as: %v", seed, report.ViolationCount, report.Violations[0])
			return
		}
	}
	t.Fatalf("%d runs found no violation", maxSeedCount)
}

// TestVirtualTimeTestsCatchDefects covers the defects that killing a process
// cannot expose, or exposes only within a window of microseconds.
func TestVirtualTimeTestsCatchDefects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"a retry applies twice": {patch{
			"internal/shard/write.go",
			"session.findResult(w.Request.Sequence); found",
			"session.findResult(w.Request.Sequence); found && false",
		}, "./internal/gateway", "TestWriteWhoseReplyIsLostAppliesOnce", "the condition does not hold"},
		"no bucket fence": {patch{
			"internal/shard/write.go",
			"fenced && w.Revision <= revision",
			"fenced && w.Revision <= revision && false",
		}, "./internal/gateway", "TestStaleNodeCannotUseDeletedBucket", "expected the bucket does not exist"},
	} {
		t.Run(name, func(t *testing.T) { test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput) })
	}
}

// requireKeySearchFailure is requireTestFailure on the ordinary runtime, because the key search runs several bubbles at a time.
func (p patch) requireKeySearchFailure(t *testing.T, testName, expectedOutput string) {
	t.Parallel()
	output, _ := p.runGo(t, "test", "-vet=off", "-failfast", "-exec", "nice -n 19", "-run", "^"+testName+"$", keySearchPath)
	if !strings.Contains(string(output), "--- FAIL: "+testName) || !strings.Contains(string(output), expectedOutput) {
		t.Fatalf("%s did not fail with %q:\n%.4000s", testName, expectedOutput, output)
	}
	t.Logf("%.600s", output)
}

// runGo runs a subcommand of the go tool on the patched sources.
func (p patch) runGo(t *testing.T, subcommand string, arguments ...string) ([]byte, error) {
	t.Helper()
	overlay := require.Value(json.Marshal(map[string]any{"Replace": p.writeReplacement(t)}))
	command := exec.CommandContext(t.Context(), "go", append([]string{subcommand, "-overlay", writeFile(t, string(overlay))}, arguments...)...)
	command.Dir = repositoryRoot
	return command.CombinedOutput()
}

// writeReplacement returns the path of the patched file by that of the original.
func (p patch) writeReplacement(t *testing.T) map[string]string {
	t.Helper()
	patched := strings.Replace(readPatchTarget(t, p.path, p.original), p.original, p.replacement, 1)
	return map[string]string{require.Value(filepath.Abs(filepath.Join(repositoryRoot, p.path))): writeFile(t, patched)}
}

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
