package keysearch

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const pulledHeader = "x-epochstore-pulled"

type property string

const (
	// After the drain, and again after the collection of tombstones, both clusters equal the single store.
	propertyConvergence property = "convergence"
	// After the drain of one upload's edits and self-copies, the current version agrees with a store that has none of the oracle's exceptions.
	propertySerialOrder property = "serial order"
	// At every step, a version is public on a cluster only if it is so at one of the cluster's cuts.
	propertyPrivacy property = "privacy"
	// At every step, a cluster's current version is that of one of its cuts.
	propertyAtomicity property = "atomicity"
	// While the peer is reachable, a request gets the single store's answer, or says "incomplete" and reveals nothing that is private there.
	propertyPull property = "pull"
	// At every step, a version's digest header describes its own bytes.
	propertyIntegrity property = "integrity"
	// No write is refused that the primary's own state permits, except as mayRefuse allows. A refusal has no effect.
	propertyAvailability property = "availability"
	// The drain and the collection of tombstones end.
	propertyTermination property = "termination"
)

type violation struct {
	property property
	detail   string
}

// checker compares the clusters with the oracle.
//
// A cut is a moment at which the clusters could read their backlogs. What a cluster may show at a cut is the single
// store of all its own writes and of the peer's writes before that moment. It never returns to an earlier cut.
type checker struct {
	writes []*committedWrite
	cuts   []int // The number of writes before each.
	// reachedCuts holds indexes in cuts. It is nil until beginChecks.
	reachedCuts map[observable]int
	shown       [topology.ClusterB + 1]versionList // The last state of each cluster.
	received    map[receipt]bool
	violation   *violation // The first one.
	replaced    [topology.ClusterB + 1]replacedGrants
	exposures   [topology.ClusterB + 1]exposure

	// allowsUncovering says that the cluster version refuses no removal for the missing changes beneath it.
	allowsUncovering bool
	hasSkippedEpoch  bool // A forced failover has skipped one, so no pull settles the key.
	needsLegacyRun   bool // See outcome.
}

// observable is the answer of a cluster to the reads of one version ID.
type observable struct {
	site topology.Site
	id   object.VersionID
}

// receipt states that a cluster has held the body of a version.
type receipt struct {
	site topology.Site
	id   object.VersionID
	body int
}

func (c *checker) reportViolation(violated property, format string, arguments ...any) {
	if c.violation == nil {
		c.violation = &violation{violated, fmt.Sprintf(format, arguments...)}
	}
}

// beginChecks states that both clusters have every write so far.
func (c *checker) beginChecks() { c.cuts, c.reachedCuts = []int{len(c.writes)}, map[observable]int{} }

func (c *checker) recordWrite(w *committedWrite) {
	c.writes = append(c.writes, w)
	// The owner publishes a version that the cluster shows. A revocation that overtook its removal may have looked like a later cut.
	if w.action == actionSetACL && w.user != guestName && w.acl&aclPublic != 0 && w.found.body != 0 {
		delete(c.reachedCuts, observable{w.site, w.found.id})
	}
}

func (c *checker) recordCut() { c.cuts = slices.Compact(append(c.cuts, len(c.writes))) }

func (c *checker) computeFinalState() versionList { return runSingleStore(slices.Values(c.writes)) }

func (c *checker) computeStateAtCut(site topology.Site, cut int) versionList {
	return runSingleStore(func(yield func(*committedWrite) bool) {
		for index, w := range c.writes {
			if (index < cut || w.site == site) && !yield(w) {
				return
			}
		}
	})
}

// listVersionIDs returns the ID of every version that was ever written.
func (c *checker) listVersionIDs() (ids []object.VersionID) {
	for _, w := range c.writes {
		if (w.action == actionPut || w.action == actionCopy) && !slices.Contains(ids, w.addedID) {
			ids = append(ids, w.addedID)
		}
	}
	return ids
}

// advanceCut moves read to the first cut, from the one that it has reached, whose state matches. It reports whether there is one.
func (c *checker) advanceCut(read observable, matches func(state versionList) bool) bool {
	for index := c.reachedCuts[read]; index < len(c.cuts); index++ {
		if matches(c.computeStateAtCut(read.site, c.cuts[index])) {
			c.reachedCuts[read] = index
			return true
		}
	}
	return false
}

func (c *checker) checkCluster(site topology.Site, actual versionList) {
	for _, v := range actual {
		c.received[receipt{site, v.id, v.body}] = true
	}
	c.checkDigests(site, actual)
	if c.shown[site] = actual; c.reachedCuts == nil {
		return
	}
	for _, id := range c.listVersionIDs() {
		shown := actual.getVersion(id)
		isExplained := c.advanceCut(observable{site, id}, func(state versionList) bool {
			expected := state.getVersion(id)
			return expected.isPublic() == shown.isPublic() && (!shown.isPublic() || expected.hasSameContent(shown))
		})
		if !isExplained && shown.isPublic() {
			c.reportViolation(propertyPrivacy, "cluster %s publishes %v of %v", site, shown, actual)
		}
	}
	// Before release.VersionRecoveryRules, a removal on this cluster can uncover versions beneath those whose bodies are in flight.
	hasRemovedVersion := c.allowsUncovering && slices.ContainsFunc(c.writes, func(w *committedWrite) bool { return w.site == site && w.removesVersion() })
	isExplained := c.advanceCut(observable{site, object.CurrentVersionID}, func(state versionList) bool {
		current := actual.getVersion(object.CurrentVersionID)
		for ; hasRemovedVersion && len(state) > 0 && !state[0].isMarker && !c.received[receipt{site, state[0].id, state[0].body}]; state = state[1:] {
			if state[0].id == current.id { // A null version stays until the body of its replacement arrives.
				return true
			}
		}
		return current.hasSameContent(state.getVersion(object.CurrentVersionID))
	})
	if !isExplained {
		c.reportViolation(propertyAtomicity, "cluster %s holds %v, whose current version belongs to no cut", site, actual)
	}
}

func (c *checker) checkConvergence() {
	expected := c.computeFinalState()
	for _, site := range topology.Clusters {
		if !slices.EqualFunc(c.shown[site], expected, version.isEqual) {
			c.reportViolation(propertyConvergence, "cluster %s holds %v, expected %v", site, c.shown[site], expected)
		}
		if err := checkAgainstPlainStore(c.writes, c.shown[site].getVersion(object.CurrentVersionID)); err != nil {
			c.reportViolation(propertySerialOrder, "cluster %s holds %v: %v", site, c.shown[site], err)
		}
	}
}

// checkPulledRead checks the response to an anonymous HEAD while the peer is reachable.
func (c *checker) checkPulledRead(id object.VersionID, response *s3client.Response) {
	expected, pulled := c.computeFinalState().getVersion(id), string(response.Header.Peek(pulledHeader))
	isServed, body := response.CheckStatus() == nil, getBodyLabel(response.Header.ContentLength())
	isCorrect := isServed == expected.isPublic() && (!isServed || body == expected.body)
	if pulled == "incomplete" {
		isCorrect = !isServed || expected.isPublic()
	}
	if !isCorrect {
		c.reportViolation(propertyPull, "an anonymous HEAD of version %v has status %d, length %d and %s %q; the single store holds %v",
			id.Version, response.Header.StatusCode(), body, pulledHeader, pulled, c.computeFinalState())
	}
}

// checkWriteStatus checks the response to w, which is not yet in writes.
func (c *checker) checkWriteStatus(w *committedWrite, response *s3client.Response, canPull bool) {
	err := response.CheckStatus()
	switch {
	case w.isConditional:
		if current := c.computeFinalState().getVersion(object.CurrentVersionID); canPull && (err == nil) != (current.body == 0) {
			c.reportViolation(propertyPull, "%s has status %d; the single store holds %v", w.name, response.Header.StatusCode(), c.computeFinalState())
		}
	case c.restatesResetOfEndedEpoch(w):
		c.requirePreconditionFailure(w, response)
	case err == nil:
	case w.removesVersion() && !c.allowsUncovering && string(response.FindElement("Code")) == "SlowDown" && c.mayRefuseRemoval(w, canPull):
		c.needsLegacyRun = true
	case c.mayRefuse(w, response, canPull):
		c.needsLegacyRun = c.needsLegacyRun || w.user == guestName || w.removesVersion()
	case w.user == guestName && response.Header.StatusCode() == http.StatusForbidden:
	case w.isDated && response.Header.StatusCode() == http.StatusPreconditionFailed: // Several contents may share the date.
	case w.isBound && response.Header.StatusCode() == http.StatusPreconditionFailed && string(response.Header.Peek(pulledHeader)) == "incomplete" && c.mayHavePendingUpload(w):
	case w.action == actionPut || w.action == actionDelete || w.found.body != 0 || response.Header.StatusCode() >= http.StatusInternalServerError:
		c.reportViolation(propertyAvailability, "%s fails with %v; the cluster holds %v", w.name, err, c.shown[w.site])
	}
}

// mayHavePendingUpload reports whether w.site can reach a cut whose current version has another body than w.found,
// and has not received that body. The condition of an edit must also hold for the pending record of such a version.
func (c *checker) mayHavePendingUpload(w *committedWrite) bool {
	return slices.ContainsFunc(c.cuts[c.reachedCuts[observable{w.site, object.CurrentVersionID}]:], func(cut int) bool {
		current := c.computeStateAtCut(w.site, cut).getVersion(object.CurrentVersionID)
		return current.body != 0 && current.body != w.found.body && !c.received[receipt{w.site, current.id, current.body}]
	})
}

func TestCheckerAcceptsFailedConditionOnlyForPendingUpload(t *testing.T) {
	for name, test := range map[string]struct {
		unshippedStep, editStep, pulled string
		status                          int
		isAccepted                      bool
	}{
		"pending upload": {"put-private", "bound-set-public", "incomplete", http.StatusPreconditionFailed, true},
		"no upload":      {"tag", "bound-set-public", "incomplete", http.StatusPreconditionFailed, false},
		"delete":         {"delete", "bound-set-public", "incomplete", http.StatusPreconditionFailed, false},
		"no condition":   {"put-private", "set-public", "incomplete", http.StatusPreconditionFailed, false},
		"not pending":    {"put-private", "bound-set-public", "", http.StatusPreconditionFailed, false},
		"other status":   {"put-private", "bound-set-public", "incomplete", http.StatusNotFound, false},
	} {
		c := checker{received: map[receipt]bool{}}
		c.recordWrite(&committedWrite{step: parseHistory("put-private")[0], label: 1, site: topology.ClusterA})
		c.beginChecks()
		shipped := c.computeFinalState()
		c.checkCluster(topology.ClusterB, shipped)
		c.recordWrite(&committedWrite{step: parseHistory(test.unshippedStep)[0], label: 2, site: topology.ClusterA, found: shipped[0]})
		c.recordCut()
		var response s3client.Response
		response.Header.SetStatusCode(test.status)
		response.Header.Set(pulledHeader, test.pulled)
		c.checkWriteStatus(&committedWrite{step: parseHistory(test.editStep)[0], label: 3, site: topology.ClusterB, found: shipped[0]}, &response, false)
		if (c.violation == nil) != test.isAccepted {
			t.Errorf("%s: the violation is %v, expected isAccepted=%t", name, c.violation, test.isAccepted)
		}
	}
}
