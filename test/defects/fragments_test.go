//go:build defects

package defects_test

import "testing"

func TestSimulationCatchesFragmentDefects(t *testing.T) {
	t.Parallel()
	const failedRequest = "a request for a packed body failed"
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"commit before the fragments are synced": {patch{
			"internal/pack/disk/write.go",
			"err := file.SyncData();",
			"err := error(nil);",
		}, "TestAcknowledgedPackSurvivesPowerLoss", failedRequest},
		"an orphan is collected while its commit is in flight": {patch{
			"internal/shard/pack_read.go",
			"&& !isHeld &&",
			"&& (!isHeld || true) &&",
		}, "TestFragmentIsNoOrphanWhileItsCommitIsInFlight", failedRequest},
		"repair ignores redundancy": {patch{
			"internal/pack/fragments/repair.go",
			"cmp.Compare(x.spareCount, y.spareCount)",
			"cmp.Compare(x.number, y.number)",
		}, "TestPackWithFewestSpareFragmentsIsRepairedFirst", "without a spare fragment"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, "./test/simulation", test.testName, test.expectedOutput)
		})
	}
}
