package shard

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

var testHistoryLength = flag.Int("history.length", 2000, "the number of versions, of edits and of removals in TestRowsOfACommandAreIndependentOfTheHistory")

const (
	// testPageLength is UnitQuery.RowLimit, and the most due offers of a unit.
	testPageLength = 32
	// maxRowsPerStep bounds the rows that one command, or the evaluation or the read of one unit, decodes.
	maxRowsPerStep = 1000
	// maxSnapshotRowsPerStep is added to it for a unit with up to maxUnitEditRows snapshots, each of which a merge reads up to three times.
	maxSnapshotRowsPerStep = 3 * maxUnitEditRows
)

// testRowBudget holds the limit for a step, and the highest cost so far.
type testRowBudget struct {
	rowLimit, rowCount int64
	duration           time.Duration
}

// checkRowBudget runs step, and fails if r has a rowBudget and step exceeds its rowLimit. No parallel test may run meanwhile.
func (r *testReplica) checkRowBudget(step func()) {
	if r.rowBudget == nil {
		step()
		return
	}
	var counter atomic.Int64
	rowReadCounter.Store(&counter)
	defer rowReadCounter.Store(nil)
	start := time.Now()
	step()
	r.rowBudget.rowCount, r.rowBudget.duration = max(r.rowBudget.rowCount, counter.Load()), max(r.rowBudget.duration, time.Since(start))
	if counter.Load() > r.rowBudget.rowLimit {
		r.t.Fatalf("a step of cluster %s has read %d rows, expected at most %d", r.cluster, counter.Load(), r.rowBudget.rowLimit)
	}
}

// offerPages offers the unit of due as the replication worker does, and continues with lower versions until every one of due has merged.
func (e *testEndpoint) offerPages(due []Offer) {
	status := e.getStatus()
	query := UnitQuery{Key: testKey, Offers: due, Shipped: status.Shipped, RowLimit: testPageLength, StartVersion: status.Version}
	for {
		merge := &Merge{Epoch: e.GetEpoch(), HasUnits: true, StoresCeilings: true}
		source, release, err := e.OpenUnitSource()
		require.NoError(e.t, err)
		e.checkRowBudget(func() { require.NoError(e.t, source.AppendUnit(merge, query)) })
		release()
		e.peer.checkRowBudget(func() {
			_, _, err := e.peer.EvaluateUnit(merge, merge.Units[0])
			require.NoError(e.t, err)
		})
		outcomes := e.peer.run(merge).([]Outcome)
		if !slices.ContainsFunc(outcomes[:len(due)], Outcome.NeedsLowerVersions) {
			return
		}
		for index := len(query.Offers); index < len(outcomes); index++ {
			if outcomes[index].NeedsLowerVersions() {
				query.Offers = append(query.Offers, merge.Offers[index])
			}
		}
		query.Below = merge.Units[0].Floor
	}
}

// drainKey ships the backlog of testKey in the order of the dirty list, and calls afterUnit after each unit.
func (e *testEndpoint) drainKey(afterUnit func()) {
	for head, claimed, tail := e.GetDirtyRange(); head < tail; head, claimed, tail = e.GetDirtyRange() {
		end := min(claimed, head+testPageLength)
		var due []Offer
		for _, entry := range require.Value(e.ListDirty(head, end)) {
			record := require.Value(e.GetRecord(entry.Key))
			if record == nil {
				e.t.Fatalf("the dirty entry of %q has no record", entry.Key.Name)
			}
			if !slices.ContainsFunc(due, func(offer Offer) bool { return offer.Key == entry.Key }) {
				due = append(due, Offer{Key: entry.Key, Record: *record})
			}
		}
		if len(due) > 0 {
			e.offerPages(due)
			afterUnit()
		}
		e.run(&Acknowledge{From: head, To: end})
	}
	e.peer.peerShipped = e.getStatus().Shipped
}

func (e *testEndpoint) uploadPublicVersion() object.Key {
	return testKey.MakeVersionKey(e.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord(), Time: 1e6}).Target.GetID())
}

func (e *testEndpoint) deleteVersionByID(key object.Key) WriteStatus {
	return e.write(&Write{Operation: OperationDelete, Versioning: VersioningExact, Key: key, Time: 1e6}).Status
}

func (e *testEndpoint) editCurrentTags(value string) {
	record := &object.Record{Tags: object.Tags{Values: []object.Pair{{Value: value}}}}
	e.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: record, Registers: object.TagsRegister})
}

func (e *testEndpoint) editCurrentACL(isPublic bool) WriteStatus {
	record := new(object.Record)
	if isPublic {
		record = makePublicRecord()
	}
	return e.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: record, Registers: object.ACLRegister}).Status
}

func TestRowsOfACommandAreIndependentOfTheHistory(t *testing.T) {
	count := *testHistoryLength
	uploadVersions := func(e *testEndpoint) (keys []object.Key) {
		for range count {
			keys = append(keys, e.uploadPublicVersion())
		}
		return keys
	}
	removeVersions := func(e *testEndpoint, keys []object.Key, afterRemoval func()) {
		for _, key := range slices.Backward(keys) {
			e.deleteVersionByID(key)
			afterRemoval()
		}
	}
	// Each scenario runs the outage after the first version has shipped. It returns the number of versions that remain.
	for name, runOutage := range map[string]func(link *testLink, failOver func()) int{
		"unshipped versions beneath unshipped removals": func(link *testLink, failOver func()) int {
			uploadVersions(link.a)
			for range count {
				link.a.deleteVersionByID(link.a.uploadPublicVersion())
			}
			failOver()
			return count + 1
		},
		"unshipped removals of shipped versions": func(link *testLink, failOver func()) int {
			keys := uploadVersions(link.a)
			link.a.drainKey(func() {})
			removeVersions(link.a, keys, func() {})
			link.a.uploadPublicVersion()
			link.a.deleteVersionByID(link.a.uploadPublicVersion())
			failOver()
			return 2
		},
		"removals between edits after a second failover": func(link *testLink, failOver func()) int {
			keys := uploadVersions(link.a)
			link.a.drainKey(func() {})
			link.b.run(&AdvanceEpoch{Epoch: 2})
			link.b.uploadPublicVersion()
			link.a, link.b = link.b, link.a
			link.a.rowBudget.rowLimit += maxSnapshotRowsPerStep
			failOver()
			removeVersions(link.b, keys, func() { link.b.editCurrentTags("before a removal") })
			return 2
		},
	} {
		t.Run(name, func(t *testing.T) {
			link, budget := newTestLink(t), &testRowBudget{rowLimit: maxRowsPerStep}
			link.a.rowBudget, link.b.rowBudget = budget, budget
			link.a.uploadPublicVersion()
			link.a.drainKey(func() {})
			versionCount := runOutage(link, func() { link.b.run(&AdvanceEpoch{Epoch: link.a.GetEpoch() + 1}) })
			for index := range count / 2 {
				link.b.editCurrentTags(fmt.Sprint(index))
				link.b.editCurrentACL(index%2 == 0)
			}
			link.a.run(&AdvanceEpoch{Epoch: link.b.GetEpoch()})
			link.a.drainKey(func() { link.b.editCurrentTags("during the drain") })
			link.b.editCurrentTags("last")
			link.b.editCurrentACL(true)
			link.b.drainKey(func() {})
			requireVersions := func() {
				for _, endpoint := range link.listEndpoints() {
					versions := endpoint.listKeyVersions()
					if len(versions) != versionCount || versions[0].tag != "last" || !versions[0].isPublic {
						t.Fatalf("cluster %s has %d versions beneath %v, expected %d and a public one with the last tag", endpoint.cluster, len(versions), versions[0], versionCount)
					}
					if slices.ContainsFunc(versions[1:len(versions)-1], func(version testKeyVersion) bool { return version.isPublic || version.tag != "" }) {
						t.Fatalf("cluster %s has a public or tagged version between the found one and the target", endpoint.cluster)
					}
				}
			}
			requireVersions()
			for _, endpoint := range link.listEndpoints() {
				for endpoint.GetTombstoneCount() > 0 {
					endpoint.run(&CollectTombstones{Stable: link.b.getStatus().Version, Limit: 64})
				}
				if keys := endpoint.listStoredKeys(); len(keys) != versionCount {
					t.Errorf("cluster %s has %d records, expected the %d versions", endpoint.cluster, len(keys), versionCount)
				}
			}
			requireVersions()
			t.Logf("the costliest step has read %d rows, and the slowest has taken %v", budget.rowCount, budget.duration)
		})
	}
}

func TestKeyWithTooManyEditsRefusesOnlyWritesThatEndARun(t *testing.T) {
	link := newTestLink(t)
	lower, current := link.a.uploadPublicVersion(), link.a.uploadPublicVersion()
	link.finishMaintenance()
	link.b.run(&AdvanceEpoch{Epoch: 2})
	grantByID := func() WriteStatus {
		return link.b.write(&Write{Operation: OperationEdit, Versioning: VersioningExact, Key: lower, Record: makePublicRecord(), Registers: object.ACLRegister}).Status
	}
	for range MaxKeyEditCount {
		if statuses := [...]WriteStatus{grantByID(), link.b.editCurrentACL(false)}; statuses != [2]WriteStatus{} {
			t.Fatalf("the edits have the statuses %v, expected StatusApplied", statuses)
		}
	}
	actual := []WriteStatus{grantByID(), link.b.deleteVersionByID(current), link.b.editCurrentACL(true), link.b.editCurrentACL(false), link.b.deleteVersionByID(lower)}
	if expected := []WriteStatus{StatusTooManyKeyEdits, StatusTooManyKeyEdits, StatusApplied, StatusApplied, StatusApplied}; !slices.Equal(actual, expected) {
		t.Errorf("the writes have the statuses %v, expected %v", actual, expected)
	}
	link.finishMaintenance()
	if status := link.b.deleteVersionByID(current); status != StatusApplied {
		t.Errorf("after the drain, the removal has status %d, expected StatusApplied", status)
	}
}

func TestKeyWithTooManyEditsRefusesAGrantOnAnUndrainedVersion(t *testing.T) {
	link := newTestLink(t)
	link.a.uploadPublicVersion()
	link.finishMaintenance()
	undrained := link.a.uploadPublicVersion()
	link.b.run(&AdvanceEpoch{Epoch: 2})
	editByID := func(record *object.Record) WriteStatus {
		return link.b.write(&Write{Operation: OperationEdit, Versioning: VersioningExact, Key: undrained, Record: record, Registers: object.ACLRegister, EditFlags: EditAllowsAbsentKey}).Status
	}
	for range MaxKeyEditCount {
		if statuses := [...]WriteStatus{editByID(makePublicRecord()), link.b.editCurrentACL(false)}; statuses != [2]WriteStatus{} {
			t.Fatalf("the edits have the statuses %v, expected StatusApplied", statuses)
		}
	}
	actual := []WriteStatus{editByID(makePublicRecord()), editByID(new(object.Record)), link.b.deleteVersionByID(undrained), editByID(makePublicRecord())}
	if expected := []WriteStatus{StatusTooManyKeyEdits, StatusApplied, StatusApplied, StatusNoSuchKey}; !slices.Equal(actual, expected) {
		t.Errorf("the writes have the statuses %v, expected %v", actual, expected)
	}
}

func TestConditionalRevocationsBetweenGrantsAreBounded(t *testing.T) {
	const cycleCount = 2 * MaxKeyEditCount
	link := newTestLink(t)
	link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("body")}, []byte("body"))
	link.finishMaintenance()
	link.b.run(&AdvanceEpoch{Epoch: 2})
	for range cycleCount {
		revocation := &Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister, EditFlags: EditBound}
		if statuses := [...]WriteStatus{link.b.editCurrentACL(true), link.b.write(revocation).Status}; statuses != [2]WriteStatus{} {
			t.Fatalf("the edits have the statuses %v, expected StatusApplied", statuses)
		}
	}
	for range cycleCount {
		link.b.editCurrentTags("value")
	}
	var violation error
	if entryCount := len(link.b.listBacklog()); entryCount > 2*MaxKeyEditCount {
		violation = fmt.Errorf("%d edits of one key have %d backlog entries, expected at most %d", 3*cycleCount, entryCount, 2*MaxKeyEditCount)
	}
	knownbug.ExpectFailure(t, "hotkeys11-01", violation)
}

func TestPendingOffersOfAKeyAreBounded(t *testing.T) {
	link := newTestLink(t)
	link.b.run(&AdvanceEpoch{Epoch: 2})
	var keys []object.Key
	offerWithoutBodies := func(keys []object.Key) {
		merge := &Merge{HasUnits: true, Units: []Unit{{End: len(keys)}}}
		for _, key := range keys {
			merge.Offers = append(merge.Offers, Offer{Key: key, Record: *require.Value(link.a.GetRecord(key))})
		}
		link.b.run(merge)
	}
	for range 4 * maxPendingVersionCount {
		upload := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("body")}, []byte("body"))
		removed := link.a.uploadPublicVersion()
		link.a.deleteVersionByID(removed)
		keys = append(keys, testKey.MakeVersionKey(upload.Target.GetID()))
		offerWithoutBodies([]object.Key{keys[len(keys)-1], removed})
	}
	requireCurrent := func() {
		if offerCount := len(require.Value(link.b.getView().loadPending(testKey)).Offers); offerCount > maxPendingVersionCount {
			t.Fatalf("the key has %d pending offers, expected at most %d", offerCount, maxPendingVersionCount)
		}
		current := require.Value(link.b.FindPending(testKey.MakeVersionKey(object.CurrentVersionID)))
		if expected := keys[len(keys)-1].GetVersionID(); current == nil || current.GetVersionID() != expected {
			t.Fatalf("the pending current version is %+v, expected %v", current, expected)
		}
	}
	for requireCurrent(); len(keys) > 1; requireCurrent() {
		link.a.deleteVersionByID(keys[len(keys)-1])
		offerWithoutBodies(keys[len(keys)-2:])
		keys = keys[:len(keys)-1]
	}
}

func TestRemovedPendingVersionIsNoTargetInALongHistory(t *testing.T) {
	link := newTestLink(t)
	for range shortHistoryLength + 1 {
		link.a.uploadPublicVersion()
	}
	link.a.drainKey(func() {})
	upload := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("body")}, []byte("body"))
	pending := testKey.MakeVersionKey(upload.Target.GetID())
	link.b.run(&Merge{Epoch: 2, HasUnits: true, IsPull: true, Offers: []Offer{{Key: pending, Record: *require.Value(link.a.GetRecord(pending))}}, Units: []Unit{{End: 1}}})
	link.a.deleteVersionByID(pending)
	link.a.drainKey(func() {})
	record := &object.Record{Tags: object.Tags{Values: []object.Pair{{Value: "edited"}}}}
	link.b.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: record, Registers: object.TagsRegister, EditFlags: EditDerivesTarget})
	if current := link.b.listKeyVersions()[0]; current.tag != "edited" {
		t.Errorf("the current version is %v, expected the tag of the edit", current)
	}
}

func TestWaitingKeyEditsAreBoundedInBothClusters(t *testing.T) {
	link := newTestLink(t)
	link.a.uploadPublicVersion()
	link.finishMaintenance()
	link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("body")}, []byte("body"))
	link.a.run(&AdvanceEpoch{Epoch: 3})
	for index := range 4 * maxPendingVersionCount {
		link.a.editCurrentTags(fmt.Sprint(index))
		merge := link.a.readKeyUnit().merge // It defers every entry, and carries no body.
		merge.Units = []Unit{{End: len(merge.Offers)}}
		link.b.run(&merge)
	}
	edits, _, err := link.a.getView().listKeyEdits(testKey)
	require.NoError(t, err)
	if pendingCount := len(require.Value(link.b.getView().loadPending(testKey)).Offers); len(edits) != 1 || pendingCount == 0 || pendingCount > maxPendingVersionCount {
		t.Fatalf("the key has %d key edits and %d pending offers, expected 1 and 1 to %d", len(edits), pendingCount, maxPendingVersionCount)
	}
	for _, entry := range link.a.listBacklog() {
		if require.Value(link.a.GetRecord(entry.Key)) != nil {
			continue
		}
		if successors := require.Value(link.a.ListEditSuccessors(entry.Key)); len(successors) != 1 || successors[0].Key != edits[0].MakeKey(testKey) {
			t.Fatalf("the entry of %q has the successors %v, expected the last edit", entry.Key.Name, successors)
		}
	}
}

func TestKeyWithUnknownVersioningHasBoundedKeyEdits(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "body")
	link.finishMaintenance()
	grant := func(flags EditFlags) WriteStatus {
		return link.b.write(&Write{Epoch: 2, Operation: OperationEdit, MayMissVersioning: true, Record: makePublicRecord(), Registers: object.ACLRegister, EditFlags: flags}).Status
	}
	for range MaxKeyEditCount / 2 {
		grant(EditBound)
		grant(0)
	}
	if actual, expected := [...]WriteStatus{grant(EditBound), grant(0)}, [...]WriteStatus{StatusTooManyKeyEdits, StatusApplied}; actual != expected {
		t.Errorf("a bound and a plain grant have the statuses %v, expected %v", actual, expected)
	}
}
