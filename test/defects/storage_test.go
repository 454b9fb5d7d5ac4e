//go:build defects

package defects_test

import "testing"

func TestStorageTestsCatchDefects(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"a start trusts the page cache": {patch{
			"internal/storage/segmentlog/recovery.go",
			"rewriteRange(scanner, durableOffset, tail)",
			"scanner.file.SyncData()",
		}, "./internal/storage/segmentlog", "TestRestartAfterFailedFsyncWritesTheRecordsAgain", "only in the page cache"},
		"a damaged replica trusts a bare quorum": {patch{
			"internal/multiraft/confirmation.go",
			"case r.mayLackCommittedTail(summary):",
			"case r.state.isDamaged && summary.membership.hasQuorum(func(node topology.NodeID) bool { return node == r.self || r.hasReplied(node) }):\nisConfirmed = true\ncase r.mayLackCommittedTail(summary):",
		}, "./internal/multiraft", "TestReplicaThatLostItsLastEntryWaitsForTheOtherCopy", "expected no leader"},
		"a damaged replica trusts a bare quorum during an upgrade": {patch{
			"internal/multiraft/confirmation.go",
			" && (!r.state.isDamaged || r.salvage.isLastKnown)",
			"",
		}, "./internal/multiraft", "TestDamagedReplicaWaitsForTheOtherCopyDuringAnUpgrade", "expected no leader"},
	} {
		t.Run(name, func(t *testing.T) { test.requireTestFailure(t, test.packagePath, test.testName, test.expectedOutput) })
	}
}
