//go:build defects

package defects_test

import (
	"strings"
	"testing"
)

func TestSimulationCatchesFragmentDefects(t *testing.T) {
	const expectedOutput = "a request for a packed body failed"
	for name, test := range map[string]struct {
		patch
		testName string
	}{
		"commit before the fragments are synced": {patch{
			"internal/storage/disk/write.go",
			"err := file.SyncData();",
			"err := error(nil);",
		}, "TestAcknowledgedPackSurvivesPowerLoss"},
		"an orphan is collected while its commit is in flight": {patch{
			"internal/shard/pack_read.go",
			"&& !isHeld &&",
			"&& (!isHeld || true) &&",
		}, "TestFragmentIsNoOrphanWhileItsCommitIsInFlight"},
	} {
		t.Run(name, func(t *testing.T) {
			output, _ := test.runGo(t, "test", "-vet=off", "-run", "^"+test.testName+"$", "./internal/tools/simulation")
			if !strings.Contains(string(output), "--- FAIL: "+test.testName) || !strings.Contains(string(output), expectedOutput) {
				t.Fatalf("%s did not fail with %q:\n%.4000s", test.testName, expectedOutput, output)
			}
		})
	}
}
