package keysearch

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/topology"
)

// propertyExposure: content that a cluster has refused, or knows to be replaced, is never served more widely again. For each grant and tag, the answers to reads
// without a version ID follow the single store's in order, except that a cluster may refuse more. A removal permits only what the offers received so far do.
const propertyExposure property = "exposure"

// exposure is what one cluster has shown and received. Its cuts are indexes in checker.cuts.
type exposure struct {
	offeredCut  int               // The latest at which the peer has read an offer that has arrived.
	reachedCuts map[accessSet]int // For each single access, the earliest that explains the answers since the cluster's last edit.
	permitted   accessSet
	writeCount  int
	hasMessage  bool // An offer or the reply to a pull has arrived.
}

// listAccessAtCuts returns what permits a read of the current version at each cut of site.
func (c *checker) listAccessAtCuts(site topology.Site) []accessSet {
	access := make([]accessSet, len(c.cuts))
	for index, cut := range c.cuts {
		if current := c.computeStateAtCut(site, cut).getVersion(object.CurrentVersionID); current.body != 0 {
			access[index] = current.getAccess()
		}
	}
	return access
}

// recordOffer follows the delivery of a message.
func (e *execution) recordOffer(delivered *message) {
	known := &e.exposures[delivered.sender.GetPeer()]
	known.hasMessage = true
	// The offer of a purge says nothing about the key's records.
	if delivered.method == firstReplicationMethod && delivered.isAnswered.Load() && !slices.ContainsFunc(e.writes, func(w *committedWrite) bool { return w.action == actionPurge }) {
		known.offeredCut = max(known.offeredCut, delivered.cut)
	}
}

// checkExposure checks permitted, the result of readAccess for site.
func (e *execution) checkExposure(site topology.Site, permitted accessSet) {
	if e.control.configuration.Load().ClusterVersion < release.VersionRecoveryRules || e.reachedCuts == nil {
		return
	}
	known, accessAtCuts, hasRemoved := &e.exposures[site], e.listAccessAtCuts(site), false
	for _, w := range e.writes[known.writeCount:] {
		if w.site == site && (w.action == actionSetACL || w.action == actionSetTags || w.action == actionCopy) { // Its author decides about the shown content.
			known.reachedCuts, known.offeredCut = nil, 0
		}
		hasRemoved = hasRemoved || (w.site == site && w.removesVersion())
	}
	if known.reachedCuts == nil {
		known.reachedCuts = map[accessSet]int{}
	}
	for access := accessSet(1); access != 0 && access <= 1<<(grantBitCount+len(e.writes)); access <<= 1 {
		first, isPermitted := known.reachedCuts[access], permitted&access != 0
		if hasRemoved && isPermitted && known.permitted&access == 0 {
			first = max(first, known.offeredCut)
		}
		offset := slices.IndexFunc(accessAtCuts[first:], func(other accessSet) bool { return (other&access != 0) == isPermitted })
		switch {
		case offset < 0 && isPermitted && known.permitted&access == 0 && first > 0:
			e.reportViolation(propertyExposure, "cluster %s permits the access %b, which no cut from %d of %v on does: %b", site, access, first, e.cuts, accessAtCuts)
		case offset >= 0 && (isPermitted || first+offset <= known.offeredCut):
			known.reachedCuts[access] = first + offset
		}
	}
	known.permitted, known.writeCount = permitted, len(e.writes)
}

// mayRefuseRemoval reports whether w, a removal, may get 503 because w.site knows that it lacks a change of its peer.
func (c *checker) mayRefuseRemoval(w *committedWrite, canPull bool) bool {
	if !w.hasUndrainedEpoch || (!c.exposures[w.site].hasMessage && !canPull) {
		return false
	}
	hasPeerWrite := slices.ContainsFunc(c.writes[c.cuts[0]:], func(other *committedWrite) bool { return other.site != w.site })
	if !hasPeerWrite || !c.uncoversOutdatedVersion(w) {
		return false
	}
	if canPull { // A pull brings every change but a chunked body.
		isIncomplete := !slices.EqualFunc(c.shown[w.site], c.computeFinalState(), version.isEqual)
		return isIncomplete && slices.ContainsFunc(c.writes, func(other *committedWrite) bool { return other.baseSize == chunkedBodySize })
	}
	// The removal of a noncurrent version uncovers nothing. That of a null version may also remove its missing replacement.
	return slices.IndexFunc(c.shown[w.site], func(shown version) bool { return shown.id == w.found.id }) <= 0 || w.found.id == object.NullVersionID
}

// uncoversOutdatedVersion reports whether the current version of w.site after the removal w would differ from the single store's.
// A cut that the cluster has yet to reach counts too, because the peer may have removed a version that it has offered.
func (c *checker) uncoversOutdatedVersion(w *committedWrite) bool {
	getUncovered := func(state versionList) version {
		return slices.DeleteFunc(slices.Clone(state), func(v version) bool { return v.id == w.namedID }).getVersion(object.CurrentVersionID)
	}
	uncovered := getUncovered(c.shown[w.site])
	return slices.ContainsFunc(append(slices.Clone(c.cuts[c.reachedCuts[observable{w.site, object.CurrentVersionID}]:]), len(c.writes)), func(cut int) bool {
		return !uncovered.isEqual(getUncovered(c.computeStateAtCut(w.site, cut)))
	})
}

func TestCheckerAcceptsRefusalOfARemovalOnlyAboveAnOutdatedVersion(t *testing.T) {
	for history, expected := range map[string]bool{
		"enable put-public | put-chunked-private failover put-private to-primary@1":             true,
		"enable put-public | put-chunked-private failover put-private put-private to-primary@1": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			e := startUndrainedHistory(t, history, 0)
			current := e.shown[topology.ClusterB][0]
			removal := &committedWrite{site: topology.ClusterB, namedID: current.id, found: current, hasUndrainedEpoch: true}
			if actual := e.mayRefuseRemoval(removal, false); actual != expected {
				t.Errorf("after %q, mayRefuseRemoval is %t for the current version, expected %t", history, actual, expected)
			}
			e.finishReplication()
		})
	}
}

// requireLastStepRefused runs history, whose last step is a removal that must get 503 until the drain.
func requireLastStepRefused(t *testing.T, history string) {
	synctest.Test(t, func(t *testing.T) {
		c := parseCandidate(history)
		e, removal := startDeployment(t).startExecution(c.setup, false), c.steps[len(c.steps)-1]
		if e.runSteps(c.steps[:len(c.steps)-1]); e.runStep(removal) {
			t.Errorf("the last step of %q has succeeded, expected a refusal", history)
		}
		e.drainBacklogs()
		if e.recordShippedEpochs(); !e.runStep(removal) {
			t.Errorf("the last step of %q is refused after the drain", history)
		}
		if e.finishReplication(); e.violation != nil {
			t.Errorf("%q violates %s: %s", history, e.violation.property, e.violation.detail)
		}
	})
}

func TestRemovalUncoversNoVersionBeneathAnUnshippedMarker(t *testing.T) {
	requireLastStepRefused(t, "enable | put-public delete delete delete put-private put-private failover put-private to-primary@3 delete@1 delete@1")
}

func TestRemovalUncoversNoVersionBeneathAMissingUpload(t *testing.T) {
	for name, history := range map[string]string{
		"drained version":           "enable put-public | put-chunked-private put-private failover to-primary@1 delete@1",
		"own upload":                "enable put-public | put-chunked-private failover put-private to-primary@1 delete@1",
		"own upload after an offer": "enable put-public | put-chunked-private to-standby@1 failover put-private delete@1",
		"own delete marker":         "enable put-public | put-chunked-private failover delete pull delete@1",
		"replaced version":          "enable put-public put-private | put-chunked-private to-standby@1 failover delete@1",
		"replaced null version":     "put-public | put-chunked-private failover enable put-private to-primary@1 delete@1",
	} {
		t.Run(name, func(t *testing.T) { requireLastStepRefused(t, history) })
	}
}

func TestRemovalProceedsUnlessItUncoversAnOutdatedVersion(t *testing.T) {
	for name, history := range map[string]string{
		"no offer":                "enable put-public | put-chunked-private failover delete delete@1",
		"noncurrent version":      "enable put-public | put-chunked-private failover put-private to-primary@1 delete@2",
		"only version":            "enable put-public | put-chunked-private to-standby@1 failover delete@1",
		"above the missing one":   "enable put-public | put-chunked-private failover put-private put-private to-primary@1 delete@1",
		"body that a pull brings": "enable put-public | put-deferred-private put-deferred-private failover put-private pull delete@1",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := startUndrainedHistory(t, history, 0) // It fails if a step is refused.
				if e.finishReplication(); e.violation != nil {
					t.Errorf("%q violates %s: %s", history, e.violation.property, e.violation.detail)
				}
			})
		})
	}
}

// In each history the offer with a public body stays in flight, while a later offer reaches cluster B.
func TestLateBodyGetsNoAccessThatALaterOfferHasRemoved(t *testing.T) {
	const publicBodyInFlight = " put-deferred-public to-standby@1 "
	for name, history := range map[string]string{
		"overwrite":            "put-public |" + publicBodyInFlight + "set-private",
		"new key":              "|" + publicBodyInFlight + "set-private",
		"new version":          "enable put-public |" + publicBodyInFlight + "set-private",
		"replaced version":     "enable put-private |" + publicBodyInFlight + "put-chunked-private",
		"replaced and revoked": "enable |" + publicBodyInFlight + "put-chunked-public set-private@2",
		"replaced and granted": "enable | put-deferred-private to-standby@1 put-chunked-private set-public@2",
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := startUndrainedHistory(t, history, 0)
				late := e.link.listMessages(topology.ClusterA)
				if len(late) != 1 || len(late[0].records) < deferredBodySize {
					t.Fatalf("%d messages are in flight, expected one with a body", len(late))
				}
				e.sendOffers(roundTime)
				for _, offer := range e.link.listMessages(topology.ClusterA) {
					if offer != late[0] {
						e.deliverMessage(offer)
					}
				}
				if e.deliverMessage(late[0]); e.getAnonymousStatus() == http.StatusOK {
					t.Errorf("cluster B serves the current version of %v to anyone", e.readVersions(topology.ClusterB))
				}
				if e.finishReplication(); e.violation != nil {
					t.Errorf("%q violates %s: %s", history, e.violation.property, e.violation.detail)
				}
			})
		})
	}
}

// The private upload restricts nothing that cluster B shows when it is offered, so its offer is not stored.
func TestLateBodyGetsNoAccessThatALaterUploadHasRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startUndrainedHistory(t, "put-private | put-deferred-public to-standby@1 put-chunked-private", 0)
		late := e.link.listMessages(topology.ClusterA)
		if len(late) != 1 || len(late[0].records) < deferredBodySize {
			t.Fatalf("%d messages are in flight, expected one with a body", len(late))
		}
		e.sendOffers(roundTime)
		for _, offer := range e.link.listMessages(topology.ClusterA) {
			if offer != late[0] {
				e.deliverMessage(offer)
			}
		}
		var violation error
		if e.deliverMessage(late[0]); e.getAnonymousStatus() == http.StatusOK {
			violation = errors.New("cluster B serves the public upload after the offer of a later private one")
		}
		e.finishReplication()
		knownbug.ExpectFailure(t, "K-11-in-flight", violation)
	})
}
