package shard

import (
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// startCeilingTest ships a public object.
func startCeilingTest(t *testing.T) *testLink {
	link := newTestLink(t)
	link.a.write(&Write{Operation: OperationPut, Record: makePublicRecord()})
	link.finishMaintenance()
	return link
}

// overwriteObject uploads a body with the ACL and the tags of metadata, and returns its offer without that body.
func (e *testEndpoint) overwriteObject(metadata *object.Record) *Merge {
	record := makeInlineRecord("body")
	record.ACL, record.Tags = metadata.ACL, metadata.Tags
	e.write(&Write{Operation: OperationPut, Record: record}, []byte("body"))
	return &Merge{HasUnits: true, StoresCeilings: true, Offers: []Offer{{Key: testKey, Record: *require.Value(e.GetRecord(testKey))}}}
}

func (e *testEndpoint) listAccessLimits(key object.Key) []object.AccessLimit {
	ceiling := require.Value(e.FindCeiling(key))
	return require.Value(ceiling.ListLimits(require.Value(e.GetRecord(key))))
}

func (e *testEndpoint) requireCeiling(step string, expectedLimitCount int, expectedRowCount int64) {
	e.t.Helper()
	if limits, rowCount := e.listAccessLimits(testKey), e.published.Load().CeilingCount; len(limits) != expectedLimitCount || rowCount != expectedRowCount {
		e.t.Fatalf("%s: the limits are %+v in %d rows, expected %d in %d", step, limits, rowCount, expectedLimitCount, expectedRowCount)
	}
}

func TestCeilingNeedsALogWriteOnlyIfItRestricts(t *testing.T) {
	link := startCeilingTest(t)
	requireWrite := func(step string, merge *Merge, isExpected bool) {
		t.Helper()
		if _, needsWrite, err := link.b.EvaluateSingleOffer(merge, &merge.Offers[0]); err != nil || needsWrite != isExpected {
			t.Fatalf("%s: needsWrite is %t with error %v, expected %t", step, needsWrite, err, isExpected)
		}
	}
	requireWrite("a public overwrite", link.a.overwriteObject(makePublicRecord()), false)
	private := link.a.overwriteObject(new(object.Record))
	requireWrite("a private overwrite", private, true)
	link.b.run(private)
	requireWrite("its repeated offer", private, false)
}

func TestCeilingEndsWithTheBodyAndIsCollected(t *testing.T) {
	link := startCeilingTest(t)
	private := link.a.overwriteObject(new(object.Record))
	link.b.run(private)
	link.b.requireCeiling("after the private overwrite", 1, 1)
	link.b.run(link.a.overwriteObject(makePublicRecord()))
	link.b.collectTombstones()
	link.b.requireCeiling("after the public overwrite", 1, 1)
	link.a.shipKey(testKey)
	link.b.run(private)
	link.b.requireCeiling("after the body and a delayed offer", 0, 1)
	link.finishMaintenance()
	link.b.requireCeiling("after the collection", 0, 0)
}

func TestEarlierClusterVersionStoresNoCeiling(t *testing.T) {
	link := startCeilingTest(t)
	merge := link.a.overwriteObject(new(object.Record))
	if err := ValidateCommand(EncodeCommand(merge), release.VersionKeyUnits); err == nil {
		t.Error("a merge with StoresCeilings is valid at release.VersionKeyUnits")
	}
	merge.StoresCeilings = false
	link.b.run(merge)
	link.b.requireCeiling("without StoresCeilings", 0, 0)
}

func TestWrittenOffCeilingLastsAsLongAsItsContent(t *testing.T) {
	link := startCeilingTest(t)
	link.b.run(link.a.overwriteObject(new(object.Record)))
	link.b.run(&MarkForCopy{PeerIncarnation: 1})
	link.b.run(&CollectTombstones{Stable: object.Epoch(1).GetEndVersion()})
	link.b.requireCeiling("after the write-off", 1, 1)
	link.b.write(&Write{Epoch: 2, Operation: OperationDelete})
	link.b.run(&CollectTombstones{Stable: object.Epoch(2).GetEndVersion()})
	link.b.requireCeiling("after the delete", 0, 0)
}

func TestCeilingOfAHotKeyIsBoundedAndLosesNoRestriction(t *testing.T) {
	link := startCeilingTest(t)
	for index := range 3 * maxCeilingLength {
		metadata := makePublicRecord()
		if metadata.Tags.Values = []object.Pair{{Name: "index", Value: strconv.Itoa(index)}}; index == 2*maxCeilingLength {
			metadata.ACL.Grants = nil
		}
		link.b.run(link.a.overwriteObject(metadata))
	}
	link.b.requireCeiling("after the overwrites", maxCeilingLength, 1)
	if last := link.b.listAccessLimits(testKey)[maxCeilingLength-1]; len(last.Grants) > 0 || !object.IsTagUnknown(last.UnknownTagNames, "index") {
		t.Errorf("the last limit is %+v, expected no grants and an unknown tag \"index\"", last)
	}
}

func TestCeilingEndsWhenTheMissingVersionIsRemoved(t *testing.T) {
	link := startCeilingTest(t)
	current := testKey.MakeVersionKey(object.CurrentVersionID)
	uploaded := link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makeInlineRecord("body")}, []byte("body"))
	mergeUnit := func() {
		merge := link.a.readKeyUnit().merge
		merge.Units, merge.StoresCeilings = []Unit{{End: len(merge.Offers)}}, true
		link.b.run(&merge)
	}
	mergeUnit()
	if limits := link.b.listAccessLimits(current); len(limits) != 1 {
		t.Fatalf("the current version has the limits %+v, expected one", limits)
	}
	link.b.requireCeiling("a read that names the null version", 0, 1)
	link.a.writeRemoval(1, testKey.MakeVersionKey(uploaded.Target.GetID()))
	mergeUnit()
	if limits := link.b.listAccessLimits(current); len(limits) > 0 {
		t.Errorf("after the removal, the current version has the limits %+v, expected none", limits)
	}
}
