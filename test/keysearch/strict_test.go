package keysearch

import (
	"testing"
	"testing/synctest"
)

// The merge changes only the ACL beneath the derived edit, so the last step restates no replaced grant.
func TestMergeBeneathADerivedEditReplacesNoShownGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := parseCandidate("enable put-public | strict-set-public failover strict-set-guest to-primary@1 copy-public")
		if result := startDeployment(t).runHistory(c.setup, c.steps, true); result.violation != nil {
			t.Errorf("%q violates %s: %s", c, result.violation.property, result.violation.detail)
		}
	})
}

func TestSelfCopyKeepsAGrantThatAStrictEditGaveItsSibling(t *testing.T) {
	for _, edits := range []string{"strict-set-public", "strict-set-public strict-set-public", "strict-set-private strict-set-public", "set-private@1 strict-set-public"} {
		synctest.Test(t, func(t *testing.T) {
			c := parseCandidate("enable put-private | strict-set-guest failover collect collect copy-public failover " + edits + " copy-public")
			if found := startDeployment(t).runHistory(c.setup, c.steps, false).violation; found != nil {
				t.Errorf("%q violates %s: %s", c, found.property, found.detail)
			}
		})
	}
}

// The key edit waits for the body of the version that it found, and the copy does not.
func TestSelfCopyArrivesWithTheTagsThatAStrictEditGaveItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := parseCandidate("put-public enable | put-deferred-private failover strict-set-guest failover strict-tag copy-public")
		if found := startDeployment(t).runHistory(c.setup, c.steps, false).violation; found != nil {
			t.Errorf("%q violates %s: %s", c, found.property, found.detail)
		}
	})
}

// The edit applies to a version that lacks its body on cluster A. The bucket is strict only during the edit.
func TestStrictTagEditStillDeniesWhileItsTargetLacksItsBody(t *testing.T) {
	requireNoViolation(t,
		"enable put-private | put-deferred-private failover copy-public put-deferred-private to-standby@1 failover strict-tag failover put-deferred-private")
}
