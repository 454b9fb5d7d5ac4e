package shard

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// testKeyVersion is what requests can see of one version of testKey.
type testKeyVersion struct {
	object.VersionInfo
	tag      string
	isPublic bool

	tagsEdit, aclEdit object.Version // The last edits. Only testSingleStore.editKey sets them.
}

func (v testKeyVersion) hasSameValues(other testKeyVersion) bool {
	return v.VersionInfo == other.VersionInfo && v.tag == other.tag && v.isPublic == other.isPublic
}

func describeKeyVersion(record *object.Record) testKeyVersion {
	version := testKeyVersion{VersionInfo: record.Content.GetVersionInfo(), isPublic: record.HasContent() && len(record.ACL.Grants) > 0}
	if record.HasContent() && len(record.Tags.Values) > 0 {
		version.tag = record.Tags.Values[0].Value
	}
	return version
}

// testKeyWrite is an applied write of testKey.
type testKeyWrite struct {
	*Write
	version       object.Version
	found, values testKeyVersion
}

// testSingleStore holds the versions of testKey, highest first.
type testSingleStore []testKeyVersion

func (s testSingleStore) removeVersion(id object.VersionID) testSingleStore {
	return slices.DeleteFunc(s, func(v testKeyVersion) bool { return v.GetID() == id })
}

func (s testSingleStore) addVersion(added testKeyVersion) testSingleStore {
	s = append(s.removeVersion(added.GetID()), added)
	slices.SortFunc(s, func(x, y testKeyVersion) int { return y.GetPosition().Compare(x.GetPosition()) })
	return s
}

// editKey changes the current version, and makes private those between it and the found one.
func (s testSingleStore) editKey(w testKeyWrite, registers object.Registers) {
	for index := range s {
		v := &s[index]
		isFound := v.VersionInfo == w.found.VersionInfo
		switch {
		case v.Flags.IsDeleteMarker():
		case isFound && w.Operation == OperationEdit, index == 0 && w.Versioning != VersioningExact:
			if registers.Has(object.TagsRegister) {
				v.tag, v.tagsEdit = w.values.tag, w.version
			}
			if registers.Has(object.ACLRegister) {
				v.isPublic, v.aclEdit = w.values.isPublic, w.version
			}
		case w.Versioning != VersioningExact && registers.Has(object.ACLRegister) && v.GetPosition().Compare(w.found.GetPosition()) > 0:
			if v.isPublic && !w.values.isPublic {
				v.isPublic, v.aclEdit = false, w.version
			}
		}
	}
}

// findCopySource returns the values that a self-copy of s[foundIndex], whose upload is origin, inherits. They are those
// of the highest sibling, if there is one, after the edits that a later epoch has made to the found version.
func (s testSingleStore) findCopySource(foundIndex int, origin object.Version) testKeyVersion {
	found := s[foundIndex]
	index := slices.IndexFunc(s[:foundIndex], func(v testKeyVersion) bool { return v.Source == origin })
	if index < 0 {
		return found
	}
	sibling := s[index]
	if found.tagsEdit.Epoch > sibling.Version.Epoch && found.tagsEdit.After(sibling.tagsEdit) {
		sibling.tag = found.tag
	}
	if found.aclEdit.Epoch > sibling.Version.Epoch {
		sibling.isPublic = sibling.isPublic && found.isPublic
	}
	return sibling
}

func (s testSingleStore) addSelfCopy(w testKeyWrite) testSingleStore {
	added, source, registers := w.values, testKeyVersion{tag: w.found.tag}, w.Registers
	if index := slices.IndexFunc(s, func(v testKeyVersion) bool { return v.VersionInfo == w.found.VersionInfo }); index >= 0 {
		source = s.findCopySource(index, added.Source)
	} else if index := slices.IndexFunc(s, func(v testKeyVersion) bool {
		return v.Source == added.Source && v.GetPosition().Compare(w.found.GetPosition()) > 0
	}); index >= 0 {
		source.tag = s[index].tag
	}
	if !registers.Has(object.TagsRegister) {
		added.tag = source.tag
	}
	if w.found.isPublic && added.isPublic {
		added.isPublic, registers = source.isPublic, registers&^object.ACLRegister
	}
	s = s.addVersion(added)
	s.editKey(w, registers)
	return s
}

func (s testSingleStore) applyWrite(w testKeyWrite) testSingleStore {
	switch {
	case w.Operation == OperationEdit:
		s.editKey(w, w.Registers)
		return s
	case w.isSelfCopy():
		return s.addSelfCopy(w)
	case w.Versioning == VersioningExact:
		return s.removeVersion(w.found.GetID())
	case w.Operation == OperationPut:
		return s.addVersion(w.values)
	}
	if s = s.removeVersion(w.values.GetID()); w.Versioning == VersioningOff && len(s) == 0 {
		return s
	}
	return s.addVersion(testKeyVersion{VersionInfo: object.VersionInfo{Version: w.version, Flags: w.values.Flags | object.ContentIsDeleteMarker}})
}

func (e *testEndpoint) listKeyVersions() (versions testSingleStore) {
	listed, _ := e.listVersions()
	for _, version := range listed {
		record, _ := e.read(testKey.MakeVersionKey(version.GetID()))
		versions = append(versions, describeKeyVersion(record))
	}
	return versions
}

// runKeyWrite runs a random write. Its version is zero unless it was applied.
func (e *testEndpoint) runKeyWrite(t *rapid.T, versioning Versioning) testKeyWrite {
	w := testKeyWrite{
		Write:  &Write{ClusterVersion: release.VersionKeyUnits, MayMissVersioning: versioning == VersioningOff, Versioning: versioning, Record: new(object.Record)},
		values: testKeyVersion{tag: e.getStatus().Version.String(), isPublic: rapid.Bool().Draw(t, "is public")},
	}
	if w.Record.Tags.Values = []object.Pair{{Value: w.values.tag}}; w.values.isPublic {
		w.Record.ACL.Grants = []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}
	}
	versions := e.listKeyVersions()
	w.found = cmp.Or(versions...)
	w.Operation = rapid.SampledFrom([]Operation{OperationPut, OperationEdit, OperationDelete}).Draw(t, "operation")
	w.Registers = rapid.SampledFrom([]object.Registers{object.ACLRegister, object.TagsRegister}).Draw(t, "registers")
	switch {
	case len(versions) == 0 || rapid.Bool().Draw(t, "is plain"):
		w.EditFlags = EditAllowsAbsentKey
	case w.Operation != OperationPut:
		w.found = rapid.SampledFrom(versions).Draw(t, "version")
		w.Key, w.Versioning, w.MayMissVersioning = testKey.MakeVersionKey(w.found.GetID()), VersioningExact, false
		if w.Key.IsObject() {
			w.EditFlags = EditBound
		}
	case (versioning == VersioningEnabled || (versioning == VersioningSuspended && w.found.GetID() != object.NullVersionID)) && cmp.Or(w.found.Source, w.found.Version).Epoch < e.GetEpoch():
		w.Record.Content.Source, w.Registers, w.EditFlags = new(cmp.Or(w.found.Source, w.found.Version)), w.Registers|object.HeadersRegister|object.ACLRegister, EditKeepsRestatedGrants
	}
	if w.Versioning == VersioningOff {
		w.found = cmp.Or(slices.DeleteFunc(versions, func(v testKeyVersion) bool { return v.GetID() != object.NullVersionID })...)
	}
	result := e.write(w.Write)
	if w.version, w.values.Version = result.Version, result.Version; result.Target != nil {
		w.values.VersionInfo = *result.Target
	}
	t.Logf("operation %d with versioning %d, registers %d and values %v finds %v: version %v", w.Operation, w.Versioning, w.Registers, w.values, w.found, w.version)
	return w
}

// readKeyUnit returns the offer of every record of testKey that the peer may lack.
func (e *testEndpoint) readKeyUnit() *testOffer {
	offer := &testOffer{sender: e, merge: Merge{Epoch: e.GetEpoch(), HasUnits: true}, shipped: e.getStatus().Shipped}
	for _, entry := range e.listBacklog() {
		offer.settle.Entries = append(offer.settle.Entries, SettledEntry{Priority: PriorityNormal, Position: entry.Position})
	}
	if len(offer.settle.Entries) > 0 {
		require.NoError(e.t, e.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
			if key != makeKeyEditSentinel(testKey) && record.GetLatestVersion().After(offer.shipped) {
				offer.merge.Offers = slices.Insert(offer.merge.Offers, 0, Offer{Key: key, Record: *record})
			}
			return true
		}))
	}
	return offer
}

// startSelfCopyTest ships a public version, which cluster b copies after unshipped has run on cluster a.
func startSelfCopyTest(t *testing.T, versioning Versioning, unshipped func(a *testEndpoint, source object.Key)) *testLink {
	link := newTestLink(t)
	record := object.Record{ACL: object.ACL{Grants: []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}}}
	source := link.a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Versioning: versioning, Record: &record}).Target
	link.finishMaintenance()
	unshipped(link.a, testKey.MakeVersionKey(source.GetID()))
	record.Content.Source = &source.Version
	link.b.write(&Write{
		ClusterVersion: release.VersionKeyUnits, Epoch: 2, Operation: OperationPut, Versioning: VersioningEnabled,
		Record: &record, Registers: object.HeadersRegister | object.ACLRegister, EditFlags: EditKeepsRestatedGrants,
	})
	return link
}

func (e *testEndpoint) shipKeyUnit() {
	offer := e.readKeyUnit()
	offer.deliver()
	offer.acknowledge()
}

func TestSelfCopyKeepsARevocationThatARemovalOverwrites(t *testing.T) {
	for _, versioning := range []Versioning{VersioningEnabled, VersioningSuspended} {
		for _, removalEpoch := range []object.Epoch{1, 3} {
			link := startSelfCopyTest(t, versioning, func(a *testEndpoint, source object.Key) {
				a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationEdit, Versioning: versioning, Record: new(object.Record), Registers: object.ACLRegister})
				a.write(&Write{ClusterVersion: release.VersionKeyUnits, Epoch: removalEpoch, Operation: OperationDelete, Versioning: VersioningExact, Key: source})
			})
			link.a.shipKeyUnit()
			link.b.shipKeyUnit()
			for _, endpoint := range link.listEndpoints() {
				if versions := endpoint.listKeyVersions(); len(versions) != 1 || versions[0].isPublic {
					t.Errorf("with versioning %d and a removal in epoch %d, cluster %s holds %v, expected a private copy", versioning, removalEpoch, endpoint.cluster, versions)
				}
			}
		}
	}
}

func TestDelayedSelfCopyInheritsAStableRevocation(t *testing.T) {
	var source object.Key
	link := startSelfCopyTest(t, VersioningEnabled, func(a *testEndpoint, key object.Key) {
		source = key
		a.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister})
	})
	delayed := link.b.readKeyUnit()
	link.a.shipKeyUnit()
	link.a.run(&CollectTombstones{Stable: object.Epoch(1).GetEndVersion()})
	grant := &object.Record{ACL: object.ACL{Grants: []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}}}
	link.a.write(&Write{Epoch: 3, Operation: OperationEdit, Versioning: VersioningExact, Key: source, Record: grant, Registers: object.ACLRegister})
	delayed.deliver()
	for _, endpoint := range link.listEndpoints() {
		if versions := endpoint.listKeyVersions(); len(versions) != 2 || versions[0].isPublic {
			t.Errorf("cluster %s holds %v, expected a private copy above its source", endpoint.cluster, versions)
		}
	}
}

func TestUnshippedPurgeDeletesASelfCopy(t *testing.T) {
	for _, isDelayed := range []bool{false, true} {
		link := startSelfCopyTest(t, VersioningEnabled, func(a *testEndpoint, _ object.Key) {
			a.purgePrefix(testKey.Name)
			a.sweepPrefixes()
		})
		offer := link.b.readKeyUnit()
		if isDelayed { // Until cluster a has had the chance to collect the purge.
			link.a.shipKeyUnit()
			link.b.shipKey(object.Key{})
			link.a.collectTombstones()
		}
		offer.deliver()
		offer.acknowledge()
		link.finishMaintenance()
		link.finishMaintenance()
		for _, endpoint := range link.listEndpoints() {
			if keys := endpoint.listStoredKeys(); len(keys) != 0 {
				t.Errorf("with isDelayed = %t, cluster %s holds %v, expected no rows", isDelayed, endpoint.cluster, keys)
			}
		}
	}
}

func TestKeyEditsConvergeToASingleStore(t *testing.T) {
	actions := []string{"write", "write", "failover", "write", "ship", "send", "deliver", "collect"}
	rapid.Check(t, func(t *rapid.T) {
		link, epoch, offers := newTestLink(t), object.Epoch(1), []*testOffer(nil)
		var expected testSingleStore
		var knownStates [2]Versioning
		for range rapid.IntRange(2, 40).Draw(t, "step count") {
			drawEndpoint := func() *testEndpoint { return link.listEndpoints()[rapid.IntRange(0, 1).Draw(t, "cluster")] }
			switch action := rapid.SampledFrom(actions).Draw(t, "action"); {
			case action == "write":
				if state := Versioning(rapid.IntRange(0, 3).Draw(t, "versioning")) % VersioningExact; state != VersioningOff {
					knownStates[epoch%2] = state
				}
				if w := link.listEndpoints()[1-epoch%2].runKeyWrite(t, knownStates[epoch%2]); w.version != (object.Version{}) {
					expected = expected.applyWrite(w)
				}
			case action == "failover":
				epoch++
				link.listEndpoints()[1-epoch%2].run(&AdvanceEpoch{Epoch: epoch})
			case action == "ship", action == "send":
				offer := drawEndpoint().readKeyUnit()
				if offers = append(offers, offer); action == "ship" {
					offer.deliver()
					offer.acknowledge()
					offer.sender.shipKey(object.Key{})
				}
			case action == "deliver" && len(offers) > 0:
				offers[rapid.IntRange(0, len(offers)-1).Draw(t, "offer")].deliver()
			case action == "collect":
				drawEndpoint().collectTombstones()
			}
		}
		requireExpected := func(moment string) {
			for _, endpoint := range link.listEndpoints() {
				if actual := endpoint.listKeyVersions(); !slices.EqualFunc(actual, expected, testKeyVersion.hasSameValues) {
					t.Fatalf("after the %s, cluster %s holds %v, expected %v", moment, endpoint.cluster, actual, expected)
				}
			}
		}
		for _, endpoint := range link.listEndpoints() {
			endpoint.shipKeyUnit()
		}
		requireExpected("drain")
		link.finishMaintenance()
		requireExpected("collection")
		for index, offer := range offers {
			offer.deliver()
			requireExpected(fmt.Sprint("repetition of offer ", index))
		}
		link.finishMaintenance()
		if keys := link.a.listStoredKeys(); len(keys) != len(expected) {
			t.Fatalf("the rows %v remain, expected those of %v", keys, expected)
		}
	})
}

func TestSurvivorFindsNoKeyAfterItsDeleteIsCollected(t *testing.T) {
	link := newTestLink(t)
	link.b.write(&Write{ClusterVersion: release.VersionKeyUnits, MayMissVersioning: true, Epoch: 2, Operation: OperationDelete})
	link.finishMaintenance()
	link.finishMaintenance()
	edit := Write{ClusterVersion: release.VersionKeyUnits, MayMissVersioning: true, Operation: OperationEdit, Record: new(object.Record), Registers: object.ACLRegister, EditFlags: EditAllowsAbsentKey}
	if status := link.b.write(&edit).Status; status != StatusNoSuchKey {
		t.Errorf("the edit has status %d, expected StatusNoSuchKey", status)
	}
}

func TestSurvivorEditsNamedVersionAtTheStableVersion(t *testing.T) {
	link := newTestLink(t)
	uploaded := link.a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Version
	link.shipAll()
	link.b.run(&CollectTombstones{Stable: uploaded})
	requireStatus(t, link.b.write(&Write{
		ClusterVersion: release.VersionKeyUnits, MayMissVersioning: true, Epoch: 2, Operation: OperationEdit,
		Record: new(object.Record), Registers: object.ACLRegister, EditFlags: EditAllowsAbsentKey,
	}), StatusApplied)
	if versions := link.b.listKeyVersions(); len(versions) != 1 || versions[0].isPublic {
		t.Errorf("cluster b holds %v, expected one private version", versions)
	}
}
