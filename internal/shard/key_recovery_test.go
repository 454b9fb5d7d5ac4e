package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (e *testEndpoint) addKeyVersion() object.Key {
	result := e.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationPut, Versioning: VersioningEnabled, Record: new(object.Record)})
	return testKey.MakeVersionKey(result.Target.GetID())
}

func (e *testEndpoint) editKey(epoch object.Epoch, registers object.Registers) {
	record := &object.Record{ACL: object.ACL{Grants: []object.Grant{{Grantee: object.AllUsers, Permission: object.PermissionRead}}}}
	e.write(&Write{ClusterVersion: release.VersionKeyUnits, Epoch: epoch, Operation: OperationEdit, Versioning: VersioningEnabled, Record: record, Registers: registers})
}

func (e *testEndpoint) copyRecords(receiver *testEndpoint) {
	require.NoError(e.t, e.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
		receiver.run(&Merge{HasUnits: true, Offers: []Offer{{Key: key, Record: *record}}})
		return true
	}))
}

func TestPendingOffersEndWithTheIncarnationOfTheirSender(t *testing.T) {
	link := newTestLink(t)
	link.a.put(testKey, "body")
	record, _ := link.a.read(testKey)
	link.b.run(&Merge{Epoch: 2, HasUnits: true, IsPull: true, Offers: []Offer{{Key: testKey, Record: *record}}, Units: []Unit{{End: 1}}})
	for incarnation, expected := range []WriteStatus{StatusPreconditionFailed, StatusApplied} {
		link.b.run(&MarkForCopy{PeerIncarnation: uint64(incarnation)})
		if status := link.b.write(&Write{Operation: OperationPut, Record: new(object.Record), Condition: &Condition{IfAbsent: true}}).Status; status != expected {
			t.Errorf("with peer incarnation %d, the conditional upload has status %d, expected %d", incarnation, status, expected)
		}
	}
}

func TestDelayedSelfCopyIsDeletedAfterItsPurgeIsEvicted(t *testing.T) {
	link := startSelfCopyTest(t, VersioningEnabled, func(a *testEndpoint, _ object.Key) {
		for _, prefix := range []string{testKey.Name, findCollidingPrefix(testKey.Name)} {
			a.purgePrefix(prefix)
			a.sweepPrefixes()
		}
	})
	delayed := link.b.readKeyUnit()
	link.a.shipKeyUnit()
	link.a.shipKey(object.Key{})
	link.b.shipKey(object.Key{})
	link.a.collectTombstones()
	delayed.deliver()
	delayed.acknowledge()
	link.finishMaintenance()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if keys := endpoint.listStoredKeys(); len(keys) != 0 {
			t.Errorf("cluster %s holds %v, expected no rows", endpoint.cluster, keys)
		}
	}
}

func TestRestoredShardDropsTheKeyEditsThatItsPeerHasSettled(t *testing.T) {
	// Both links run the same writes, so cluster b of outdated is an old replica of that of link.
	link, outdated := newTestLink(t), newTestLink(t)
	for _, each := range []*testLink{link, outdated} {
		each.a.addKeyVersion()
		each.finishMaintenance()
		each.b.editKey(2, object.ACLRegister)
	}
	link.a.addKeyVersion()
	target := link.a.addKeyVersion()
	link.a.shipKeyUnit()
	link.b.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationDelete, Versioning: VersioningExact, Key: target})
	link.b.shipKeyUnit()
	link.finishMaintenance()

	restored := outdated.b
	link.a.copyRecords(restored)
	restored.run(new(require.Value(link.a.FindCollected(&CollectedQuery{Keys: restored.listStoredKeys()})).Deletes))
	for _, moment := range []string{"restore", "collection"} {
		if actual, expected := restored.listKeyVersions(), link.a.listKeyVersions(); !slices.Equal(actual, expected) {
			t.Errorf("after the %s, the restored shard holds %v, expected %v", moment, actual, expected)
		}
		restored.run(&CollectTombstones{Stable: link.a.getStable()})
	}
}

func TestCopyCarriesAStableKeyEditThatIsCollectedLater(t *testing.T) {
	link := newTestLink(t)
	link.a.addKeyVersion()
	link.finishMaintenance()
	link.a.addKeyVersion()
	link.a.write(&Write{Operation: OperationDelete, Key: object.Key{Bucket: testKey.Bucket, Name: "other"}}) // Its tombstone is collected first.
	link.b.editKey(2, object.ACLRegister)
	link.a.shipKeyUnit()
	link.b.shipKeyUnit()
	stable, expected := object.Epoch(2).GetEndVersion(), link.b.listKeyVersions()
	link.a.run(&CollectTombstones{Stable: stable, Limit: 1})

	for range 2 { // The start of the scan, and its only page.
		link.a.run(require.Value(link.a.PlanCopy(1, 100)))
	}
	link.a.copyRecords(link.b)
	link.a.run(&link.a.readKeyUnit().settle)
	link.a.run(&CollectTombstones{Stable: stable})
	collected := require.Value(link.a.FindCollected(&CollectedQuery{Incarnation: 1, Keys: link.b.listStoredKeys()}))
	link.b.run(&collected.Deletes)
	if actual := link.b.listKeyVersions(); !collected.IsCopied || !slices.Equal(actual, expected) || !actual[0].isPublic {
		t.Errorf("with IsCopied = %t, the reconciled shard holds %v, expected the public %v", collected.IsCopied, actual, expected)
	}
}

func TestMergeIsSlowOnlyWithManyKeyEdits(t *testing.T) {
	link := newTestLink(t)
	merge := &Merge{Offers: []Offer{{Key: link.a.addKeyVersion()}}, Units: []Unit{{End: 1}, {Start: 1, End: 1}}}
	link.finishMaintenance()
	for editCount := range manyKeyEdits + 2 {
		if isSlow := require.Value(link.b.HasManyKeyEdits(merge)); isSlow != (editCount >= manyKeyEdits) {
			t.Fatalf("HasManyKeyEdits returned %t for %d key edits", isSlow, editCount)
		}
		link.b.editKey(2, object.TagsRegister)
	}
}

func TestUnitOmitsThePeersKeyEditsUnlessItIsACopy(t *testing.T) {
	link := newTestLink(t)
	link.a.addKeyVersion()
	link.finishMaintenance()
	link.b.editKey(2, object.TagsRegister)
	link.b.editKey(2, object.TagsRegister)
	link.b.shipKeyUnit()
	link.a.editKey(3, object.TagsRegister)
	link.b.editKey(4, object.TagsRegister)
	link.b.shipKeyUnit()
	source, release, err := link.a.OpenUnitSource()
	require.NoError(t, err)
	defer release()
	for shipped, expected := range map[object.Version]struct{ edits, snapshots []object.Epoch }{
		{}:         {edits: []object.Epoch{4, 3, 2}, snapshots: []object.Epoch{4, 3}},
		{Epoch: 1}: {edits: []object.Epoch{3}, snapshots: []object.Epoch{3}},
	} {
		var merge Merge
		require.NoError(t, source.AppendUnit(&merge, UnitQuery{Key: testKey, Shipped: shipped, RowLimit: 1}))
		var epochs, snapshotEpochs []object.Epoch
		for _, offer := range merge.Offers {
			if edit, isKeyEdit := offer.Key.ParseKeyEdit(); isSnapshotKey(offer.Key) {
				snapshotEpochs = append(snapshotEpochs, edit.Version.Epoch)
			} else if isKeyEdit {
				epochs = append(epochs, edit.Version.Epoch)
			}
		}
		if epochs = slices.Compact(epochs); !slices.Equal(epochs, expected.edits) || !slices.Equal(snapshotEpochs, expected.snapshots) {
			t.Errorf("with Shipped = %v, the unit has key edits of the epochs %v and snapshots of %v, expected %+v", shipped, epochs, snapshotEpochs, expected)
		}
	}
}

// BenchmarkSettleHotKey measures how long one offer for a key with 200 drained versions and 3,000 key edits delays the shard's writes.
func BenchmarkSettleHotKey(b *testing.B) {
	link := newTestLink(b)
	link.a.addKeyVersion()
	link.finishMaintenance()
	for range 200 {
		link.a.addKeyVersion()
	}
	for range 3000 {
		link.b.editKey(2, object.TagsRegister)
	}
	offer := link.a.readKeyUnit()
	offer.merge.Units = []Unit{{End: len(offer.merge.Offers)}}
	offer.deliver()
	offer.merge.Units, offer.merge.Offers = nil, offer.merge.Offers[:1]
	for b.Loop() {
		offer.deliver()
	}
}

func TestForcedShardAppliesACollectedDeleteAfterShippingAnEditOfItsVersion(t *testing.T) {
	// Both links run the same writes, so cluster b of outdated is a backup of that of link.
	link, outdated := newTestLink(t), newTestLink(t)
	var version object.Key
	for _, each := range []*testLink{link, outdated} {
		version = each.a.addKeyVersion()
		each.finishMaintenance()
	}
	link.a.write(&Write{ClusterVersion: release.VersionKeyUnits, Operation: OperationDelete, Versioning: VersioningExact, Key: version})
	link.finishMaintenance()

	forced := outdated.b
	forced.editKey(2, object.TagsRegister)
	require.NoError(t, forced.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
		link.a.run(&Merge{Epoch: 2, HasUnits: true, Offers: []Offer{{Key: key, Record: *record}}})
		return true
	}))
	forced.run(new(require.Value(link.a.FindCollected(&CollectedQuery{Keys: forced.listStoredKeys()})).Deletes))
	if versions := forced.listKeyVersions(); len(versions) != 0 {
		t.Errorf("the forced shard holds %v, expected no version", versions)
	}
}

func TestPendingOffersDecideConditionsOnlyAfterAPull(t *testing.T) {
	link := newTestLink(t)
	removed := []object.Key{link.a.addKeyVersion(), link.a.addKeyVersion()}
	link.a.addKeyVersion()
	link.finishMaintenance()
	for index, key := range removed { // The second upload finds the pending row of the first.
		checkPendingUpload(t, link, key, byte(index+1))
	}
}

func checkPendingUpload(t *testing.T, link *testLink, removed object.Key, digest byte) {
	link.a.write(&Write{Operation: OperationDelete, Versioning: VersioningExact, Key: removed})
	upload := makeInlineRecord("body")
	upload.Content.MD5[0] = digest
	uploaded := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: upload}, []byte("body"))
	merge := link.a.readKeyUnit().merge // It has no body.
	merge.Units = []Unit{{End: len(merge.Offers)}}
	for _, expected := range []WriteStatus{StatusApplied, StatusPreconditionFailed} {
		merge.IsPull = expected != StatusApplied
		link.b.run(&merge)
		current, _ := link.b.read(testKey.MakeVersionKey(object.CurrentVersionID))
		edit := &Write{
			Epoch: 2, Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.TagsRegister,
			EditFlags: EditBound, Condition: &Condition{IfETag: current.Content.GetETag()},
		}
		if status := link.b.write(edit).Status; status != expected {
			t.Errorf("with IsPull = %t, the conditional edit has status %d, expected %d", merge.IsPull, status, expected)
		}
	}
	link.a.shipKey(testKey.MakeVersionKey(uploaded.Target.GetID()))
}
