package keysearch

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// No acknowledged request, purge, expiry or merge removes a version while an acknowledged lock holds, or weakens that lock.
const propertyLock property = "lock"

// lifecycleScanTime exceeds the interval at which a leader looks for new lifecycle rules.
const lifecycleScanTime = 6 * time.Second

// The writes of these spaces also name the events on the link, of which a history can have one.
var lockSpaces = []space{
	{"holds", []string{"enable enable-lock upload", "enable enable-lock upload-held"}, "hold#1 release#1 remove#1 try-purge pull collect", bounds{2, 1, 2}},
	{"retention", []string{"enable enable-lock upload-governance"}, "compliance#1 bypass-clear#1 remove#1 bypass-remove#1 pull to-primary@1", bounds{2, 1, 2}},
	{"shortening", []string{"enable enable-lock upload"}, "compliance#1 short-compliance#1 governance#1 pull", bounds{2, 1, 2}},
	{"unshipped", []string{"enable enable-lock upload"}, "upload-deferred-held hold#2 remove#2 pull", bounds{3, 2, 1}},
	{"current", []string{"enable enable-lock upload"}, "upload-chunked hold remove#1 pull to-primary@1", bounds{2, 2, 1}},
	{"lifecycle", []string{"enable enable-lock upload upload", "enable enable-lock upload-short-compliance add-marker"}, "hold#1 compliance#1 expire collect", bounds{2, 1, 2}},
	{"self-copies", []string{"enable enable-lock upload", "enable enable-lock upload-held"}, "self-copy self-copy-held hold#1 remove#1 remove#2 pull", bounds{2, 1, 2}},
	{"new-self-copies", []string{"enable enable-lock upload"}, "self-copy hold#2 remove#2", bounds{3, 2, 1}},
	{"null-versions", []string{"upload enable enable-lock"}, "hold#1 remove#1 self-copy-held expire pull", bounds{2, 1, 2}},
	{"enabling", []string{"enable upload"}, "try-purge enable-lock self-copy-held hold#1 collect", bounds{3, 2, 1}},
}

// sampledLockSpaces are too wide, or too slow, for anything but a sample. The versions of "long-histories" exceed one unit.
var sampledLockSpaces = []space{
	{
		"mixed", []string{"enable enable-lock upload", "upload enable enable-lock upload-governance"},
		"upload upload-deferred-held upload-short-compliance self-copy self-copy-held add-marker try-purge expire remove#1 remove#2 remove#3 bypass-remove#2 " +
			"hold#1 hold#2 hold#3 release#1 release#2 release#3 governance#1 short-compliance#1 compliance#2 bypass-clear#1 bypass-clear#2 pull", bounds{},
	},
	{"long-histories", []string{"enable enable-lock " + strings.Repeat("upload ", 70)}, "upload-deferred-held hold#1 release#1 remove#1 remove#2 pull", bounds{}},
}

func TestLockSearch(t *testing.T) {
	searched := lockSpaces
	if *sampleSize > 0 {
		searched = slices.Concat(searched, sampledLockSpaces)
	}
	for _, s := range searched {
		t.Run(s.name, func(t *testing.T) { runSearch(t, s, release.MaxClusterVersion) })
	}
}

// lockedVersion is an upload or a self-copy in a single store that applies each acknowledged request at once.
type lockedVersion struct {
	id        object.VersionID
	lock      object.Lock // Without versions.
	isRemoved bool
	wasShown  [topology.ClusterB + 1]bool
}

// isRetained and the two methods below restate Amazon's rules, so that the oracle does not use the product's.
func (v *lockedVersion) isRetained(now time.Time, bypassesGovernance bool) bool {
	retention := v.lock.Retention
	return now.UnixMilli() < retention.Until && (retention.Mode == object.RetentionCompliance || !bypassesGovernance)
}

func (v *lockedVersion) forbidsRemoval(now time.Time, bypassesGovernance bool) bool {
	return !v.isRemoved && (v.lock.LegalHold == object.LegalHoldOn || v.isRetained(now, bypassesGovernance))
}

// computeStatus returns the status of a removal or a lock edit. stated is the result of s.makeLock.
func (v *lockedVersion) computeStatus(s *lockStep, stated object.Lock, now time.Time) int {
	weakensRetention := stated.Retention.Mode != v.lock.Retention.Mode || stated.Retention.Until < v.lock.Retention.Until
	switch {
	case s.action == lockRemove && v.forbidsRemoval(now, s.bypassesGovernance):
		return http.StatusForbidden
	case s.action == lockRemove:
		return http.StatusNoContent
	case v.isRemoved:
		return http.StatusNotFound
	case s.action == lockSetRetention && weakensRetention && v.isRetained(now, s.bypassesGovernance):
		return http.StatusForbidden
	}
	return http.StatusOK
}

// lockExecution is one history with object lock. It uses the link and the failovers of execution, and has its own oracle.
type lockExecution struct {
	*execution
	versions []*lockedVersion
}

// runLockHistory is runHistory for a setup with a lockStep.
func (d *deployment) runLockHistory(setup, steps history, isTracing bool) (result outcome) {
	e, hasEffect := &lockExecution{execution: &execution{deployment: d, isTracing: isTracing}}, true
	e.observer = e.checkLockedVersions
	d.control.replaceBucket()
	d.control.clockOffset.Store(new(time.Duration))
	defer d.control.clockOffset.Store(nil)
	for _, s := range setup {
		if e.drainBacklogs(); !e.runStep(s) {
			e.reportViolation(propertyAvailability, "the setup step %s had no effect", s.name)
		}
	}
	e.drainBacklogs()
	e.firstDelivered = nil
	for _, s := range steps {
		hasEffect = e.runStep(s)
	}
	if e.sendOffers(roundTime); hasEffect {
		result.nextSteps = slices.DeleteFunc(slices.Clone(allSteps), func(s *step) bool { return !e.isPossible(s, steps) })
	}
	e.finishReplication()
	result.violation = e.violation
	return result
}

func (e *lockExecution) isPossible(s *step, steps history) bool {
	switch {
	case s.lock != nil:
		return s.lock.target <= len(e.versions)
	case s.action == actionForceFailOver:
		return steps.countSteps((*step).isFailover) == 0
	}
	return e.execution.isPossible(s, steps)
}

func (e *lockExecution) runStep(s *step) (hasEffect bool) {
	switch {
	case s.lock != nil:
		e.logTrace("%s", s.name)
		defer e.checkLockedVersions(e.control.getPrimary())
		return e.runLockStep(s.lock)
	case s.action == actionCollect:
		e.finishReplication()
	case s.action == actionPull:
		e.recoverSettings()
		e.canPull = true
	default:
		e.isolated = e.control.configuration.Load()
		return e.execution.runStep(s)
	}
	return true
}

func (e *lockExecution) runLockStep(s *lockStep) (hasEffect bool) {
	switch s.action { //nolint:exhaustive // The others are requests for the key.
	case lockExpire:
		e.expireVersions()
		return true
	case lockEnable:
		return e.enableLock()
	}
	now, id := e.control.readClock(), object.CurrentVersionID
	if s.target > 0 {
		id = e.versions[s.target-1].id
	}
	stated, acceptsLocks := s.makeLock(now), e.control.getBucket().AcceptsLocks()
	response := e.sendRequest(ownerName, s.makeRequest(stated), id)
	status, isCommitted := response.Header.StatusCode(), response.CheckStatus() == nil
	if id = object.NullVersionID; len(response.Header.Peek("x-amz-version-id")) > 0 {
		id = require.Value(e.getKey().ParseVersionID(string(response.Header.Peek("x-amz-version-id"))))
	}
	switch {
	case !acceptsLocks && stated != object.Lock{}:
		e.expectStatus(status, http.StatusBadRequest)
	case s.action == lockPurge && e.control.getBucket().GuardsLocks():
		e.expectStatus(status, http.StatusConflict)
	case s.action == lockPurge:
		e.expectStatus(status, http.StatusOK)
		e.recordRemovals(func(*lockedVersion) bool { return true })
	case s.action == lockAddMarker:
		e.expectStatus(status, http.StatusNoContent)
	case s.action == lockSelfCopy && status == http.StatusNotFound: // The primary shows no current version.
	case s.action == lockUpload || s.action == lockSelfCopy:
		e.expectStatus(status, http.StatusOK)
		e.versions = append(e.versions, &lockedVersion{id: id, lock: stated})
	case status == http.StatusServiceUnavailable && e.mayRefuse(s):
	case s.target > 0:
		e.recordChange(e.versions[s.target-1], s, stated, now, status)
	default:
		e.recordChange(e.findCurrentVersion(), s, stated, now, status)
	}
	return isCommitted
}

// mayRefuse reports whether the key may be unsettled for a removal or a lock edit. A version of the active epoch never is.
func (e *lockExecution) mayRefuse(s *lockStep) bool {
	configuration := e.control.configuration.Load()
	if s.target > 0 {
		if id := e.versions[s.target-1].id; id.Version.Epoch == configuration.Epoch {
			return false
		}
	}
	return configuration.HasUndrainedEpoch()
}

// findCurrentVersion needs a history without self-copies and delete markers.
func (e *lockExecution) findCurrentVersion() *lockedVersion {
	for _, v := range slices.Backward(e.versions) {
		if !v.isRemoved {
			return v
		}
	}
	return &lockedVersion{isRemoved: true}
}

// recordChange checks the status of a removal or a lock edit of v, and applies it if the single store would.
func (e *lockExecution) recordChange(v *lockedVersion, s *lockStep, stated object.Lock, now time.Time, status int) {
	expected := v.computeStatus(s, stated, now)
	switch e.expectStatus(status, expected); {
	case expected >= http.StatusBadRequest:
	case s.action == lockRemove:
		v.isRemoved = true
	case s.action == lockSetRetention:
		v.lock.Retention = stated.Retention
	default:
		v.lock.LegalHold = stated.LegalHold
	}
}

func (e *lockExecution) expectStatus(actual, expected int) {
	if violated := propertyAvailability; actual != expected {
		if actual < http.StatusBadRequest {
			violated = propertyLock
		}
		e.reportViolation(violated, "a request got status %d, expected %d", actual, expected)
	}
}

// recordRemovals applies a purge or an expiry of the selected versions.
func (e *lockExecution) recordRemovals(isSelected func(*lockedVersion) bool) {
	for _, v := range e.versions {
		if isSelected(v) {
			if v.forbidsRemoval(e.control.readClock(), false) {
				e.reportViolation(propertyLock, "version %v was removed under the lock %v", v.id, v.lock)
			}
			v.isRemoved = true
		}
	}
}

// enableLock delivers no message, so it succeeds only if the standby has every earlier write.
func (e *lockExecution) enableLock() (hasEffect bool) {
	previous, response := e.control.getBucket().ObjectLock, new(s3client.Response)
	require.NoError(e.t, e.clusters[e.control.getPrimary()].clients[ownerName].Do(&s3client.Request{
		Method: http.MethodPut, Bucket: bucketName, Query: "object-lock=",
		Body: []byte("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"),
	}, response))
	e.logTrace("  status %d", response.Header.StatusCode())
	return e.control.getBucket().ObjectLock != previous
}

func (e *lockExecution) expireVersions() {
	primary := e.control.getPrimary()
	setRules := func(rules ...lifecycle.Rule) {
		e.control.applyCommand(control.SetBucketLifecycle{Bucket: e.control.getBucket().GetReference(), Rules: rules})
	}
	before := e.readLocks(primary)
	e.control.clockOffset.Store(new(*e.control.clockOffset.Load() + expiryInterval))
	setRules(lifecycle.Rule{ID: "noncurrent", IsEnabled: true, NoncurrentDays: 1})
	e.advanceTime(lifecycleScanTime)
	setRules()
	after, shown := e.readLocks(primary), e.readVersions(primary)
	e.recordRemovals(func(v *lockedVersion) bool { return before[v.id] != nil && after[v.id] == nil })
	for _, v := range e.versions {
		if after[v.id] != nil && v.id != shown[0].id && !v.forbidsRemoval(e.control.readClock(), false) && !e.control.configuration.Load().HasUndrainedEpoch() {
			e.reportViolation(propertyAvailability, "the noncurrent version %v with the lock %v has not expired", v.id, v.lock)
		}
	}
}

// readLocks returns the lock of each version with content that site holds, without its versions.
func (e *lockExecution) readLocks(site topology.Site) map[object.VersionID]*object.Lock {
	locks := map[object.VersionID]*object.Lock{}
	for _, v := range e.versions {
		if record := require.Value(e.clusters[site].shard.GetRecord(e.getKey().MakeVersionKey(v.id))); record != nil && record.HasContent() {
			locks[v.id] = &object.Lock{Retention: record.Content.GetLock().Retention, LegalHold: record.Content.GetLock().LegalHold}
		}
	}
	return locks
}

// checkLockedVersions requires site to keep each locked version that it has ever shown.
func (e *lockExecution) checkLockedVersions(site topology.Site) {
	locks := e.readLocks(site)
	for _, v := range e.versions {
		e.logTrace("    %s has %v for version %v", site, locks[v.id], v.id)
		if locks[v.id] == nil && v.wasShown[site] && v.forbidsRemoval(e.control.readClock(), false) {
			e.reportViolation(propertyLock, "cluster %s has lost version %v under the lock %v", site, v.id, v.lock)
		}
		v.wasShown[site] = v.wasShown[site] || locks[v.id] != nil
	}
}

// finishReplication drains every epoch, and compares both clusters with the single store.
func (e *lockExecution) finishReplication() {
	e.logTrace("drain")
	e.recoverSettings()
	e.drainBacklogs()
	e.recordShippedEpochs()
	e.collectTombstones()
	for _, site := range topology.Clusters {
		e.checkLockedVersions(site)
		locks := e.readLocks(site)
		for _, v := range e.versions {
			if actual := locks[v.id]; (actual == nil) != v.isRemoved || (actual != nil && *actual != v.lock) {
				e.reportViolation(propertyConvergence, "cluster %s has the lock %v for version %v, expected %v with isRemoved %t", site, actual, v.id, v.lock, v.isRemoved)
			}
		}
	}
}
