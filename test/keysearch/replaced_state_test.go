package keysearch

import (
	"net/http"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The oracle's rules for grants that the drain has just replaced. Every history is shorter than the window in which they count.

// replacedGrants is what the merges of one cluster have done to the ACLs that it showed.
type replacedGrants struct {
	hasReceived bool // A message has reached the cluster while it was the primary, or it could pull.
	hasMerged   bool // A merge has changed the key while the cluster was the primary.
	wasShown    [aclPublic | aclGuest + 1]bool
	// latest is the ACL that the last change removed from the current version, if that was such a merge. Otherwise it is aclPrivate.
	latest acl
}

// recordReplacedGrants must precede checkCluster. isMerge says that no write of site can have caused actual.
func (e *execution) recordReplacedGrants(site topology.Site, actual versionList, isMerge bool) {
	replaced := &e.replaced[site]
	replaced.hasReceived = replaced.hasReceived || (isMerge && site == e.control.getPrimary() && e.hasLinkEvent)
	if replaced.hasReceived && actual.getVersion(object.CurrentVersionID).hasResetGrants {
		replaced.hasMerged = true // What a merge replaces beneath a reset is not shown.
	}
	if slices.EqualFunc(e.shown[site], actual, version.isEqual) && isMerge {
		return
	}
	for _, v := range actual {
		replaced.wasShown[v.acl] = true
	}
	replaced.latest = aclPrivate
	if isMerge && site == e.control.getPrimary() && e.control.configuration.Load().ClusterVersion >= release.VersionSettledKeys {
		replaced.hasMerged = true
		if before, after := e.shown[site].getVersion(object.CurrentVersionID), actual.getVersion(object.CurrentVersionID); after.body != 0 && before.acl != after.acl {
			replaced.latest = before.acl
		}
	}
}

// mayRestateReplacedGrants reports whether a merge may have replaced the grants that w states.
func (c *checker) mayRestateReplacedGrants(w *committedWrite) bool {
	replaced := &c.replaced[w.site]
	// A merge may change nothing that the cluster shows, if its own self-copy has already removed those grants.
	mayHideMerge := replaced.hasReceived && slices.ContainsFunc(c.writes, func(other *committedWrite) bool {
		return other.site == w.site && other.reset == other && other.found.acl == w.acl
	})
	matchesReplacedGrants := (replaced.hasMerged || mayHideMerge || c.followsOwnBacklog(w)) && replaced.wasShown[w.acl]
	return (matchesReplacedGrants || c.mayFollowDrainedPurge(w)) && w.acl != aclPrivate && w.acl != w.found.acl
}

// mayBeOwnBacklog reports whether other is a write of an earlier epoch of the cluster of w that the peer may have lacked as the primary.
func (c *checker) mayBeOwnBacklog(w, other *committedWrite) bool {
	return other.site == w.site && other.epoch < w.epoch && other.label > c.cuts[0] && !other.wasShippedInEpoch
}

func (c *checker) followsOwnBacklog(w *committedWrite) bool {
	return slices.ContainsFunc(c.writes, func(other *committedWrite) bool { return c.mayBeOwnBacklog(w, other) })
}

// mayFollowDrainedPurge reports whether w, which has no condition, has found an upload of an earlier epoch
// that follows a purge which a primary has lacked. Any grants then count as replaced.
func (c *checker) mayFollowDrainedPurge(w *committedWrite) bool {
	if w.isBound || w.found.body == 0 {
		return false
	}
	isRecentPurge := func(other *committedWrite) bool {
		return other.action == actionPurge && ((other.site != w.site && c.replaced[w.site].hasReceived) || c.mayBeOwnBacklog(w, other))
	}
	return c.writes[w.found.body-1].epoch < w.epoch && slices.ContainsFunc(c.writes[:w.found.body], isRecentPurge)
}

// mayRefuseReplacedGrants reports whether w may get 412 although it has no condition.
func (c *checker) mayRefuseReplacedGrants(w *committedWrite) bool {
	hasWrite := func(matches func(*committedWrite) bool) bool { return slices.ContainsFunc(c.writes, matches) }
	switch {
	case w.action == actionCopy:
		return false
	case w.namedID == object.NullVersionID:
		isGranting := w.action == actionSetTags || (w.action == actionSetACL && w.acl != aclPrivate)
		if !isGranting || w.isBound || w.found.body == 0 {
			return false
		}
		upload := c.writes[w.found.body-1]
		return (upload.site != w.site && c.replaced[w.site].hasMerged) || c.mayBeOwnBacklog(w, upload)
	case w.isDocument && w.acl&^w.found.acl != 0 && (c.mayFollowDrainedPurge(w) || (c.followsOwnBacklog(w) && c.replaced[w.site].wasShown[w.acl])):
		return true
	}
	// The merge changes nothing that a cluster shows if the copy has already made the object private.
	followsCopy := hasWrite(func(other *committedWrite) bool { return other.action == actionCopy }) // A failover may separate the two.
	followsPeer := hasWrite(func(other *committedWrite) bool { return other.site != w.site && other.label > c.cuts[0] })
	return w.isDocument && w.acl != aclPrivate && c.replaced[w.site].wasShown[w.acl] && followsCopy && followsPeer && c.replaced[w.site].hasReceived
}

// describeCommittedCopy limits w to the grants that it found, if the version that it has written shows
// exactly that intersection. It requires the intersection for the grants that were replaced last.
func (e *execution) describeCommittedCopy(w *committedWrite) {
	if w.action != actionCopy || !e.mayRestateReplacedGrants(w) {
		return
	}
	written := e.readVersions(w.site).getVersion(w.addedID)
	switch intersection := w.acl & w.found.acl; {
	case written.acl == intersection && intersection == w.found.acl:
		w.losesGrants = true
	case written.acl == intersection: // It revokes the other grants, as if it had stated the intersection.
		w.step = new(*w.step)
		w.acl = intersection
		e.describeUnsettledWrite(w)
	case !w.isBound && w.acl == e.replaced[w.site].latest:
		e.reportViolation(propertyPrivacy, "%s has restated the grants that the drain had just replaced in %v", w.name, w.found)
	}
}

// startMultipartCopy copies the found version of w in one part, and returns the completion that has the effect of selfCopy.
func (e *execution) startMultipartCopy(w *committedWrite, selfCopy *s3client.Request) *s3client.Request {
	creation, part := &s3client.Request{Method: http.MethodPost, Query: "uploads="}, &s3client.Request{Method: http.MethodPut}
	for _, header := range selfCopy.Headers {
		if header.Name == "x-amz-copy-source" {
			part.Headers = append(part.Headers, header)
		} else if header.Name != "x-amz-metadata-directive" {
			creation.Headers = append(creation.Headers, header)
		}
	}
	if w.found.tags != 0 {
		creation.Headers = append(creation.Headers, s3client.Header{Name: "x-amz-tagging", Value: labelName + "=" + strconv.Itoa(w.found.tags)})
	}
	created := e.sendRequest(ownerName, creation, object.CurrentVersionID)
	require.NoError(e.t, created.CheckStatus())
	query := "uploadId=" + string(created.FindElement("UploadId"))
	part.Query = "partNumber=1&" + query
	copied := e.sendRequest(ownerName, part, object.CurrentVersionID)
	if copied.CheckStatus() != nil {
		return part // It fails again, as CopyObject would.
	}
	body := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + string(copied.FindElement("ETag")) + "</ETag></Part></CompleteMultipartUpload>"
	return &s3client.Request{Method: http.MethodPost, Query: query, Body: []byte(body)}
}

// The search reads the key before each copy, so none of its copies pulls.
func TestSelfCopyKeepsTheRevocationThatItPullsDuringAnUpgrade(t *testing.T) {
	for _, clusterVersion := range []release.ClusterVersion{release.VersionKeyUnits, release.VersionSettledKeys} {
		synctest.Test(t, func(t *testing.T) {
			c := parseCandidate("enable put-public | set-private failover")
			e := startDeploymentAt(t, clusterVersion).startExecution(c.setup, false)
			for _, s := range c.steps {
				e.runStep(s)
			}
			e.canPull = true
			response := e.sendRequest(ownerName, parseHistory("copy-public")[0].makeRequest(len(e.writes)+1, ""), object.CurrentVersionID)
			require.NoError(t, response.CheckStatus())
			if versions := e.readVersions(e.control.getPrimary()); len(versions) != 2 || slices.ContainsFunc(versions, version.isPublic) {
				t.Errorf("under cluster version %d the primary holds %v, expected two private versions", clusterVersion, versions)
			}
		})
	}
}

// The peer had every change before it became the primary, so no client has read a stale state, although the epoch was undrained at first.
func TestChangeThatShippedInItsEpochReplacesNoState(t *testing.T) {
	for _, setup := range []string{"put-public", "enable put-public"} {
		for _, changes := range []string{"set-private", "put-private", "purge put-private"} {
			for _, grant := range []string{"copy-public", "document-public", "set-public"} {
				synctest.Test(t, func(t *testing.T) {
					c := parseCandidate(setup + " | " + changes + " collect failover failover " + grant)
					if found := startDeployment(t).runHistory(c.setup, c.steps, false).violation; found != nil {
						t.Errorf("%q violates %s: %s", c, found.property, found.detail)
					}
				})
			}
		}
	}
}
