package history

import (
	"cmp"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestOnlyARevocationAfterAForcedFailoverMayOvertakeAnEdit(t *testing.T) {
	const forcedEpoch = 2003
	for name, test := range map[string]struct {
		epoch, contentEpoch                     object.Epoch // The defaults are forcedEpoch and 1.
		writtenACL, shownACL                    Value
		overtakesUpload, isDrained, hasNoUpload bool
		isAccepted                              bool
	}{
		"revocation":                {isAccepted: true},
		"revoking part of a grant":  {writtenACL: PublicACL, isAccepted: true},
		"grant":                     {writtenACL: PublicACL, shownACL: PublicACL},
		"overtaken upload":          {overtakesUpload: true},
		"after the drain":           {isDrained: true},
		"ordinary failover":         {epoch: 3},
		"no later upload":           {hasNoUpload: true},
		"content of the same epoch": {contentEpoch: forcedEpoch},
	} {
		t.Run(name, func(t *testing.T) {
			epoch := cmp.Or(test.epoch, forcedEpoch)
			upload, overtaken, acl := makeWrite(Put, 1, cmp.Or(test.contentEpoch, 1), 1), makeWrite(PutTags, 2, epoch, 2), makeWrite(PutACL, test.writtenACL, epoch, 3)
			if test.overtakesUpload {
				overtaken = makeWrite(Put, 2, epoch, 2)
			}
			overtaken.IsDrained, acl.IsDrained = test.isDrained, test.isDrained
			operations := []Operation{upload, overtaken, acl}
			if !test.hasNoUpload {
				operations = append(operations, makeWrite(Put, 3, epoch, 4))
			}
			read := makeRead(clusterB, upload, acl)
			read.Values[ACLIndex] = test.shownACL
			report := checkSequence(Options{}, append(operations, read))
			isRejected := slices.ContainsFunc(report.Violations, func(violation Violation) bool { return violation.Rule == RuleAtomicity })
			if (test.isAccepted && report.ViolationCount > 0) || (!test.isAccepted && !isRejected) {
				t.Errorf("the report is %v; acceptance is expected: %t", report.GetError(), test.isAccepted)
			}
		})
	}
}

func TestOnlyALaggingReadMayLackTheGrantOfAKeyEdit(t *testing.T) {
	const forcedEpoch = 2003
	upload, grant := makeWrite(Put, PrivateACL, 1, 1), makeWrite(PutACL, PublicACL, forcedEpoch, 1)
	for name, test := range map[string]struct {
		read       Operation
		isAccepted bool
	}{
		"standby":             {makeRead(clusterB, upload, grant), true},
		"cluster of the edit": {makeRead(clusterA, upload, grant), false},
		"drained primary":     {makePrimaryRead(forcedEpoch+1, true, upload, grant), false},
		"final read":          {makeFinalRead(clusterB, upload, grant), false},
	} {
		t.Run(name, func(t *testing.T) {
			test.read.Values[ACLIndex] = PrivateACL
			report := checkSequence(Options{}, []Operation{upload, grant, withOutcome(Unknown, makeWrite(Put, 3, forcedEpoch, 2)), test.read})
			isRejected := slices.ContainsFunc(report.Violations, func(violation Violation) bool { return violation.Rule == RuleProvenance })
			if isRejected == test.isAccepted {
				t.Errorf("the report is %v; acceptance is expected: %t", report.GetError(), test.isAccepted)
			}
		})
	}
}
