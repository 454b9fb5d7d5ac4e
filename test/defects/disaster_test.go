//go:build defects

package defects_test

import (
	"strings"
	"testing"
)

func TestSimulatedDisastersCatchDefects(t *testing.T) {
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"skipped epochs are ignored": {patch{
			"internal/control/force.go",
			"next.SkipsEpochs = true",
			"next.SkipsEpochs = false",
		}, "TestSeededForcedFailoverPastUnknownEpochs", "although cluster b has not shipped"},
		"a restore ignores collected deletes": {patch{
			"internal/replication/restore/restore.go",
			"len(collected.Deletes.Keys) > 0",
			"false",
		}, "TestSeededShardRestore", "the clusters differ"},
		"a restore trusts its packs": {patch{
			"internal/replication/restore/bodies.go",
			"copier.ReplaceBodies(ctx, lost)",
			"copier.ReplaceBodies(ctx, lost[:0])",
		}, "TestSeededShardRestore", "not known to be at full strength"},
	} {
		t.Run(name, func(t *testing.T) {
			output, _ := test.runGo(t, "test", "-vet=off", "-run", "^"+test.testName+"$", "./internal/tools/simulation")
			if !strings.Contains(string(output), test.expectedOutput) {
				t.Fatalf("%s did not fail with %q:\n%.4000s", test.testName, test.expectedOutput, output)
			}
		})
	}
}
