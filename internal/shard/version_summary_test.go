package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/rowcodec"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkSummaries compares the summaries, and the bounds that the sender takes from them, with the records.
func (r *testReplica) checkSummaries() {
	summaries, headCount := map[object.Key]*versionSummary{}, 0
	require.NoError(r.t, rowcodec.ScanValues(r.table.Load(), []byte{rowkey.PrefixVersionSummary}, []byte{rowkey.PrefixVersionSummary + 1}, func(rowKey []byte, summary *versionSummary) bool {
		summaries[rowkey.DecodeObject(rowKey)] = summary
		return true
	}))
	units := map[object.Key][]Offer{}
	require.NoError(r.t, r.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
		if key.IsInUnit() {
			units[key.GetObjectKey()] = append(units[key.GetObjectKey()], Offer{Key: key, Record: *record})
		}
		switch summary := summaries[key.GetObjectKey()]; {
		case !key.IsVersion():
		case summary == nil || record.IsVisible() && key.GetVersionID().Compare(summary.getHead()) > 0:
			r.t.Fatalf("the summary %+v omits %q", summary, key.Name)
		case key.GetVersionID() == summary.getHead():
			headCount++
		}
		return true
	}))
	if headCount != len(summaries) {
		r.t.Fatalf("%d of %d summaries have a head", headCount, len(summaries))
	}
	for _, unit := range units {
		for _, due := range unit {
			if due.Key.IsObjectOrVersion() {
				r.checkLatestSibling(due.Key, unit)
			}
		}
	}
}

func (r *testReplica) checkLatestSibling(key object.Key, unit []Offer) {
	bound := require.Value(r.findLatestSiblings([]object.Key{key}))[0]
	for _, sibling := range unit {
		if latest := sibling.Record.GetLatestVersion(); sibling.Key != key && latest.After(bound) {
			r.t.Fatalf("%q has version %v, above the bound %v for the siblings of %q", sibling.Key.Name, latest, bound, key.Name)
		}
	}
}

// testPointReader fails a test that opens an iterator.
type testPointReader struct {
	rowcodec.Reader
	t *testing.T
}

func (r testPointReader) NewIterator(lower, upper []byte) (rowstore.Iterator, error) {
	r.t.Errorf("an iterator was opened at %q", lower)
	return r.Reader.NewIterator(lower, upper)
}

func TestCurrentVersionAndNeedsUnitOpenNoIterator(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	requireCurrent := func(expected object.Key) {
		t.Helper()
		source, row := replica.makeCursorSource(replica.getView()), new(recordRow)
		source.rows = testPointReader{source.rows, t}
		if require.NoError(t, replica.loadCurrentVersion(source, row, testKey)); row.key != expected {
			t.Errorf("the current version is %q, expected %q", row.key.Name, expected.Name)
		}
		if require.Value(source.mayHaveRecords(testKey.MakeKeyEditPrefix().Bucket)) {
			t.Error("mayHaveRecords reports key edits, expected none")
		}
	}
	requireCurrent(testKey)
	first, second := replica.putVersion(testKey, "first"), replica.putVersion(testKey, "second")
	requireCurrent(second)
	replica.removeVersion(second, nil)
	requireCurrent(first)
}

func TestVersionsOfClusterVersion2AreSummarizedBetweenWrites(t *testing.T) {
	replica := newUnsummarizedReplica(t, topology.ClusterA)
	var versions []object.Key
	for index := range 2*maxSummarizeLength + 1 {
		name := versionedNames[index%len(versionedNames)]
		versions = append(versions, replica.putVersion(makeNamedKey(name), name))
	}
	removeHighest := func(count int) {
		for ; count > 0; count, versions = count-1, versions[:len(versions)-1] {
			replica.removeVersion(versions[len(versions)-1], nil)
		}
	}
	removeHighest(len(versionedNames) * (maxHeadSearchLength - 2))
	for step := 0; require.Value(replica.PlanSummaries()) != nil; step++ {
		replica.run(new(SummarizeVersions))
		replica.reload()
		removeHighest(len(versionedNames))
		replica.putVersion(makeNamedKey(fmt.Sprint("added", step)), "")
		replica.checkCurrentVersions()
	}
	replica.checkSummaries()
}
