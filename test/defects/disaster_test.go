//go:build defects

package defects_test

import (
	"strings"
	"testing"
)

func TestSimulatedDisastersCatchDefects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"skipped epochs are ignored": {patch{
			"internal/control/epoch.go",
			"if c.SkipsEpochs {",
			"if false {",
		}, "TestSeededForcedFailoverPastUnknownEpochs", "although cluster b has not shipped"},
		"a restore ignores collected deletes": {patch{
			"internal/recovery/restore/restore.go",
			"len(collected.Deletes.Keys) > 0",
			"false",
		}, "TestSeededShardRestore", "the clusters differ"},
		"a restore trusts its packs": {patch{
			"internal/recovery/restore/bodies.go",
			"copier.ReplaceBodies(ctx, lost)",
			"copier.ReplaceBodies(ctx, lost[:0])",
		}, "TestRestoredShardServesOnlyOnceItHasItsBodies", "a request for a packed body failed"},
	} {
		t.Run(name, func(t *testing.T) {
			if strings.HasPrefix(test.testName, "TestSeeded") {
				test.requireSeededFailure(t, test.testName, test.expectedOutput)
				return
			}
			test.requireTestFailure(t, "./test/simulation", test.testName, test.expectedOutput)
		})
	}
}
