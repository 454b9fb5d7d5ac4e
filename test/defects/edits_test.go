//go:build defects

package defects_test

import "testing"

func TestChaosCatchesDefectsOfEdits(t *testing.T) {
	for name, defect := range map[string]patch{
		"an edit of an absent key fails": {"internal/shard/edit.go", "w.EditFlags&EditAllowsAbsentKey == 0", "true"},
		"a conditional edit is unbound":  {"internal/shard/edit.go", "w.EditFlags&EditBound != 0", "false"},
		"a self-copy grants again":       {"internal/object/acl.go", "len(requested) > 0 &&", "false &&"},
		"a merge ignores dates":          {"internal/shard/merge.go", "!m.IsLegacy && offer.Key.IsObjectOrVersion()", "false"},
		"nothing is retained":            {"internal/shard/retained.go", "if superseded == 0 {", "if true {"},
	} {
		t.Run(name, func(t *testing.T) { defect.requireChaosViolation(t, []string{"failback", "jump-clock"}) })
	}
}

func TestShardTestsCatchDefectsOfRetentionAndDates(t *testing.T) {
	t.Parallel()
	const histories, retention = "TestHistoriesThatNeedEachRule", "TestSupersededUploadIsRetainedWhicheverDirectionShipsFirst"
	const dates = "TestSlowClockDoesNotRepeatADate"
	for name, test := range map[string]struct {
		patch
		testName, expectedOutput string
	}{
		"an edit of an absent key ignores the stable version": {patch{
			"internal/shard/edit.go", "row.assumeTombstone(tx.state.Stable)", "row.assumeTombstone(object.Version{})",
		}, histories, "regressed"},
		"a merge retains nothing": {patch{
			"internal/shard/retained.go", "row.DirtyPosition == 0 ||", "true ||",
		}, retention, `expected "unshipped"`},
		"an acknowledgement retains nothing": {patch{
			"internal/shard/retained.go", "entry.GetEpoch() == 0 ||", "true ||",
		}, retention, `expected "unshipped"`},
		"drained content keeps the date": {patch{
			"internal/object/last_modified.go", "case isReplaced &&", "case false &&",
		}, histories, "has the date"},
		"a new date is not shipped": {patch{
			"internal/shard/merge.go", "if effect.mustShip {", "if false {",
		}, histories, "has the date"},
		"a shared date validates": {patch{
			"internal/control/date_validation.go", "isExact && issued.IsShared,", "",
		}, "TestOverwriteWithinOneSecondNeverValidatesOtherContent", "validates content"},
		"collection forgets a date": {patch{
			"internal/shard/collected_dates.go", "latest < now {", "latest < 0 {",
		}, dates, "validates content"},
		"an undrained epoch's dates are ignored": {patch{
			"internal/control/date_validation.go", "return epoch.State == EpochUndrained &&", "return false &&",
		}, dates, "validates content"},
	} {
		t.Run(name, func(t *testing.T) { test.requireTestFailure(t, "./internal/shard", test.testName, test.expectedOutput) })
	}
}
