package keysearch

import (
	"cmp"
	"net/http"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The oracle's rules for an unsettled key: which writes may be refused, and what a write has only copied.

// startDeploymentAt is startDeployment at a cluster version. Under release.VersionKeyUnits no write is refused for
// its unsettled key. Such writes can still be in a backlog, so every history with a refusal also runs under that version.
func startDeploymentAt(t *testing.T, clusterVersion release.ClusterVersion) *deployment {
	d := startDeployment(t)
	configuration := *d.control.configuration.Load()
	configuration.ClusterVersion = clusterVersion
	d.control.configuration.Store(&configuration)
	return d
}

// describeUnsettledWrite sets the fields of w that follow from the epoch and from w.found.
func (e *execution) describeUnsettledWrite(w *committedWrite) {
	for _, other := range e.writes {
		if other.derivesTarget && other.epoch == e.control.configuration.Load().Epoch && other.found.hasSameContent(w.found) {
			w.hasFoundStrictACL = w.hasFoundStrictACL || other.version == w.found.aclVersion
			w.hasFoundStrictTags = w.hasFoundStrictTags || other.label == w.found.tags
		}
	}
	configuration := e.control.configuration.Load()
	w.hasUndrainedEpoch = configuration.HasUndrainedEpoch()
	w.epoch, w.mayHaveVersions = configuration.Epoch, w.versioning != "" || configuration.HasUndrainedSkippedEpoch()
	if configuration.ClusterVersion < release.VersionSettledKeys {
		w.found.digest = 0 // That version has no rule for a restated digest, so the write omits it.
		return
	}
	if !configuration.HasUndrainedEpoch() || w.found.body == 0 {
		return
	}
	origin := cmp.Or(w.found.id.Source, w.found.id.Version)
	if w.found.id == object.NullVersionID {
		origin = e.writes[w.found.body-1].version
	}
	if w.mayBeUnsettled = origin.Epoch < w.epoch; !w.mayBeUnsettled {
		return
	}
	var previous *committedWrite // The reset that the found ACL continues.
	if index := slices.IndexFunc(e.writes, w.found.hasACLOf); index >= 0 {
		previous = e.writes[index].reset
	}
	if e.hasLinkEvent && !w.found.hasResetGrants { // The key may have been settled at the copy, which only the cluster knows.
		previous = nil
	}
	switch isPrivateCopy := w.action == actionCopy && w.acl == aclPrivate; {
	case isPrivateCopy && w.found.acl != aclPrivate:
		w.reset = w
	case isPrivateCopy, w.isDocument && previous != nil && w.acl != aclPrivate && w.acl&^previous.found.acl == 0:
		w.reset = previous
	}
}

// hasACLOf reports whether w, or its key edit, set the ACL of v.
func (v version) hasACLOf(w *committedWrite) bool {
	return w.version == v.aclVersion || (w.action == actionCopy && w.addedID != object.NullVersionID && w.version == v.aclVersion.GetPrevious())
}

// restatesReset reports whether w is the last request of "s3cmd modify".
func (w *committedWrite) restatesReset() bool { return w.isDocument && w.reset != nil }

// restatesDigest reports whether w is a self-copy with the digest header that it found.
func (w *committedWrite) restatesDigest() bool { return w.copiesDigest && w.found.digest != 0 }

// mayRefuse reports whether response is a refusal that the rules for an unsettled key allow for w.
func (c *checker) mayRefuse(w *committedWrite, response *s3client.Response, canPull bool) bool {
	if response.Header.StatusCode() == http.StatusPreconditionFailed { // The drain may just have replaced the restated grants.
		isPeerWrite := func(other *committedWrite) bool { return other.site != w.site && other.label > c.cuts[0] }
		return c.mayRefuseReplacedGrants(w) || (w.restatesReset() && c.replaced[w.site].hasReceived && slices.ContainsFunc(c.writes, isPeerWrite))
	}
	if w.isStrict && w.found.body == 0 { // It replaces NoSuchKey.
		return string(response.FindElement("Code")) == "SlowDown"
	}
	isSettledByPull := canPull && string(response.Header.Peek(pulledHeader)) != "incomplete" && !c.hasSkippedEpoch
	switch {
	case string(response.FindElement("Code")) != "SlowDown" || !w.mayBeUnsettled || isSettledByPull:
		return false
	case w.user == guestName:
		return w.action == actionSetTags || w.acl&^w.found.acl != 0
	case w.removesVersion():
		return w.found.id == object.NullVersionID && slices.ContainsFunc(c.writes, func(other *committedWrite) bool {
			return other.action == actionCopy && other.addedID.Source != object.Version{} && other.found.hasSameContent(w.found)
		})
	}
	return w.restatesReset() && (w.mayHaveVersions || w.reset.epoch != w.epoch)
}

// checkDigests requires that no version has the digest header of other bytes.
func (c *checker) checkDigests(site topology.Site, actual versionList) {
	for _, v := range actual {
		if v.digest != 0 && v.digest != v.body {
			c.reportViolation(propertyIntegrity, "cluster %s holds %v with the digest of body %d", site, v, v.digest)
		}
	}
}

func TestCheckerAcceptsRefusalOnlyWhereARuleAllowsIt(t *testing.T) {
	shared := version{id: object.NullVersionID, body: 1, acl: aclPublic | aclGuest}
	reset := &committedWrite{found: shared}
	for name, test := range map[string]struct {
		step               string
		write              committedWrite
		isSettled, canPull bool
		isAccepted         bool
	}{
		"grantee's tags":       {step: "guest-tag", isAccepted: true},
		"settled key":          {step: "guest-tag", isSettled: true},
		"complete pull":        {step: "guest-tag", canPull: true},
		"grantee's revocation": {step: "guest-set-guest"},
		"owner's tags":         {step: "tag"},
		"owner's ACL":          {step: "set-public"},
		"owner's self-copy":    {step: "copy-public"},
		"uncopied version":     {step: "delete@null"},
		"document":             {step: "document-public", write: committedWrite{mayHaveVersions: true}},
		"unversioned s3cmd":    {step: "document-public", write: committedWrite{reset: reset}},
		"versioned s3cmd":      {step: "document-public", write: committedWrite{reset: reset, mayHaveVersions: true}, isAccepted: true},
	} {
		var c checker
		w, response := &test.write, &s3client.Response{Body: []byte("<Error><Code>SlowDown</Code></Error>")}
		w.step, w.found, w.mayBeUnsettled = parseHistory(test.step)[0], shared, !test.isSettled
		response.Header.SetStatusCode(http.StatusServiceUnavailable)
		if c.checkWriteStatus(w, response, test.canPull); (c.violation == nil) != test.isAccepted {
			t.Errorf("%s: the violation is %v, expected isAccepted=%t", name, c.violation, test.isAccepted)
		}
	}
}
