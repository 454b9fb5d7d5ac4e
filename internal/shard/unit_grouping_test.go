package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func (r *testReplica) newGroupingReader() *DirtyReader {
	head, _, tail := r.GetDirtyRange()
	reader := r.NewDirtyReader(head, tail, func(*DirtyEntry, *object.Record) bool { return false })
	reader.Filter.GroupsUnits = true
	return reader
}

func TestDirtyReaderGroupsTheVersionsOfAKey(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	first, other, second := replica.putVersion(testKey, ""), replica.putVersion(makeNamedKey("other"), ""), replica.putVersion(testKey, "")
	head, _, tail := replica.GetDirtyRange()
	reader := replica.newGroupingReader()
	for index, expected := range []object.Key{second, first, other} {
		dirty, expectedPosition := require.Value(reader.Read(1, 1))[0], head
		if expected == other {
			expectedPosition = tail
		}
		if dirty.Entry.Key != expected || reader.GetPosition() != expectedPosition {
			t.Errorf("read %d returned %q at position %d, expected %q at %d", index, dirty.Entry.Key.Name, reader.GetPosition(), expected.Name, expectedPosition)
		}
	}
}

func TestRecordIsItsWholeUnitOnlyWithoutUnshippedSiblings(t *testing.T) {
	for name, addSibling := range map[string]func(*testReplica){
		"version":      func(r *testReplica) { r.putVersion(testKey, "") },
		"removal":      func(r *testReplica) { r.removeVersion(r.putVersion(testKey, ""), nil) },
		"null version": func(r *testReplica) { r.put(testKey, "") },
		"purge":        func(r *testReplica) { r.purgePrefix(testKey.Name) },
	} {
		replica := newTestReplica(t, topology.ClusterA)
		addSibling(replica)
		sibling, due := replica.getStatus().Version, replica.putVersion(testKey, "")
		isDue := func(entry *DirtyEntry) bool { return entry.Key == due }
		objects := require.Value(replica.newGroupingReader().Read(10, 1))
		if objects[slices.IndexFunc(objects, func(dirty DirtyObject) bool { return isDue(dirty.Entry) })].IsWholeUnit(sibling.GetPrevious()) {
			t.Errorf("IsWholeUnit is true in a lookup with the unshipped %s, expected false", name)
		}
		reader := replica.newGroupingReader()
		reader.Filter.SelectsEntry = isDue
		dirty := require.Value(reader.Read(10, 1))[0]
		if before, after := dirty.IsWholeUnit(sibling.GetPrevious()), dirty.IsWholeUnit(sibling); before || !after {
			t.Errorf("IsWholeUnit is %t before the %s has shipped and %t after, expected false and true", before, name, after)
		}
	}
}

func TestUnitEndsAtAHighestVersionThatCarriesItsBody(t *testing.T) {
	const versionCount = 2 * maxRecentRowCount
	replica := newTestReplica(t, topology.ClusterA)
	var versions []object.Key
	for range versionCount {
		versions = append(versions, replica.putVersion(testKey, "body"))
	}
	record, _ := replica.read(versions[0])
	source, release, err := replica.OpenUnitSource()
	require.NoError(t, err)
	defer release()
	for attachedSize, expected := range map[int64]Unit{3: {End: versionCount}, 4: {End: 2, Floor: versions[versionCount-1]}} {
		var merge Merge
		query := UnitQuery{Key: testKey, Offers: []Offer{{Key: versions[0], Record: *record}}, RowLimit: versionCount, AttachedSize: attachedSize}
		if require.NoError(t, source.AppendUnit(&merge, query)); merge.Units[0] != expected {
			t.Errorf("the unit with AttachedSize %d is %+v, expected %+v", attachedSize, merge.Units[0], expected)
		}
	}
}

func TestUnitOfAHotKeyReadsNoVersionBeneathItsHeadThatIsNotDue(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	var versions []object.Key
	for range 2 * maxRecentRowCount {
		versions = append(versions, replica.putVersion(testKey, "body"))
	}
	due, head := versions[1], versions[len(versions)-1]
	query := UnitQuery{Key: testKey, Offers: []Offer{{Key: due, Record: *require.Value(replica.GetRecord(due))}}, RowLimit: len(versions), AttachedSize: 4}
	var merge Merge
	replica.limitReadableVersions([]object.Key{due, head}, func() {
		source, release, err := replica.OpenUnitSource()
		require.NoError(t, err)
		defer release()
		require.NoError(t, source.AppendUnit(&merge, query))
	})
	if expected := (Unit{End: 2, Floor: head}); merge.Units[0] != expected || merge.Offers[1].Key != head {
		t.Errorf("the unit is %+v with the offers %+v, expected %+v with the due version and the head", merge.Units[0], merge.Offers, expected)
	}
}

func TestOnlyTheEntryOfAVersionWithASmallBodyAddsVersionOfSize(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	expected := replica.putVersion(testKey, "body")
	replica.putVersion(testKey, "")
	replica.putVersion(testKey, "larger")
	replica.removeVersion(replica.putVersion(testKey, "body"), nil)
	replica.put(makeNamedKey("unversioned"), "body")
	head, _, tail := replica.GetDirtyRange()
	for _, entry := range require.Value(replica.ListDirty(head, tail)) {
		if actual := entry.AddsVersionOfSize(4); actual != (entry.Key == expected) {
			t.Errorf("AddsVersionOfSize(4) is %t for %+v, expected true only for %q", actual, entry, expected.Name)
		}
	}
}
