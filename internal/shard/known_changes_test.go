package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// The row of a written-off ceiling holds the key's name, and the tags and grants of the lost upload.
func TestWrittenOffCeilingIsErasedWithItsContent(t *testing.T) {
	stable := object.Epoch(2).GetEndVersion()
	for name, eraseContent := range map[string]func(*testEndpoint){
		"overwrite": func(e *testEndpoint) {
			e.write(&Write{Epoch: 2, Operation: OperationPut, Record: makePublicRecord()})
		},
		"purge that is stable before its sweep": func(e *testEndpoint) {
			e.write(&Write{Epoch: 2, Operation: OperationDeletePrefix})
			e.run(&SweepPrefixes{Stable: stable, Steps: require.Value(e.PlanSweep(object.Key{}))})
		},
	} {
		for writtenOffCount := range int64(2) { // A write-off under cluster version 4 stores no row of its own.
			t.Run(fmt.Sprintf("%s/writtenOffCount=%d", name, writtenOffCount), func(t *testing.T) {
				link := startCeilingTest(t)
				link.b.run(link.a.overwriteObject(new(object.Record)))
				link.b.run(&MarkForCopy{PeerIncarnation: 1, Entries: []DirtyEntry{{Key: testKey}}, IsLast: true, WritesOffCeilings: writtenOffCount > 0})
				requireRowCounts := func(epoch object.Epoch, expected int64) {
					t.Helper()
					link.b.run(&CollectTombstones{Stable: epoch.GetEndVersion()})
					if current := link.b.published.Load(); current.CeilingCount != expected || current.KnownChanges.WrittenOffCeilings != expected*writtenOffCount {
						t.Fatalf("after epoch %d: CeilingCount is %d and KnownChanges is %+v, expected %d of each ceiling", epoch, current.CeilingCount, current.KnownChanges, expected)
					}
				}
				requireRowCounts(1, 1)
				eraseContent(link.b)
				requireRowCounts(2, 0)
			})
		}
	}
}

func TestPurgeEndsTheRefusalOfRemovals(t *testing.T) {
	link := startCeilingTest(t)
	link.a.uploadPublicVersion()
	highest := link.a.uploadPublicVersion()
	link.b.run(&Merge{
		HasUnits: true, TracksKnownChanges: true, Units: []Unit{{End: 1, Floor: highest}},
		Offers: []Offer{{Key: highest, Record: *require.Value(link.a.GetRecord(highest))}},
	})
	requireRemoval := func(key object.Key, expected WriteStatus) {
		t.Helper()
		removal := &Write{Epoch: 2, Operation: OperationDelete, Versioning: VersioningExact, Key: key, ClusterVersion: release.VersionRecoveryRules, HasUndrainedEpoch: true}
		if status := link.b.write(removal).Status; status != expected {
			t.Fatalf("the removal of %v has status %d, expected %d", key, status, expected)
		}
	}
	requireRemoval(highest, StatusChangesMissing)
	link.b.write(&Write{Epoch: 2, Operation: OperationDeletePrefix})
	uploaded := link.b.write(&Write{Epoch: 2, Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()})
	requireRemoval(testKey.MakeVersionKey(uploaded.Target.GetID()), StatusApplied)
}
