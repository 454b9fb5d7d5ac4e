//go:build defects

package defects_test

import "testing"

var currentVersionIgnoresMarkers = patch{
	"internal/shard/version_read.go", "if isLoaded, err := s.loadCurrentWithoutSnapshot(row, key); isLoaded || err != nil {", `if source, release, err := s.openSnapshot(); err == nil {
defer release()
row.Record = object.Record{}
_ = s.scanNamedVersions(source, key, func(record *object.Record) bool {
	return !record.HasContent() || row.load(source.view, key.MakeVersionKey(record.GetPosition())) != nil
})
err = source.loadNullIfCurrent(row, key)`,
}

var grantReachesNoncurrentVersions = patch{
	"internal/shard/key_edit.go", "isTarget := position == e.target", "isTarget := position == e.target || len(e.record.ACL.Grants) > 0 && position.Compare(e.Found) > 0",
}

var keyEditOmitsACL = patch{
	"internal/shard/key_edit.go", "w.writeKeyEdit(tx, edit, registers)", "w.writeKeyEdit(tx, edit, registers&^object.ACLRegister)",
}

func TestChaosCatchesReadThatIgnoresDeleteMarkers(t *testing.T) {
	currentVersionIgnoresMarkers.requireChaosViolation(t, []string{"jump-clock"})
}

func TestSimulationCatchesDefectsOfVersioning(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		expectedOutput string
	}{
		"the delete of an undrained version does not hold": {patch{
			"internal/shard/version_write.go", "if w.Versioning == VersioningExact {", "if w.Versioning == VersioningExact { if !row.exists { return StatusApplied, nil }",
		}, "shows the removed version"},
		"a delete keeps the null version while versioning is suspended": {patch{
			"internal/shard/version_write.go", "*result.Target = added", "if *result.Target = added; added.Flags == object.ContentIsDeleteMarker { result.Version = added.Version; return StatusApplied, nil }",
		}, "shows the removed version null"},
		"lifecycle ignores its filter": {patch{
			"internal/maintenance/lifecycle_scan.go", "case rules.FindCurrentExpiry(", "case true, rules.FindCurrentExpiry(",
		}, "an expiry hides version"},
		"an edit spares the versions that drain in": {patch{
			"internal/shard/key_edit.go", "w.writeKeyEdit(tx, edit, registers)", "func(object.Registers) error { return nil }(registers)",
		}, "has the tag"},
		// Whether a read sees a revoked version during the drain depends on scheduling, so TestUnitTestsCatchDefectsOfVersioning checks that.
		"a revocation spares the versions that drain in": {keyEditOmitsACL, "has the ACL"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireSeededFailure(t, "TestVersionsAcrossEpochs", test.expectedOutput)
		})
	}
}

func TestSimulationCatchesGrantThatReachesNoncurrentVersions(t *testing.T) {
	grantReachesNoncurrentVersions.requireSeededFailure(t, "TestVersionsAcrossEpochs", "has the ACL 1")
}

func TestUnitTestsCatchDefectsOfVersioning(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"the sweep skips versions": {patch{
			"internal/shard/sweep.go", "makeRecordKey(prefix.MakeVersionPrefix()), ", "",
		}, "./internal/shard", "TestSweepRemovesNamedVersions", "ends with versions"},
		"a grant reaches the noncurrent versions that drain in": {
			grantReachesNoncurrentVersions, "./test/keysearch", "TestReplay/a_grant_reaches_a_noncurrent_version", "violates privacy",
		},
		"a revocation spares the versions that drain in": {
			keyEditOmitsACL, "./test/keysearch", "TestReplay/a_self-copy_misses_an_edit_of_its_removed_null_source", "violates privacy",
		},
		"an edit misses a target beneath the version that it found": {patch{
			"internal/shard/key_history.go", "!h.wasFoundRemoved(edit, stable)", "true",
		}, "./test/keysearch", "TestSearch", "violates convergence"},
		"a change beneath a target spares the self-copies": {patch{
			"internal/shard/hidden_changes.go", " || edits.hasCopyAround(changes.positions)", "",
		}, "./internal/shard", "TestRevocationBeneathATargetReachesTheSelfCopyOfItsVersion", "settleKey changes the record"},
		"the index keeps a removed key edit": {patch{
			"internal/shard/key_edit_index.go", "return tx.updateKeyEditIndex(&row, false)", "return nil",
		}, "./internal/shard", "TestKeyEditIndexIsDeletedWithTheLastKeyEdit", "expected found false"},
		"no fence after versioning is enabled": {patch{
			"internal/gateway/versioning.go", "configuration.CatalogRevision-1", "0",
		}, "./internal/gateway", "TestStaleNodeNeitherOverwritesNorHidesVersions", "expected"},
		"the delete of a version overtakes its successor": {patch{
			"internal/shard/unit_merge.go", "case movesCurrent && isCurrentMissing:", "case false && isCurrentMissing:",
		}, "./internal/replication", "TestDeleteOfAVersionWaitsForItsSuccessor", "the standby regressed"},
		"a pull keeps a version that the peer has deleted": {patch{
			"internal/shard/unit_read.go", "return record.GetLatestVersion().After(r.Shipped) &&", "return !record.Content.Deleted && record.GetLatestVersion().After(r.Shipped) &&",
		}, "./internal/replication", "TestReadPullsTheCurrentVersion", "expected"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput)
		})
	}
}
