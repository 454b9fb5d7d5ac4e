package shard

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// limitReadableVersions runs action while only the versions of readableKeys can be decoded, so that a read of any other fails the test.
func (r *testReplica) limitReadableVersions(readableKeys []object.Key, action func()) {
	r.forbidReads(slices.DeleteFunc(r.listStoredKeys(), func(key object.Key) bool { return !key.IsVersion() || slices.Contains(readableKeys, key) }), action)
}

// forbidReads runs action while the records of keys cannot be decoded.
func (r *testReplica) forbidReads(keys []object.Key, action func()) {
	batch, values := r.table.Load().NewBatch(), make([][]byte, len(keys))
	for index, key := range keys {
		row, _, err := batch.Get(makeRecordKey(key))
		require.NoError(r.t, err)
		values[index] = bytes.Clone(row.Value)
		batch.Set(makeRecordKey(key), []byte("invalid"), rowstore.Body{})
	}
	require.NoError(r.t, batch.Commit())
	action()
	batch = r.table.Load().NewBatch()
	for index, key := range keys {
		batch.Set(makeRecordKey(key), values[index], rowstore.Body{})
	}
	require.NoError(r.t, batch.Commit())
}

func TestMergeOfAnEditedKeyReadsFewVersions(t *testing.T) {
	const versionCount = 40
	for _, isSelfCopy := range []bool{false, true} {
		for _, isNewestFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("isSelfCopy=%t,isNewestFirst=%t", isSelfCopy, isNewestFirst), func(t *testing.T) {
				link := newTestLink(t)
				var keys []object.Key
				for index := range 2 * versionCount {
					if index == versionCount {
						link.shipAll()
					}
					result := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
					keys = append(keys, testKey.MakeVersionKey(result.Target.GetID()))
				}
				found, unshipped := keys[versionCount-1], keys[versionCount:]
				alwaysReadable := []object.Key{found}
				if isSelfCopy {
					alwaysReadable = append(alwaysReadable, link.b.writeSelfCopy(2, found.GetVersion()))
				}
				revocation := Write{Epoch: 2, Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister}
				link.b.write(new(revocation))
				if isNewestFirst {
					slices.Reverse(unshipped)
				}
				highest := found
				for _, key := range unshipped {
					record, _ := link.a.read(key)
					merge := &Merge{HasUnits: true, Offers: []Offer{{Key: key, Record: *record}}, Units: []Unit{{End: 1}}, IsPull: isNewestFirst}
					link.b.limitReadableVersions(append(alwaysReadable, highest), func() { link.b.run(merge) })
					if key.GetVersion().After(highest.GetVersion()) {
						highest = key
					}
				}
				link.b.limitReadableVersions(append(alwaysReadable, highest, keys[len(keys)-2], keys[versionCount+1]), func() { link.b.write(new(revocation)) })
				if index := slices.IndexFunc(link.b.listKeyVersions(), func(version testKeyVersion) bool { return version.isPublic }); index != versionCount+1 {
					t.Errorf("the first public version has index %d, expected %d", index, versionCount+1)
				}
			})
		}
	}
}

// readEncodedRecords returns the records that reader has, except the sentinel.
func readEncodedRecords(t testingT, reader rowReader) map[object.Key][]byte {
	records := map[object.Key][]byte{}
	require.NoError(t, scanValues(reader, []byte{prefixRecord}, []byte{prefixRecord + 1}, func(rowKey []byte, stored *storedRecord) bool {
		records[decodeRecordKey(rowKey)] = codec.Append(nil, &stored.Record)
		return true
	}))
	delete(records, makeKeyEditSentinel(testKey))
	return records
}

// requireSettled fails if settleKey would change a record of testKey. It stores nothing.
func (r *testReplica) requireSettled() {
	scratch := New(r.cluster)
	require.NoError(r.t, scratch.Load(r.table.Load()))
	tx := transaction{Shard: scratch, batch: r.table.Load().NewBatch()}
	defer tx.batch.Abort()
	actual := readEncodedRecords(r.t, tx.batch)
	require.NoError(r.t, tx.settleKey(testKey))
	expected := readEncodedRecords(r.t, tx.batch)
	if len(actual) != len(expected) {
		r.t.Fatalf("cluster %s has %d records, and %d after settleKey", r.cluster, len(actual), len(expected))
	}
	for key, encoded := range expected {
		// The tombstone of a null version is updated only by a settlement that reads it.
		var record object.Record
		if _, err := record.UnmarshalMsg(actual[key]); err == nil && key.IsVersion() && record.Content.Deleted && record.Content.Flags.MayCoverVersions() {
			continue
		}
		if !bytes.Equal(actual[key], encoded) {
			r.t.Fatalf("settleKey changes the record of %q in cluster %s, which is %+v", key.Name, r.cluster, record)
		}
	}
}

// requireEqualEffects fails if the shared keyEditCache of a unit changes the effect of one of the offers of merge.
func (r *testReplica) requireEqualEffects(merge *Merge) {
	plan := new(unitPlan)
	require.NoError(r.t, merge.evaluateOffers(r.Shard, r.getView(), plan, slices.Clone(merge.Offers)))
	for index, offer := range merge.Offers {
		expected, _, err := merge.evaluateOffer(r.getView(), r.HoldsEpoch(), new(recordRow), &offer)
		if require.NoError(r.t, err); !reflect.DeepEqual(plan.effects[index], expected) {
			r.t.Fatalf("the offer of %q has the effect %+v in its unit, expected %+v", offer.Key.Name, plan.effects[index], expected)
		}
	}
}

// deliverRandomOffers merges a random subset of the backlog as one unit, in which some versions lack their bodies.
func (e *testEndpoint) deliverRandomOffers(t *rapid.T) {
	merge := e.readKeyUnit().merge
	offers := merge.Offers
	if merge.Offers = nil; rapid.Bool().Draw(t, "is highest first") {
		slices.Reverse(offers)
	}
	for _, offer := range offers {
		switch rapid.SampledFrom([]string{"omit", "offer", "offer without body", "omit", "offer"}).Draw(t, "selection") {
		case "omit":
			continue
		case "offer without body":
			if offer.Record.HasContent() {
				offer.Record.Content.Size = 1
			}
		}
		if offer.Key.GetObjectKey() == testKey && offer.Key.GetNamespace() != object.NamespacePrefixes {
			merge.Offers = append(merge.Offers, offer)
		}
	}
	if len(merge.Offers) > 0 {
		merge.Units, merge.IsPull = []Unit{{End: len(merge.Offers)}}, rapid.Bool().Draw(t, "is pull")
		e.peer.requireEqualEffects(&merge)
		e.peer.run(&merge)
		e.peer.requireSettled()
	}
}

func TestSettledChangesEqualAFullSettlement(t *testing.T) {
	actions := []string{"write", "merge", "upload", "write", "merge", "failover", "write", "merge", "failover", "ship", "collect"}
	states := []Versioning{VersioningEnabled, VersioningEnabled, VersioningEnabled, VersioningEnabled, VersioningSuspended, VersioningOff}
	rapid.Check(t, func(t *rapid.T) {
		link, epoch := newTestLink(t), object.Epoch(1)
		for range rapid.IntRange(20, 80).Draw(t, "step count") {
			primary, endpoint := link.listEndpoints()[1-epoch%2], link.listEndpoints()[rapid.IntRange(0, 1).Draw(t, "cluster")]
			switch rapid.SampledFrom(actions).Draw(t, "action") {
			case "write":
				primary.runKeyWrite(t, rapid.SampledFrom(states).Draw(t, "versioning"))
			case "upload":
				for range 3 {
					primary.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
				}
			case "merge":
				endpoint.deliverRandomOffers(t)
			case "failover":
				epoch++
				primary.peer.run(&AdvanceEpoch{Epoch: epoch})
			case "ship":
				endpoint.shipKeyUnit()
				endpoint.shipKey(object.Key{})
			case "collect":
				endpoint.collectTombstones()
			}
		}
	})
}

// countAffectedVersions returns the number of rows that a merge of one version reads, after an edit of a key with versionCount versions.
// If hasNullVersion is set, the highest of them is a null version.
func countAffectedVersions(t *testing.T, versionCount int, hasNullVersion, removesNullVersion bool) int {
	link := newTestLink(t)
	for range versionCount {
		link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
	}
	if hasNullVersion {
		link.a.write(&Write{Operation: OperationPut, Versioning: VersioningSuspended, Record: makePublicRecord()})
	}
	link.shipAll()
	unshipped := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Target.GetID()
	if removesNullVersion {
		link.b.writeRemoval(2, testKey)
	}
	link.b.write(&Write{Epoch: 2, Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister})
	source := link.b.getView()
	edits, _, err := source.listKeyEdits(testKey)
	require.NoError(t, err)
	history, err := source.loadAffectedHistory(testKey, edits, keyChanges{positions: []object.VersionID{unshipped}}, nil)
	require.NoError(t, err)
	return len(history.versions)
}

func TestMergeReadsFewVersionsAfterRemovalOfNullVersion(t *testing.T) {
	const versionCount, rowLimit = 40, 5
	for _, hasNullVersion := range []bool{false, true} {
		for _, removesNullVersion := range []bool{false, true} {
			if rowCount := countAffectedVersions(t, versionCount, hasNullVersion, removesNullVersion); rowCount > rowLimit {
				t.Errorf("with hasNullVersion = %t and removesNullVersion = %t, a merge reads %d rows, expected at most %d", hasNullVersion, removesNullVersion, rowCount, rowLimit)
			}
		}
	}
}

func TestRemovalsAfterFailbackAddFewKeyEditsToEachMerge(t *testing.T) {
	const versionCount = 40
	link := newTestLink(t)
	var keys []object.Key
	for range versionCount {
		result := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
		keys = append(keys, testKey.MakeVersionKey(result.Target.GetID()))
		if len(keys) == 1 {
			link.shipAll()
		}
	}
	link.b.write(&Write{Epoch: 2, Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister})
	link.a.run(&AdvanceEpoch{Epoch: 2})
	link.a.shipKeyUnit()
	link.b.shipKeyUnit()
	link.finishMaintenance()
	source := keys[versionCount-1].GetVersionID()
	link.b.writeSelfCopy(2, source.Version)
	link.b.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
	for _, key := range keys {
		link.a.writeRemoval(3, key)
	}
	otherSnapshots := slices.DeleteFunc(link.a.listStoredKeys(), func(key object.Key) bool {
		edit, _ := key.ParseKeyEdit()
		return edit.Flags&object.KeyEditIsSnapshot == 0 || edit.Found == source
	})
	if len(otherSnapshots) != versionCount-1 {
		t.Fatalf("cluster a has %d snapshots of other versions than the copy's source, expected %d", len(otherSnapshots), versionCount-1)
	}
	link.a.forbidReads(otherSnapshots, link.b.shipKeyUnit)
	link.a.requireSettled()
	link.a.shipKeyUnit()
	link.b.forbidReads(otherSnapshots, func() { // The snapshot of the source is the first of its group.
		units, release, err := link.b.OpenUnitSource()
		require.NoError(t, err)
		defer release()
		require.NoError(t, units.AppendUnit(new(Merge), UnitQuery{Key: testKey, Shipped: source.Version, RowLimit: 1}))
	})
	link.finishMaintenance()
	link.finishMaintenance()
	for _, endpoint := range link.listEndpoints() {
		if stored := endpoint.listStoredKeys(); len(stored) != 2 {
			t.Errorf("cluster %s holds the rows %v, expected only the self-copy and the upload", endpoint.cluster, stored)
		}
	}
}
