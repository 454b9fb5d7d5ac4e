package history

import (
	"net/http"
	"testing"
	"time"
)

func TestSelfCopyLosesOnlyGrantsThatADrainMayHaveJustReplaced(t *testing.T) {
	public, revocation := makeWrite(PutWithMetadata, PublicACL, 1, 1), makeWrite(PutACL, PrivateACL, 1, 2)
	private, otherGrant, laterRevocation := makeWrite(PutWithMetadata, 3, 1, 1), makeWrite(PutACL, 2, 1, 2), makeWrite(PutACL, PrivateACL, 2, 1)
	private.Values[ACLIndex] = PrivateACL
	keepACL := func(kept Operation) Operation {
		selfCopy := makeWrite(ReplaceHeaders, PublicACL, 2, 5)
		selfCopy.SetEditedVersions(kept.Versions)
		return selfCopy
	}
	refused := withOutcome(Refused, makeWrite(ReplaceHeaders, PublicACL, 2, 5))
	refused.Status = http.StatusPreconditionFailed
	drainedRead := makePrimaryRead(2, true, public, revocation)
	for name, test := range map[string]struct {
		operations []Operation
		interval   time.Duration
		isValid    bool
	}{
		"drained revocation":        {[]Operation{public, revocation, drainedRead, keepACL(revocation)}, time.Second, true},
		"refusal beside a grant":    {[]Operation{public, otherGrant, refused}, time.Second, true},
		"after the window":          {[]Operation{public, revocation, drainedRead, keepACL(revocation)}, 2 * replacedGrantsWindow, false},
		"revocation of this epoch":  {[]Operation{public, laterRevocation, keepACL(laterRevocation)}, time.Second, false},
		"never granted":             {[]Operation{private, keepACL(private)}, time.Second, false},
		"other grant left in force": {[]Operation{public, otherGrant, keepACL(otherGrant)}, time.Second, false},
		"refusal without a change":  {[]Operation{public, refused}, time.Second, false},
	} {
		recorded := New()
		for index, operation := range test.operations {
			operation.Start = time.Duration(index) * test.interval
			operation.End = operation.Start + time.Millisecond
			recorded.Append(operation)
		}
		if report := Check(recorded, Options{SearchLinearizations: true, SkipFinalState: true}); (len(report.Violations) == 0) != test.isValid {
			t.Errorf("%s: the violations are %v, expected a valid history: %t", name, report.Violations, test.isValid)
		}
	}
}
