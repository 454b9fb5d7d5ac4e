package keysearch

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	roundTime      = 110 * time.Millisecond // In which a cluster offers its backlog.
	epochTime      = 600 * time.Millisecond // In which both clusters log an epoch, and the primary gets its peer's filter.
	drainTimeout   = time.Minute
	collectTimeout = 10 * time.Second
)

// execution is one history on a deployment.
type execution struct {
	*deployment
	checker
	isTracing bool
	observer  func(topology.Site) // Unless nil, it replaces the checker.

	isolated       *control.Configuration // The one from which a forced failover starts.
	lostSettings   control.Command        // Recovers what a forced failover has missed; otherwise nil.
	canPull        bool
	hasLinkEvent   bool
	firstDelivered *message
	denials        map[denial]int // The number of writes at each.
}

// outcome is the result of an execution.
type outcome struct {
	violation      *violation
	needsLegacyRun bool // A write was refused that release.VersionKeyUnits accepts, and that must still merge correctly.
	// nextSteps can extend the history. It is empty if the last step had no effect.
	nextSteps history
}

// startExecution runs setup in a new bucket, and ships it.
func (d *deployment) startExecution(setup history, isTracing bool) *execution {
	e := &execution{deployment: d, checker: checker{received: map[receipt]bool{}}, isTracing: isTracing, denials: map[denial]int{}}
	d.control.replaceBucket()
	for _, s := range setup {
		e.runStep(s)
	}
	e.drainBacklogs()
	e.beginChecks()
	e.allowsUncovering = d.control.configuration.Load().ClusterVersion < release.VersionRecoveryRules
	e.exposures = [len(e.exposures)]exposure{}
	e.link.setCut(0)
	e.isolated, e.firstDelivered = d.control.configuration.Load(), nil
	return e
}

// runHistory runs setup and ships it, runs steps, and drains. It checks both clusters after every step and message.
func (d *deployment) runHistory(setup, steps history, isTracing bool) (result outcome) {
	d.lastHistory.Store(candidate{setup: setup, steps: steps})
	if slices.ContainsFunc(setup, func(s *step) bool { return s.lock != nil }) {
		return d.runLockHistory(setup, steps, isTracing)
	}
	e, hasEffect := d.startExecution(setup, isTracing), true
	for _, s := range steps {
		hasEffect = e.runStep(s)
	}
	if e.sendOffers(roundTime); hasEffect {
		result.nextSteps = slices.DeleteFunc(slices.Clone(allSteps), func(s *step) bool { return !e.isPossible(s, steps) })
	}
	if e.canPull {
		e.readAnonymously(object.CurrentVersionID)
		for _, id := range e.listVersionIDs() {
			e.readAnonymously(id)
		}
	}
	e.finishReplication()
	result.violation, result.needsLegacyRun = e.violation, e.needsLegacyRun
	return result
}

func (e *execution) finishReplication() {
	e.logTrace("drain")
	e.recoverSettings()
	e.drainBacklogs()
	e.checkConvergence()
	e.checkNoAccessLimit()
	if e.collectTombstones() {
		e.checkConvergence()
	}
}

// isPossible reports whether s can follow steps, which have run.
func (e *execution) isPossible(s *step, steps history) bool {
	configuration, versioning := e.control.configuration.Load(), e.control.getBucket().Versioning
	switch s.action {
	case actionSetVersioning:
		return s.status != versioning
	case actionForceFailOver:
		return configuration.Epoch == e.isolated.Epoch && versioning != e.isolated.GetBucket(bucketName).Versioning
	case actionRecoverSettings:
		return e.lostSettings != nil
	case actionPull:
		return !e.canPull && configuration.HasUndrainedEpoch()
	case actionSend:
		return len(steps) > 0 && steps[len(steps)-1].isWrite()
	case actionDeliver, actionRedeliver:
		return e.findMessage(s) != nil
	default:
		return s.position <= len(e.shown[configuration.GetPrimary()])
	}
}

func (e *execution) runStep(s *step) (hasEffect bool) {
	e.logTrace("%s", s.name)
	e.hasLinkEvent = e.hasLinkEvent || s.isLinkEvent()
	switch standby := e.control.getPrimary().GetPeer(); s.action {
	case actionSetVersioning:
		e.control.applyCommand(control.SetBucketVersioning{Bucket: e.control.getBucket().GetReference(), Status: s.status})
	case actionFailOver:
		e.recoverSettings()
		e.control.applyCommand(control.BeginEpoch{Cluster: standby, Reason: control.ReasonFailover})
		e.startEpoch()
	case actionForceFailOver:
		forced := require.Value(e.isolated.ForceFailover(standby, e.isolated.ListNodes(standby)))
		e.lostSettings = e.control.configuration.Swap(forced).FindLostBuckets(forced)
		e.hasSkippedEpoch = true
		e.startEpoch()
	case actionRecoverSettings:
		e.recoverSettings()
	case actionPull:
		e.recoverSettings()
		e.canPull = true
		e.readAnonymously(object.CurrentVersionID)
	case actionCollect:
		e.finishReplication()
		for _, w := range e.writes {
			w.wasShippedInEpoch = w.wasShippedInEpoch || w.epoch == e.control.configuration.Load().Epoch
		}
	case actionSend:
		e.sendOffers(roundTime)
	case actionDeliver, actionRedeliver:
		e.sendOffers(roundTime)
		selected := e.findMessage(s)
		if selected == nil {
			return false
		}
		e.deliverMessage(selected)
	default:
		return e.runWrite(s)
	}
	return true
}

func (e *execution) startEpoch() {
	e.control.activatePendingEpoch()
	e.canPull = false
	e.sendOffers(epochTime)
	e.renewConnections(e.control.getPrimary())
}

func (e *execution) recoverSettings() {
	if e.lostSettings != nil {
		e.control.applyCommand(e.lostSettings)
		e.lostSettings = nil
	}
}

// recordCut is checker.recordCut, and dates the messages that follow.
func (e *execution) recordCut() {
	e.checker.recordCut()
	e.link.setCut(len(e.cuts) - 1)
}

func (e *execution) sendOffers(duration time.Duration) {
	e.recordCut()
	e.advanceTime(duration)
}

// findMessage returns the message that s delivers, or nil.
func (e *execution) findMessage(s *step) *message {
	if s.action == actionRedeliver {
		return e.firstDelivered
	}
	sender := e.control.getPrimary()
	if !s.isFromPrimary {
		sender = sender.GetPeer()
	}
	if messages := e.link.listMessages(sender); s.position <= len(messages) {
		return messages[s.position-1]
	}
	return nil
}

func (e *execution) deliverMessage(delivered *message) {
	e.logTrace("  a message from %s arrives", delivered.sender)
	e.recordCut() // The reply can make the sender read again.
	e.firstDelivered = cmp.Or(e.firstDelivered, delivered)
	e.link.deliverMessage(delivered)
	e.recordOffer(delivered)
	e.observeCluster(delivered.sender.GetPeer())
}

func (e *execution) observeCluster(site topology.Site) { e.observeChange(site, true) }

// observeChange checks site. isMerge is false after a write that it has committed.
func (e *execution) observeChange(site topology.Site, isMerge bool) {
	if e.observer != nil {
		e.observer(site)
		return
	}
	versions := e.readVersions(site)
	e.recordReplacedGrants(site, versions, isMerge)
	e.logTrace("    %s holds %v", site, versions)
	e.checkCluster(site, versions)
	e.checkAccess(site)
}

func (e *execution) logTrace(format string, arguments ...any) {
	if e.isTracing {
		_, _ = fmt.Fprintf(e.t.Output(), format+"\n", arguments...)
	}
}

// sendRequest sends request to the primary. It delivers the pulls for which that waits, and checks the primary between them.
func (e *execution) sendRequest(user string, request *s3client.Request, id object.VersionID) *s3client.Response {
	request.Bucket, request.Key = bucketName, keyName
	if id != object.CurrentVersionID {
		request.Query = strings.TrimPrefix(request.Query+"&versionId="+e.getKey().FormatVersionID(id), "&")
	}
	primary, response, done := e.control.getPrimary(), new(s3client.Response), make(chan error, 1)
	offers := e.link.listMessages(primary)
	e.control.allowsPulls.Store(e.canPull)
	go func() { done <- e.clusters[primary].clients[user].Do(request, response) }()
	for synctest.Wait(); len(done) == 0; {
		pulls := slices.DeleteFunc(e.link.listMessages(primary), func(m *message) bool { return slices.Contains(offers, m) })
		if len(pulls) == 0 {
			break
		}
		e.observeCluster(primary)
		e.exposures[primary].hasMessage = true
		e.link.deliverMessage(pulls[0])
	}
	require.NoError(e.t, <-done)
	e.logTrace("  %s ?%s: status %d, pulled %q", request.Method, request.Query, response.Header.StatusCode(), response.Header.Peek(pulledHeader))
	return response
}

func (e *execution) getKey() object.Key {
	return object.Key{Bucket: e.control.getBucket().ID, Name: keyName}
}

func (e *execution) readAnonymously(id object.VersionID) {
	response := e.sendRequest(anonymousName, &s3client.Request{Method: http.MethodHead}, id)
	if e.canPull { // A denial may hide its pull.
		e.observeCluster(e.control.getPrimary())
	}
	e.checkPulledRead(id, response)
}

func (e *execution) runWrite(s *step) (isCommitted bool) {
	w := &committedWrite{step: s, label: len(e.writes) + 1, site: e.control.getPrimary(), versioning: e.control.getBucket().Versioning}
	request := s.makeRequest(w.label, e.control.initial.FindUser(guestName).ID)
	if s.isBound || (e.canPull && (s.action == actionCopy || s.user == guestName || s.isDocument)) { // The oracle needs what the request finds after its pull.
		head := e.sendRequest(ownerName, &s3client.Request{Method: http.MethodHead}, object.CurrentVersionID)
		condition := s3client.Header{Name: "if-match", Value: cmp.Or(string(head.Header.Peek("etag")), "missing")}
		if date := head.Header.Peek("last-modified"); s.isDated && head.CheckStatus() == nil {
			condition = s3client.Header{Name: "if-unmodified-since", Value: string(date)}
		}
		if s.action == actionCopy {
			condition.Name = "x-amz-copy-source-" + condition.Name
		}
		if e.observeCluster(w.site); s.isBound {
			request.Headers = append(request.Headers, condition)
		}
	}
	shown := e.shown[w.site]
	if s.position > len(shown) {
		return false
	}
	if s.position > 0 {
		w.namedID = shown[s.position-1].id
	} else if s.namesNull {
		w.namedID = object.NullVersionID
	}
	selectedID := w.namedID
	if w.versioning == "" {
		selectedID = cmp.Or(selectedID, object.NullVersionID)
	}
	if index := shown.findIndex(selectedID); index >= 0 {
		w.found = shown[index]
	}
	if e.describeUnsettledWrite(w); w.restatesDigest() {
		request.Headers = append(request.Headers, s3client.Header{Name: digestHeader, Value: strconv.Itoa(w.found.digest)})
	}
	if s.isMultipart && e.control.configuration.Load().ClusterVersion >= release.VersionSettledKeys { // Before, it is an upload.
		request = e.startMultipartCopy(w, request)
	}
	isStrict := s.isStrict && e.control.configuration.Load().ClusterVersion >= release.VersionSettledKeys
	if isStrict {
		e.setConsistency(control.ConsistencyStrict)
	}
	response := e.sendRequest(cmp.Or(s.user, ownerName), request, w.namedID)
	if isStrict {
		e.setConsistency(control.ConsistencyAvailable)
	}
	w.derivesTarget = isStrict && w.versioning != "" && w.found.body != 0
	e.checkWriteStatus(w, response, e.canPull)
	if isCommitted = response.CheckStatus() == nil; isCommitted {
		if s.action != actionPurge {
			w.version = require.Value(object.ParseVersion(string(response.Header.Peek("x-epochstore-version"))))
		}
		w.addedID = require.Value(e.getKey().ParseVersionID(cmp.Or(string(response.Header.Peek("x-amz-version-id")), "null")))
		e.describeCommittedCopy(w)
		e.recordWrite(w)
		// While earlier offers are in flight, a primary may end a backlog at any version. Otherwise a hot key would never ship.
		// A purge covers many keys, so it ships by itself.
		if s.action == actionPurge || (w.addsVersion() && len(e.link.listMessages(w.site)) > 0) {
			e.recordCut()
		}
	}
	if e.observeChange(w.site, !isCommitted); !isCommitted && !e.canPull && !slices.EqualFunc(e.shown[w.site], shown, version.isEqual) {
		e.reportViolation(propertyAvailability, "%s failed, and changed %v to %v", s.name, shown, e.shown[w.site])
	}
	return isCommitted
}

func (e *execution) setConsistency(consistency control.Consistency) {
	e.control.applyCommand(control.SetBucketConsistency{Bucket: e.control.getBucket().GetReference(), Consistency: consistency})
}

// drainBacklogs delivers messages, the standby's first, until neither cluster has a backlog.
func (e *execution) drainBacklogs() {
	primary := e.control.getPrimary()
	hasBacklog := func(site topology.Site) bool {
		return require.Value(e.clusters[site].shard.GetStatus()).BacklogObjects > 0
	}
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); {
		switch messages := append(e.link.listMessages(primary.GetPeer()), e.link.listMessages(primary)...); {
		case len(messages) > 0:
			e.deliverMessage(messages[0])
		case hasBacklog(primary) || hasBacklog(primary.GetPeer()):
			e.sendOffers(roundTime)
		default:
			return
		}
	}
	e.reportViolation(propertyTermination, "a backlog remains after %v", drainTimeout)
}

// recordShippedEpochs follows drainBacklogs.
func (e *execution) recordShippedEpochs() {
	for _, site := range topology.Clusters {
		e.control.applyCommand(control.RecordShipped{Cluster: site, Through: e.control.configuration.Load().Epoch - 1})
	}
}

// collectTombstones reports whether there were any.
func (e *execution) collectTombstones() bool {
	hasTombstones := func() bool {
		return e.clusters[topology.ClusterA].shard.GetTombstoneCount()+e.clusters[topology.ClusterB].shard.GetTombstoneCount() > 0
	}
	if !hasTombstones() {
		return false
	}
	e.logTrace("collect tombstones")
	e.recordShippedEpochs()
	for deadline := time.Now().Add(collectTimeout); hasTombstones(); e.advanceTime(roundTime) {
		if time.Now().After(deadline) {
			e.reportViolation(propertyTermination, "tombstones remain after %v", collectTimeout)
			break
		}
		e.drainBacklogs() // A sweep can add to them.
	}
	for _, site := range topology.Clusters {
		e.observeCluster(site)
	}
	return true
}
