//go:build defects

package defects_test

import "testing"

func TestSimulationCatchesDefectsOfPurgesAndUploads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		expectedOutput string
	}{
		"a purge spares unseen keys": {patch{
			"internal/shard/record.go", "object.MaxVersion(stable, r.Record.Content.Version)", "stable",
		}, "violations in"},
		"parts do not ship": {patch{
			"internal/shard/upload.go", "return StatusApplied, tx.writeRecord(row, record, time)",
			"tx.state.Version.Sequence++; record.SetVersions(object.AllRegisters, tx.state.Version); return StatusApplied, tx.replaceRecord(row, &record, rowstore.Body{})",
		}, "lacks the acknowledged part"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireSeededFailure(t, "TestPurgesAndUploadsAcrossEpochs", test.expectedOutput)
		})
	}
}

func TestShardTestsCatchDefectsOfPurgesAndUploads(t *testing.T) {
	t.Parallel()
	const histories, resurrected = "TestPrefixHistoriesThatNeedEachRule", "resurrected"
	const sweep, upload = "internal/shard/sweep.go", "internal/shard/upload.go"
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"a read waits for the sweep": {patch{
			"internal/shard/prefix.go", "case v.state.prefixes.UnsweptCount > 0:", "case false:",
		}, histories, "without the shipped or local write"},
		"a listing uses the longest prefix, not the highest": {patch{
			"internal/shard/prefix.go", "object.MaxVersion(c.getHighest(), progress.Version)", "progress.Version",
		}, histories, "lists"},
		"a prefix tombstone is collected before its sweep": {patch{
			"internal/shard/tombstone.go", "err != nil || isUnswept", "err != nil && isUnswept",
		}, histories, resurrected},
		"a newer prefix tombstone does not restart the sweep": {patch{sweep, "progress.Version != step.Version", "false"}, histories, resurrected},
		"the sweep skips tombstones": {patch{
			sweep, "row.storedVersion == row.Record.Content.Version", "row.storedVersion == row.Record.Content.Version || row.body.IsEmpty()",
		}, histories, resurrected},
		"the sweep removes records above the stable version": {patch{
			sweep, "row.Record.GetLatestVersion().After(tx.state.Stable)", "false",
		}, histories, "is not a tombstone at or below the stable version"},
		"the sweep leaves a kept record unchanged": {patch{sweep, "tx.replaceRecord(row, &row.Record, rowstore.Body{})", "nil"}, histories, resurrected},
		"an upload ends before its object arrives": {patch{
			upload, "if !isCompletion(record) {", "if true {",
		}, "TestUploadStaysOpenOnThePeerUntilItsObjectArrives", "expected open = true"},
		"a merged object leaves its upload open": {patch{
			upload, "content.Upload == nil ||", "content.Upload == nil || true ||",
		}, "TestCompletedObjectEndsItsUploadOnThePeer", "expected open = false"},
		"blobs do not count references": {patch{
			"internal/shard/blob.go", "blob.ExtraReferenceCount++", "",
		}, "TestUploadContinuesAfterFailoverAndShipsEachBlobOnce", "expected readable = true"},
		"a new object stays in a cached empty range": {patch{
			"internal/shard/record.go", "tx.emptyRanges.recordCreation(row.key)", "",
		}, "TestListingReadsEachRunOfTombstonesOnce", "listed"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, "./internal/shard", test.testName, test.expectedOutput)
		})
	}
}
