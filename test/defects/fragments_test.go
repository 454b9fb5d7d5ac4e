//go:build defects

package defects_test

import (
	"strings"
	"testing"
)

func TestSimulationCatchesFragmentDefects(t *testing.T) {
	const lostBody = "a request for a packed body failed"
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"commit before the fragments are synced": {patch{
			"internal/storage/disk/write.go",
			"err := file.SyncData();",
			"err := error(nil);",
		}, "TestAcknowledgedPackSurvivesPowerLoss", lostBody},
		"commit before the names of the fragments are synced": {patch{
			"internal/storage/disk/write.go",
			"return atomicfile.SyncDirectory(d.fs, d.getShardDirectory(id.Pack.Shard))",
			"return nil",
		}, "TestAcknowledgedPackSurvivesPowerLoss", lostBody},
		"an orphan is collected while its commit is in flight": {patch{
			"internal/shard/pack_read.go",
			"&& !isHeld &&",
			"&& (!isHeld || true) &&",
		}, "TestFragmentIsNoOrphanWhileItsCommitIsInFlight", lostBody},
		"a node is retired with its fragments": {patch{
			"internal/control/disk.go",
			"d.ID.GetNode() == node && d.State != DiskRetired",
			"false",
		}, "TestNodeRemovalWaitsForItsFragments", "the node was retired"},
	} {
		t.Run(name, func(t *testing.T) {
			output, _ := test.runGo(t, "test", "-vet=off", "-run", "^"+test.testName+"$", "./internal/tools/simulation")
			if !strings.Contains(string(output), "--- FAIL: "+test.testName) || !strings.Contains(string(output), test.expectedOutput) {
				t.Fatalf("%s did not fail with %q:\n%.4000s", test.testName, test.expectedOutput, output)
			}
		})
	}
}
