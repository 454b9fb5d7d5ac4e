package history

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestOnlyARevocationAfterAForcedFailoverMayOvertakeAnEdit(t *testing.T) {
	const forcedEpoch = 2003
	for name, test := range map[string]struct {
		epoch       object.Epoch
		overtaken   Kind
		acl         Value
		isDrained   bool
		isViolation bool
	}{
		"revocation":        {epoch: forcedEpoch, overtaken: PutTags},
		"grant":             {epoch: forcedEpoch, overtaken: PutTags, acl: PublicACL, isViolation: true},
		"overtaken upload":  {epoch: forcedEpoch, overtaken: Put, isViolation: true},
		"after the drain":   {epoch: forcedEpoch, overtaken: PutTags, isDrained: true, isViolation: true},
		"ordinary failover": {epoch: 3, overtaken: PutTags, isViolation: true},
	} {
		t.Run(name, func(t *testing.T) {
			upload := makeWrite(Put, 1, 1, 1)
			overtaken, acl := makeWrite(test.overtaken, 2, test.epoch, 1), makeWrite(PutACL, test.acl, test.epoch, 2)
			overtaken.IsDrained, acl.IsDrained = test.isDrained, test.isDrained
			report := checkSequence(Options{}, []Operation{upload, overtaken, acl, makeRead(clusterB, upload, acl)})
			if isViolation := report.ViolationCount > 0; isViolation != test.isViolation || isViolation && report.Violations[0].Rule != RuleAtomicity {
				t.Errorf("the report is %v; a violation of atomicity is expected: %t", report.GetError(), test.isViolation)
			}
		})
	}
}
