package shard

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// testVersion is what a listing shows of a version.
type testVersion struct {
	name string
	object.VersionInfo
	tags object.Version
}

// listVersions returns every version in the bucket, resuming wherever the cursor stops.
func (r *testReplica) listVersions() (versions []testVersion, stopCount int) {
	for from, hasMore := makeNamedKey(""), true; hasMore; stopCount++ {
		cursor, err := r.NewVersionCursor(makeNamedKey(""))
		require.NoError(r.t, err)
		for hasMore = cursor.Seek(from); hasMore && cursor.Record != nil; hasMore = cursor.Next() {
			if isFirst := len(versions) == 0 || versions[len(versions)-1].name != cursor.Key.Name; isFirst != cursor.IsLatest {
				r.t.Fatalf("IsLatest = %t for %q after %v", cursor.IsLatest, cursor.Key.Name, versions)
			}
			versions = append(versions, testVersion{cursor.Key.Name, cursor.Record.Content.GetVersionInfo(), cursor.Record.Tags.Version})
		}
		from = cursor.Key
		require.NoError(r.t, cursor.Close())
	}
	return versions, stopCount - 1
}

func (r *testReplica) putVersion(key object.Key, body string) object.Key {
	result := r.write(&Write{Operation: OperationPut, Key: key, Versioning: VersioningEnabled, Record: makeInlineRecord(body)}, []byte(body))
	return key.MakeVersionKey(result.Target.GetID())
}

func (r *testReplica) removeVersion(key object.Key, condition *Condition) WriteStatus {
	return r.write(&Write{Operation: OperationDelete, Key: key, Versioning: VersioningExact, Condition: condition}).Status
}

// The names are prefixes of each other, and one contains the byte that ends a name in a version's key.
var versionedNames = []string{"k", "k\x00", "k/1"}

// testVersionHistory holds the effect that each write would have on a single store.
type testVersionHistory struct {
	effects map[object.Version]func([]testVersion) []testVersion
	added   []testVersion
}

func removeVersions(versions []testVersion, removed testVersion) []testVersion {
	return slices.DeleteFunc(versions, func(v testVersion) bool { return v.name == removed.name && v.GetID() == removed.GetID() })
}

func (h *testVersionHistory) runWrite(t *rapid.T, endpoint *testEndpoint) {
	target := testVersion{name: rapid.SampledFrom(versionedNames).Draw(t, "name")}
	write := &Write{
		Operation:  rapid.SampledFrom([]Operation{OperationPut, OperationEdit, OperationPut, OperationDelete, OperationEdit, OperationDeletePrefix}).Draw(t, "operation"),
		Versioning: rapid.SampledFrom([]Versioning{VersioningEnabled, VersioningEnabled, VersioningSuspended}).Draw(t, "versioning"),
		Key:        makeNamedKey(target.name), Record: new(object.Record), Registers: object.TagsRegister, EditFlags: EditAllowsAbsentKey,
	}
	write.ClusterVersion = release.VersionKeyUnits - 1 // TestKeyEditsConvergeToASingleStore checks the later rules.
	if write.Operation == OperationPut {
		write.Record = makeInlineRecord(target.name)
	} else if write.Operation != OperationDeletePrefix && len(h.added) > 0 && rapid.Bool().Draw(t, "has version ID") {
		target = rapid.SampledFrom(h.added).Draw(t, "version")
		write.Key, write.Versioning = makeNamedKey(target.name).MakeVersionKey(target.GetID()), VersioningExact
	}
	var base object.Version
	if current, _ := endpoint.read(makeNamedKey(target.name).MakeVersionKey(object.CurrentVersionID)); current != nil && current.IsVisible() {
		base = current.Content.Version
	}
	result, isExact := endpoint.write(write, []byte(target.name)), write.Versioning == VersioningExact
	switch {
	case result.Status != StatusApplied:
	case write.Operation == OperationDeletePrefix:
		h.effects[result.Version] = func(versions []testVersion) []testVersion {
			return slices.DeleteFunc(versions, func(v testVersion) bool { return strings.HasPrefix(v.name, target.name) })
		}
	case write.Operation == OperationEdit:
		h.effects[result.Version] = func(versions []testVersion) []testVersion {
			for index, v := range versions {
				if v.name == target.name && !v.Flags.IsDeleteMarker() && ((isExact && v.GetID() == target.GetID()) || (!isExact && !base.After(v.Version))) {
					versions[index].tags = result.Version
				}
			}
			return versions
		}
	case isExact:
		h.effects[result.Version] = func(versions []testVersion) []testVersion { return removeVersions(versions, target) }
	default:
		added := testVersion{target.name, *result.Target, result.Version}
		h.added = append(h.added, added)
		h.effects[result.Version] = func(versions []testVersion) []testVersion {
			return slices.Insert(removeVersions(versions, added), 0, added)
		}
	}
}

// checkCurrentVersions requires a read of each key to return the first version that a listing shows.
func (r *testReplica) checkCurrentVersions() {
	listed, _ := r.listVersions()
	for _, name := range versionedNames {
		var expected, actual object.VersionInfo
		if index := slices.IndexFunc(listed, func(v testVersion) bool { return v.name == name }); index >= 0 {
			expected = listed[index].VersionInfo
		}
		record, body := r.read(makeNamedKey(name).MakeVersionKey(object.CurrentVersionID))
		if record != nil && record.IsVisible() {
			actual = record.Content.GetVersionInfo()
		}
		if actual != expected || (record != nil && record.HasContent() && string(body) != name) {
			r.t.Fatalf("the current version of %q is %v with body %q, expected %v", name, actual, body, expected)
		}
	}
}

func (h *testVersionHistory) checkFinalState(endpoint *testEndpoint) {
	var expected []testVersion
	var expectedUsage BucketUsage
	for _, version := range slices.SortedFunc(maps.Keys(h.effects), object.Version.Compare) {
		expected = h.effects[version](expected)
	}
	slices.SortStableFunc(expected, func(x, y testVersion) int { return strings.Compare(x.name, y.name) })
	listed, _ := endpoint.listVersions()
	for index, version := range listed {
		if version.Flags.IsDeleteMarker() {
			listed[index].tags = version.Version // No request can read them.
		} else {
			expectedUsage = expectedUsage.Add(BucketUsage{Objects: 1, Bytes: int64(len(version.name))})
		}
	}
	if keys := endpoint.listStoredKeys(); !slices.Equal(listed, expected) || len(keys) != len(expected) {
		endpoint.t.Fatalf("cluster %s ends with versions %v in rows %v, expected %v", endpoint.cluster, listed, keys, expected)
	}
	endpoint.run(&CountUsage{EndRowKey: objectRowsEnd})
	if page, err := endpoint.ReadUsage(0, 2); err != nil || page.Usages[testKey.Bucket] != expectedUsage {
		endpoint.t.Fatalf("ReadUsage() = %v, %v; expected %v", page, err, expectedUsage)
	}
}

func TestVersionsConvergeUnderDelayedAndRepeatedOffers(t *testing.T) {
	actions := []string{"write", "write", "ship", "write", "failover", "write", "send", "deliver", "log-epoch", "collect", "sweep", "restart"}
	rapid.Check(t, func(t *rapid.T) {
		link, epoch, offers := newTestLink(t), object.Epoch(1), []*testOffer(nil)
		history := testVersionHistory{effects: map[object.Version]func([]testVersion) []testVersion{}}
		for range rapid.IntRange(30, 120).Draw(t, "step count") {
			endpoint := link.listEndpoints()[rapid.IntRange(0, 1).Draw(t, "cluster")]
			switch action := rapid.SampledFrom(actions).Draw(t, "action"); {
			case action == "write" && endpoint.HoldsEpoch():
				history.runWrite(t, endpoint)
			case action == "ship", action == "send":
				key := rapid.SampledFrom(append(endpoint.listBacklog(), DirtyEntry{})).Draw(t, "entry").Key
				if offers = append(offers, endpoint.readOffer(key)); action == "ship" {
					endpoint.shipKey(key)
				}
			case action == "deliver" && len(offers) > 0:
				offers[rapid.IntRange(0, len(offers)-1).Draw(t, "offer")].deliver()
			case action == "failover":
				epoch++
				link.listEndpoints()[1-epoch%2].run(&AdvanceEpoch{Epoch: epoch})
			case action == "log-epoch":
				endpoint.run(&AdvanceEpoch{Epoch: epoch})
			case action == "collect":
				endpoint.collectTombstones()
			case action == "sweep":
				endpoint.run(truncateSteps(endpoint.planSweep()))
			case action == "restart":
				endpoint.reload()
			}
			endpoint.checkCurrentVersions()
		}
		link.shipAll()
		link.finishMaintenance()
		for _, offer := range offers {
			offer.deliver()
		}
		history.checkFinalState(link.a)
		history.checkFinalState(link.b)
	})
}

func TestConditionSeesVersionOfTheSameBatch(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	var batch [][]byte
	for sequence := range uint64(2) {
		batch = append(batch, EncodeCommand(&Write{
			Request: RequestID{Sequence: sequence}, Epoch: 1, Operation: OperationPut, Key: testKey,
			Versioning: VersioningEnabled, Record: new(object.Record), Condition: &Condition{IfAbsent: true},
		}))
	}
	if status := replica.runBatch(batch...)[1].Result.(WriteResult).Status; status != StatusPreconditionFailed {
		t.Errorf("the second put has status %d, expected StatusPreconditionFailed", status)
	}
}

func TestRemovalConditionsSeeTheOtherVersions(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	replica.put(testKey, "null")
	older, newer := replica.putVersion(testKey, "older"), replica.putVersion(testKey, "newer")
	for index, step := range []struct {
		key       object.Key
		condition Condition
		expected  WriteStatus
	}{
		{newer, Condition{IfNoncurrent: true}, StatusRecordChanged},
		{older, Condition{IfOnlyVersion: true}, StatusRecordChanged},
		{older, Condition{IfNoncurrent: true}, StatusApplied},
		{newer, Condition{IfOnlyVersion: true}, StatusRecordChanged},
		{testKey, Condition{IfNoncurrent: true}, StatusApplied},
		{newer, Condition{IfOnlyVersion: true}, StatusApplied},
	} {
		if status := replica.removeVersion(step.key, &step.condition); status != step.expected {
			t.Errorf("removal %d has status %d, expected %d", index, status, step.expected)
		}
	}
}

func TestVersionCursorStopsOnlyBetweenKeys(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	for _, name := range versionedNames {
		replica.putVersion(makeNamedKey(name), name)
		for range MaxSkippedRecords + 1 {
			replica.removeVersion(replica.putVersion(makeNamedKey(name), ""), nil)
		}
	}
	replica.reload()
	if listed, stopCount := replica.listVersions(); len(listed) != len(versionedNames) || stopCount == 0 {
		t.Errorf("the listing has %v after %d stops, expected one version of each key and a stop", listed, stopCount)
	}
	replica.checkCurrentVersions()
	if _, stopCount := replica.listVersions(); stopCount != 0 {
		t.Errorf("a repeated listing stopped %d times, expected it to skip the tombstones", stopCount)
	}
}

func TestVersionThatIsRemovedBeforeItDrainsIsRetained(t *testing.T) {
	link := newTestLink(t)
	key := link.a.putVersion(testKey, "unshipped")
	link.b.run(&AdvanceEpoch{Epoch: 2})
	link.b.removeVersion(key, nil)
	for _, endpoint := range link.listEndpoints() {
		endpoint.shipKey(key)
		if _, body, _, err := link.a.LocateRetained(testKey.MakeVersionKey(object.CurrentVersionID), 1, nil); string(body) != "unshipped" {
			t.Errorf("after the offer of %s, the retained body is %q with error %v", endpoint.cluster, body, err)
		}
	}
}

func TestSweepRemovesNamedVersions(t *testing.T) {
	link := newTestLink(t)
	for range 3 {
		link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Key: makeNamedKey("k/1"), Record: new(object.Record)})
	}
	link.shipAll()
	link.a.purgePrefix("k/")
	link.shipAll()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if keys := endpoint.listStoredKeys(); len(keys) != 0 {
			t.Errorf("cluster %s ends with versions in rows %v, expected none", endpoint.cluster, keys)
		}
	}
}
