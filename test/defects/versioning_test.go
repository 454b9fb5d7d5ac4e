//go:build defects

package defects_test

import "testing"

var currentVersionIgnoresMarkers = patch{
	"internal/shard/version_read.go", "newest = record.Content.Version\n", "if !record.HasContent() { return true }\nnewest = record.Content.Version\n",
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
			"internal/shard/key_edit.go", "w.writeKeyEdit(tx, base, registers)", "func(object.Registers) error { return nil }(registers)",
		}, "has the tag"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, "./internal/tools/simulation", "TestVersionsAcrossEpochs", test.expectedOutput)
		})
	}
}

func TestUnitTestsCatchDefectsOfVersioning(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"the sweep skips versions": {patch{
			"internal/shard/sweep.go", "makeRecordKey(prefix.MakeVersionPrefix()), ", "",
		}, "./internal/shard", "TestVersionsConvergeUnderDelayedAndRepeatedOffers", "ends with versions"},
		"no fence after versioning is enabled": {patch{
			"internal/gateway/versioning.go", "configuration.CatalogRevision-1", "0",
		}, "./internal/gateway", "TestStaleNodeNeitherOverwritesNorHidesVersions", "expected"},
		"the delete of a version overtakes its successor": {patch{
			"internal/shard/version_removal.go", "offer.CurrentVersion == nil ||", "true ||",
		}, "./internal/replication", "TestDeleteOfAVersionWaitsForItsSuccessor", "the standby regressed"},
		"a pull keeps a version that the peer has deleted": {patch{
			"internal/replication/puller.go", "isMerged && query.Key.IsCurrentVersion()", "false",
		}, "./internal/replication", "TestReadPullsTheCurrentVersion", "expected"},
	} {
		t.Run(name, func(t *testing.T) {
			test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput)
		})
	}
}
