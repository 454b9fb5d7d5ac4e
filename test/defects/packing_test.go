//go:build defects

package defects_test

import "testing"

func TestPackingDefectsAreCaught(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"a relocation over newer content": {patch{
			"internal/shard/relocation.go",
			"stored.Version == r.Version && stored.Body.CRC == r.To.CRC && ",
			"",
		}, "./test/simulation", "TestOverwritesDuringPackingAreKept", "expected the latest body"},
		"a trimmed manifest leaves the original readable": {patch{
			"internal/shard/manifest_update.go",
			"usage.Manifest.Key = pack.Key{}",
			"",
		}, "./test/simulation", "TestCompactErasesDeletedObjects", "is not erased"},
		"a log copy is released for a degraded pack": {patch{
			"internal/shard/relocation.go",
			"!layout.IsComplete()",
			"layout == nil",
		}, "./internal/shard", "TestBodyIsNotRelocatedToDegradedPack", "released for a degraded pack"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput)
		})
	}
}
