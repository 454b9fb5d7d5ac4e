package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkSparseRows compares the filter that the commands have maintained with one that is loaded from the table.
func (r *testReplica) checkSparseRows() {
	actual, expected := r.sparseRows.Load(), loadSparseRowFilter(r.table.Load())
	if actual == nil || expected == nil {
		return
	}
	if expected.mayHavePurgeHistory() != actual.mayHavePurgeHistory() {
		r.t.Fatalf("mayHavePurgeHistory is %t, expected %t", actual.mayHavePurgeHistory(), expected.mayHavePurgeHistory())
	}
	if actual.slots.Load() == nil && expected.slots.Load() == nil {
		return
	}
	for _, filter := range [...]*sparseRowFilter{actual, expected} {
		filter.countRow(sparsePending, testKey, 0) // It allocates the slots.
	}
	actualSlots, expectedSlots := actual.slots.Load(), expected.slots.Load()
	for index := range actualSlots {
		if counts, expectedCounts := actualSlots[index].Load(), expectedSlots[index].Load(); counts != expectedCounts {
			r.t.Fatalf("slot %d of the sparseRowFilter has the counts %08x, expected %08x", index, counts, expectedCounts)
		}
	}
}

func TestMergeOfAnotherObjectLooksUpNoSparseRow(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	makeMerge := func(key object.Key, sequence uint64) *Merge {
		version := object.Version{Epoch: 1, Sequence: sequence}
		offer := Offer{Key: key.MakeVersionKey(object.VersionID{Version: version}), Record: *makeInlineRecord("body")}
		offer.Record.Content.Flags = object.ContentHasVersionID
		offer.Record.SetVersions(object.AllRegisters, version)
		offer.Record.SetVersions(object.ACLRegister, object.Version{Epoch: 1, Sequence: sequence + 1})
		return &Merge{Epoch: 2, HasUnits: true, TracksKnownChanges: true, Offers: []Offer{offer}, Units: []Unit{{End: 1}}}
	}
	replica.run(&AdvanceEpoch{Epoch: 2})
	replica.putVersion(testKey, "body")
	pull := makeMerge(testKey, 10)
	pull.IsPull = true
	replica.run(pull)
	replica.write(&Write{Operation: OperationEdit, Key: object.Key{Bucket: testKey.Bucket, Name: "edited"}, Versioning: VersioningEnabled, Registers: object.ACLRegister, Record: new(object.Record), EditFlags: EditAllowsAbsentKey, HasUndrainedEpoch: true})
	if state := &replica.state; state.PendingCount == 0 || state.KnownChanges.OvertakingEdits == 0 || state.KnownChanges.MissingChanges == 0 || !state.mayHaveSentinels() {
		t.Fatalf("the shard has %d pending units, the known changes %+v and mayHaveSentinels %t, expected a row of each kind", state.PendingCount, state.KnownChanges, state.mayHaveSentinels())
	}
	for range 2 {
		merge, source := makeMerge(object.Key{Bucket: testKey.Bucket, Name: "other"}, 20), replica.getFilteredView()
		merge.Offers[0].HasBody = true
		reader := &testPointReader{rowReader: source.rows, t: t}
		source.rows = reader
		require.Value(merge.needsPlan(source, merge.Units[0]))
		_, _, err := merge.evaluateOffer(source, true, new(recordRow), &merge.Offers[0])
		require.NoError(t, err)
		require.Value(source.loadMissingChanges(merge.Offers[0].Key.GetObjectKey()))
		if lookupCount := reader.foundCount + reader.absentCount; lookupCount != 1 {
			t.Errorf("the offer needed %d lookups, expected only that of its record", lookupCount)
		}
		replica.reload()
	}
}

func TestSaturatedCountOfSparseRowsIsFinal(t *testing.T) {
	const rowCount = 300
	var filter sparseRowFilter
	for range rowCount {
		filter.countRow(sparseSentinel, testKey, 1)
	}
	for range rowCount - 1 {
		filter.countRow(sparseSentinel, testKey, -1)
	}
	for kind := range sparseMissingChanges + 1 {
		if actual := filter.mayHaveRow(kind, testKey); actual != (kind == sparseSentinel) {
			t.Errorf("mayHaveRow(%d) = %t after rows of kind %d only", kind, actual, sparseSentinel)
		}
	}
}

func TestReplicaWithTooManySparseRowsHasNoFilter(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	replica.ignoresInvariants = true
	tx := &transaction{Shard: replica.Shard, batch: replica.table.Load().NewBatch()}
	for index := range maxScannedSparseRowCount + 1 {
		tx.setValue(makePendingKey(object.Key{Bucket: testKey.Bucket, Name: fmt.Sprint(index)}), new(pendingUnit))
	}
	require.NoError(t, tx.batch.Commit())
	if replica.reload(); replica.sparseRows.Load() != nil {
		t.Errorf("Load built a filter from more than %d rows, expected none", maxScannedSparseRowCount)
	}
}
