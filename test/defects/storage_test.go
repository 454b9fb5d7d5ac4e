//go:build defects

package defects_test

import (
	"strings"
	"testing"
)

func TestStorageTestsCatchDefects(t *testing.T) {
	for name, test := range map[string]struct {
		patch
		packagePath, testName, expectedOutput string
	}{
		"a start trusts the page cache": {patch{
			"internal/storage/segmentlog/recovery.go",
			"rewriteRange(scanner, file, durableOffset, tail)",
			"file.SyncData()",
		}, "./internal/storage/segmentlog", "TestRestartAfterFailedFsyncWritesTheRecordsAgain", "only in the page cache"},
		"a damaged replica trusts a bare quorum": {patch{
			"internal/multiraft/confirmation.go",
			" && (!r.state.isDamaged || r.salvage.isLastKnown)",
			"",
		}, "./internal/multiraft", "TestReplicaThatLostItsLastEntryWaitsForTheOtherCopy", "expected no leader"},
	} {
		t.Run(name, func(t *testing.T) {
			output, _ := test.runGo(t, "test", "-vet=off", "-run", "^"+test.testName+"$", test.packagePath)
			if !strings.Contains(string(output), test.expectedOutput) {
				t.Fatalf("%s did not fail with %q:\n%.4000s", test.testName, test.expectedOutput, output)
			}
		})
	}
}
