//go:build defects

package defects_test

import "testing"

// TestInvariantChecksCatchDefects expects the message of the check, which no other assertion of these tests prints.
func TestInvariantChecksCatchDefects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"a new epoch resets the stable version": {patch{
			"internal/shard/state.go", "s.Version = object.Version{Epoch: epoch}", "s.Version, s.Stable = object.Version{Epoch: epoch}, object.Version{}",
		}, "./internal/shard", "TestClustersConvergeOverLossyReorderingLink", "the stable version decreased"},
		"an older epoch is logged": {patch{
			"internal/shard/state.go", "if epoch > s.Version.Epoch {", "if epoch != s.Version.Epoch && epoch > 0 {",
		}, "./internal/shard", "TestHistoriesThatNeedEachRule", "the shard's version decreased"},
		"a merge takes older registers": {patch{
			"internal/object/merge.go", "source.FindNewerRegisters(r))", "source.FindDifferentRegisters(r))",
		}, "./test/keysearch", "TestReplay", "register of row"},
		"a merge drops a bound edit": {patch{
			"internal/object/bound_edit.go", "[...]*Record{local, remote}", "[...]*Record{remote}",
		}, "./internal/shard", "TestClustersConvergeOverLossyReorderingLink", "the bound "},
		"a missing record is no tombstone": {patch{
			"internal/shard/record.go", "object.MaxVersion(stable, r.Record.Content.Version)", "r.Record.Content.Version",
		}, "./internal/shard", "TestHistoriesThatNeedEachRule", "is not above the stable version"},
		"an object that replaced a tombstone is collected": {patch{
			"internal/shard/tombstone.go", "!row.Record.Content.Deleted || ", "",
		}, "./internal/shard", "TestHistoriesThatNeedEachRule", "is not a tombstone at or below"},
		"a second blob reference is not counted": {patch{
			"internal/shard/blob.go", "blob.ExtraReferenceCount++", "",
		}, "./internal/shard", "TestCompletionKeepsOnlyTheListedParts", "blob references of row"},
		"a replaced body stays referenced in its pack": {patch{
			"internal/shard/record.go", "return tx.releaseBody(row.body)", "return nil",
		}, "./test/simulation", "TestCompactErasesDeletedObjects", "ReferenceCount of row"},
		"a pack's live bytes never decrease": {patch{
			"internal/shard/body.go", "usage.LiveBytes += change *", "usage.LiveBytes += max(change, 0) *",
		}, "./internal/shard", "TestPackTableMatchesRows", "LiveBytes of row"},
		"collected pending offers stay counted": {patch{
			"internal/shard/pending.go", "tx.state.PendingCount--", "",
		}, "./test/keysearch", "TestReplay", "PendingCount of row"},
		"a collected ceiling stays counted": {patch{
			"internal/shard/ceiling.go", "tx.state.CeilingCount--", "",
		}, "./internal/shard", "TestCeilingEndsWithTheBodyAndIsCollected", "CeilingCount of row"},
		"a retained copy is not counted": {patch{
			"internal/shard/retained.go", "Record: *record})\n\t\t\tretention.CopyCount++", "Record: *record})\n_ = retention",
		}, "./internal/shard", "TestCoalescedUploadIsRetained", "retained CopyCount"},
		"a deleted held copy stays counted": {patch{
			"internal/shard/held.go", "tx.countHeld(retained, -1)", "tx.countHeld(retained, 0)",
		}, "./internal/shard", "TestPurgeErasesHeldCopiesAndHoldsNothing", "held CopyCount"},
		"a swept object stays in its bucket's usage": {patch{
			"internal/shard/record.go", "tx.setUsage(row, BucketUsage{})", "",
		}, "./internal/shard", "TestUsageCoversOldRecordsAndFollowsPrefixDelete", "Objects of row"},
	} {
		t.Run(name, func(t *testing.T) { test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput) })
	}
}
