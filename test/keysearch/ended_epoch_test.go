package keysearch

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/s3client"
)

// restatesResetOfEndedEpoch reports whether w is the last request of "s3cmd modify", and an epoch has ended since its self-copy.
func (c *checker) restatesResetOfEndedEpoch(w *committedWrite) bool {
	index := slices.IndexFunc(c.writes, w.found.hasACLOf)
	if !w.isDocument || !w.found.hasResetGrants || index < 0 || c.writes[index].reset == nil {
		return false
	}
	previous := c.writes[index]
	return previous.epoch < w.epoch && w.acl&^previous.reset.found.acl == 0 && w.acl&^w.found.acl != 0
}

// requirePreconditionFailure reports a violation unless response, that of w, has status 412.
func (c *checker) requirePreconditionFailure(w *committedWrite, response *s3client.Response) {
	if status := response.Header.StatusCode(); status != http.StatusPreconditionFailed {
		c.reportViolation(propertyPrivacy, "%s restates the grants that an ended epoch removed from %v, and has status %d, expected 412", w.name, w.found, status)
	}
}

func TestACLDocumentAfterTheEpochOfItsResetPublishesNothing(t *testing.T) {
	for _, setup := range []string{"put-public", "enable put-public", "put-public suspend"} {
		synctest.Test(t, func(t *testing.T) {
			c, d := parseCandidate(setup+" | put-private failover copy-private failover pull document-public"), startDeployment(t)
			if found := d.runHistory(c.setup, c.steps, false).violation; found != nil {
				t.Errorf("%q violates %s: %s", c, found.property, found.detail)
			}
			if current := d.readVersions(d.control.getPrimary()).getVersion(object.CurrentVersionID); current.isPublic() {
				t.Errorf("after %q, the current version is %v, expected a private one", c, current)
			}
		})
	}
}
