package importer

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestComparisonAccountsForEveryAbsentVersion(t *testing.T) {
	// The import has given the three versions the sequence numbers 11 to 13.
	key := sourceKey{Name: "key", Versions: []sourceVersion{{ID: "v3", ETag: "3"}, {ID: "v2", ETag: "2"}, {ID: nullVersionID, ETag: "1"}}}
	v2, v3, users := object.Version{Epoch: 1, Sequence: 12}, object.Version{Epoch: 1, Sequence: 13}, object.Version{Epoch: 1, Sequence: 14}
	current := []shard.ImportedVersion{{Info: object.VersionInfo{Version: v3, Flags: object.ContentHasVersionID}, ETag: "3"}}
	for name, testCase := range map[string]struct {
		stored   []shard.ImportedVersion
		removals shard.ImportRemovals
		expected Outcome
	}{
		"older ones removed":        {current, shard.ImportRemovals{Versions: []object.Version{v2}, ReplacesNull: true}, OutcomeChanged},
		"one removed and one lost":  {current, shard.ImportRemovals{Versions: []object.Version{v2}}, OutcomeDifferent},
		"a user's own one removed":  {current, shard.ImportRemovals{Versions: []object.Version{users}, ReplacesNull: true}, OutcomeDifferent},
		"all removed":               {nil, shard.ImportRemovals{Versions: []object.Version{v3, v2}, Imported: v2, ReplacesNull: true, HasImported: true}, OutcomeSkipped},
		"current one lost":          {nil, shard.ImportRemovals{Versions: []object.Version{v2}, Imported: v2, ReplacesNull: true, HasImported: true}, OutcomeDifferent},
		"null removed, others lost": {nil, shard.ImportRemovals{ReplacesNull: true, HasImported: true}, OutcomeDifferent},
		"never imported":            {nil, shard.ImportRemovals{Versions: []object.Version{users}}, OutcomeSkipped},
	} {
		state := shard.ImportState{HasRecord: true, HasUserChange: true, MayLackVersions: true, Versions: testCase.stored, Removals: &testCase.removals}
		if report := compareKey(gateway.Bucket{Bucket: new(control.Bucket)}, &key, &state); report.Outcome != testCase.expected {
			t.Errorf("%s: the outcome is %s, expected %s", name, report.Outcome, testCase.expected)
		}
	}
}
