package keysearch

import (
	"errors"
	"fmt"
	"math/bits"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// At every step, a grant or a tag permits a read of the current version only if it has done so for that content in a single store.
	propertyAccess property = "access"
	// Once a missing body has made a cluster refuse a version that it shows, only a new edit or a removal ends that. The drain leaves no such refusal.
	propertyDenial property = "denial"
)

// accessSet has a bit for each grant, followed by one for each label of tags. A policy can permit a read by any of those, also by label zero.
type accessSet uint64

const grantBitCount = 2

func (v version) getAccess() accessSet {
	if v.alternativeTags != 0 {
		return accessSet(v.acl)
	}
	return accessSet(v.acl) | 1<<(grantBitCount+v.tags)
}

// denial states that a cluster has refused one kind of access to its current version, whose own metadata permits it.
type denial struct {
	receipt
	access accessSet
}

// readAccess returns the current version of a cluster, and what permits a read of it together with everything that authorization adds.
func (d *deployment) readAccess(site topology.Site) (current version, permitted accessSet) {
	defer d.control.allowsPulls.Store(d.control.allowsPulls.Swap(false))
	ctx, source := d.t.Context(), d.clusters[site].gateway
	bucket := require.Value(source.ResolveBucket(ctx, bucketName))
	bucket.Bucket, bucket.Pulls = new(*bucket.Bucket), new(gateway.PullRecorder)
	bucket.Versioning = control.VersioningEnabled
	record, err := source.HeadObject(ctx, bucket, keyName)
	if errors.Is(err, gateway.ErrNoSuchKey) {
		return current, 0
	}
	require.NoError(d.t, err)
	current.id = record.GetVersionID()
	current.setRecord(&record)
	limits := bucket.Pulls.ListAccessLimits(bucket, keyName, object.CurrentVersionID)
	if pending := bucket.Pulls.FindPending(bucket, keyName, object.CurrentVersionID); pending != nil {
		limits = append(slices.Clip(limits), pending.GetAccess())
	}
	permitted = current.getAccess()
	for _, limit := range limits {
		var other version
		other.setRecord(&object.Record{Content: object.Content{Owner: record.Content.Owner}, Tags: limit.Tags, ACL: object.ACL{Grants: limit.Grants}})
		if permitted &= other.getAccess(); limit.AreTagsUnknown || object.IsTagUnknown(limit.UnknownTagNames, labelName) {
			permitted &= 1<<grantBitCount - 1
		}
	}
	return current, permitted
}

// computeLegitimateAccess returns what has permitted a read of the content of current as the current version, on either cluster, after any write and at any cut.
func (c *checker) computeLegitimateAccess(current version, needed accessSet) (legitimate accessSet) {
	for writeCount := len(c.writes); writeCount > 0 && needed&^legitimate != 0; writeCount-- {
		earlier := checker{writes: c.writes[:writeCount]}
		for cut := range writeCount + 1 {
			for _, site := range topology.Clusters {
				if other := earlier.computeStateAtCut(site, cut).getVersion(object.CurrentVersionID); other.hasSameContent(current) {
					legitimate |= other.getAccess()
				}
			}
		}
	}
	return legitimate
}

func (e *execution) checkAccess(site topology.Site) {
	if e.control.configuration.Load().ClusterVersion < release.VersionSettledKeys { // It stores no access ceiling.
		return
	}
	current, permitted := e.readAccess(site)
	if e.checkExposure(site, permitted); current.body == 0 || e.reachedCuts == nil {
		return
	}
	e.logTrace("    %s permits %b of %b", site, permitted, current.getAccess())
	// As for propertyAtomicity, an earlier cluster version lets a removal uncover any version that the cluster has.
	hasRemovedVersion := e.allowsUncovering && slices.ContainsFunc(e.writes, func(w *committedWrite) bool { return w.site == site && w.removesVersion() })
	if excess := permitted &^ e.computeLegitimateAccess(current, permitted); excess != 0 && !hasRemovedVersion {
		e.reportViolation(propertyAccess, "cluster %s permits the access %b to its current version %v", site, excess, current)
	}
	for remaining := current.getAccess(); remaining != 0; remaining &= remaining - 1 {
		checked := denial{receipt{site, current.id, current.body}, 1 << bits.TrailingZeros64(uint64(remaining))}
		writeCount, wasDenied := e.denials[checked]
		if permitted&checked.access == 0 {
			e.denials[checked] = len(e.writes)
		} else if wasDenied && !e.mayHaveEndedDenial(site, writeCount) {
			e.reportViolation(propertyDenial, "cluster %s again permits the access %b to its current version %v", site, checked.access, current)
		}
	}
}

// mayHaveEndedDenial reports whether site has edited the key after its first writeCount writes, or a removal may have made a version current again.
// So does the multipart copy of a settled key, an upload whose body has the label of its source.
func (c *checker) mayHaveEndedDenial(site topology.Site, writeCount int) bool {
	return slices.ContainsFunc(c.writes, func(w *committedWrite) bool {
		isEdit := w.action == actionSetACL || w.action == actionSetTags || w.action == actionCopy
		return w.removesVersion() || w.isMultipart || (isEdit && w.site == site && w.label > writeCount)
	})
}

func (e *execution) checkNoAccessLimit() {
	for _, site := range topology.Clusters {
		if current, permitted := e.readAccess(site); current.body != 0 && permitted != current.getAccess() {
			e.reportViolation(propertyDenial, "after the drain, cluster %s permits only the access %b to %v", site, permitted, current)
		}
	}
}

func TestCeilingOutlastsAFailoverAndEndsWithALocalEdit(t *testing.T) {
	const outage = "enable put-private | put-chunked-private "
	for name, test := range map[string]struct {
		history      string
		allowedLabel int
		expected     int
	}{
		"failover":                 {outage + "set-public@2 to-standby@1 failover", 0, http.StatusForbidden},
		"self-copy with the grant": {outage + "set-public@2 to-standby@1 failover copy-public", 0, http.StatusForbidden},
		"self-copy with the tag":   {outage + "tag@2 to-standby@1 failover copy-private", 3, http.StatusForbidden},
		"self-copy before the tag": {outage + "tag@2 send tag@2 failover to-primary@1 copy-private to-primary@1", 4, http.StatusForbidden},
		"public replacement":       {"enable put-private | put-chunked-public set-public@2 failover copy-private to-primary@1", 0, http.StatusForbidden},
		"new grant":                {outage + "set-public@2 to-standby@1 failover set-public", 0, http.StatusOK},
		"new tag":                  {outage + "tag@2 to-standby@1 failover tag", 4, http.StatusOK},
		"private overwrite":        {"put-public | put-chunked-private to-standby@1", 0, http.StatusForbidden},
		"public overwrite":         {"put-public | put-chunked-public to-standby@1", 0, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := startUndrainedHistory(t, test.history, test.allowedLabel)
				if status := e.getAnonymousStatus(); status != test.expected {
					t.Errorf("cluster B has status %d for the current version of %v, expected %d", status, e.readVersions(topology.ClusterB), test.expected)
				}
				if e.finishReplication(); e.violation != nil {
					t.Errorf("the history violates %s: %s", e.violation.property, e.violation.detail)
				}
			})
		})
	}
}

// getStatusAfterTagEdits returns the anonymous status on cluster B once it has the offers of editCount tag edits of an upload,
// but not its body. Every version is public, and the policy denies a read if the tag deniedName has deniedValue.
func getStatusAfterTagEdits(t *testing.T, editCount int, deniedName, deniedValue string) (status int) {
	synctest.Test(t, func(t *testing.T) {
		e := startUndrainedHistory(t, "put-public | put-deferred-public", 0)
		e.setPolicy("Deny", `"s3:GetObject"`, fmt.Sprintf(`{"StringEquals": {"s3:ExistingObjectTag/%s": %q}}`, deniedName, deniedValue))
		for range editCount {
			e.runSteps(parseHistory("tag send"))
			for _, offer := range e.link.listMessages(topology.ClusterA) {
				if len(offer.records) < deferredBodySize {
					e.deliverMessage(offer)
				}
			}
		}
		if current, _ := e.readAccess(topology.ClusterB); current.body != 1 {
			t.Fatalf("cluster B shows %v, expected the first upload", current)
		}
		status = e.getAnonymousStatus()
		if e.finishReplication(); e.getAnonymousStatus() != http.StatusOK {
			t.Errorf("the status after the drain is %d, expected 200", e.getAnonymousStatus())
		}
	})
	return status
}

func TestCeilingIgnoresADenyStatementThatNoVersionMatches(t *testing.T) {
	for _, editCount := range []int{8, 9, 20} {
		if status := getStatusAfterTagEdits(t, editCount, "quarantine", "true"); status != http.StatusOK {
			t.Errorf("the status after %d tag edits is %d, expected 200", editCount, status)
		}
	}
}

// The edit with label 15 is in the limit that intersects all from the eighth on.
func TestCeilingKeepsADenyStatementThatAnIntersectedLimitMatches(t *testing.T) {
	for _, name := range []string{labelName, strings.ToUpper(labelName)} {
		if status := getStatusAfterTagEdits(t, 20, name, "15"); status != http.StatusForbidden {
			t.Errorf("the status under a Deny statement for the tag %q is %d, expected 403", name, status)
		}
	}
}

func TestCeilingOfAVersionThatArrivesWithATagEditIgnoresADenyStatementThatNoVersionMatches(t *testing.T) {
	for _, writes := range []string{"put-public put-chunked-public tag@2", "put-public tag put-chunked-public", "put-public tag put-chunked-public tag@2"} {
		synctest.Test(t, func(t *testing.T) {
			e := startUndrainedHistory(t, "enable | put-deferred-public send "+writes+" to-standby@1", 0)
			e.setPolicy("Deny", `"s3:GetObject"`, `{"StringEquals": {"s3:ExistingObjectTag/quarantine": "true"}}`)
			if current, _ := e.readAccess(topology.ClusterB); current.body != 2 {
				t.Fatalf("after %q cluster B shows %v, expected the second upload", writes, current)
			}
			if status := e.getAnonymousStatus(); status != http.StatusOK {
				t.Errorf("after %q the status is %d, expected 200", writes, status)
			}
			e.finishReplication()
		})
	}
}

// Every state of the key is public.
func TestCeilingOfAVersionThatArrivesWithAnACLEditKeepsTheGrantsOfAllStates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startUndrainedHistory(t, "enable | put-deferred-public send put-public set-public put-chunked-public to-standby@1", 0)
		if current, _ := e.readAccess(topology.ClusterB); current.body != 2 {
			t.Fatalf("cluster B shows %v, expected the second upload", current)
		}
		var violation error
		if status := e.getAnonymousStatus(); status != http.StatusOK {
			violation = fmt.Errorf("an anonymous read has status %d, expected 200", status)
		}
		e.finishReplication()
		knownbug.ExpectFailure(t, "K-25", violation)
	})
}

// The second upload has the denied tag while it is current, and loses it afterwards.
func TestCeilingKeepsADenyStatementThatAnOverwrittenTagMatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startUndrainedHistory(t, "enable | put-deferred-public send put-public tag put-chunked-public tag@2 to-standby@1", 0)
		e.setPolicy("Deny", `"s3:GetObject"`, `{"StringEquals": {"s3:ExistingObjectTag/`+labelName+`": "`+strconv.Itoa(e.writes[len(e.writes)-3].label)+`"}}`)
		if status := e.getAnonymousStatus(); status != http.StatusForbidden {
			t.Errorf("the status is %d, expected 403", status)
		}
		e.finishReplication()
	})
}
