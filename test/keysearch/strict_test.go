package keysearch

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/testutil/knownbug"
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
	synctest.Test(t, func(t *testing.T) {
		c := parseCandidate("enable put-private | strict-set-guest failover collect collect copy-public failover strict-set-public copy-public")
		var violation error
		if found := startDeployment(t).runHistory(c.setup, c.steps, false).violation; found != nil {
			violation = fmt.Errorf("%q violates %s: %s", c, found.property, found.detail)
		}
		knownbug.ExpectFailure(t, "strict7-03-sibling", violation)
	})
}
