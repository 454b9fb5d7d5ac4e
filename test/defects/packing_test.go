//go:build defects

package defects_test

import "testing"

func TestSimulationCatchesPackingDefects(t *testing.T) {
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"a relocation over newer content": {patch{
			"internal/shard/relocation.go",
			"stored.Version == r.Version && stored.Body.CRC == r.To.CRC && ",
			"",
		}, "TestOverwritesDuringPackingAreKept", "expected the latest body"},
		"a log copy is released for a degraded pack": {patch{
			"internal/storage/pack/layout.go",
			"return l.CountMissing() == 0",
			"return l.CountMissing() <= 1",
		}, "TestLogKeepsBodiesButNoGarbageWithoutFullStrength", "with a degraded cluster"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, "./internal/tools/simulation", test.testName, test.expectedOutput)
		})
	}
}
