package shard

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// drawPosition returns the position of an upload of one of three epochs, or of a later self-copy of it.
func drawPosition(t *rapid.T) object.VersionID {
	origin := object.Version{Epoch: object.Epoch(rapid.IntRange(1, 3).Draw(t, "epoch")), Sequence: rapid.Uint64Range(1, 5).Draw(t, "sequence")}
	if rapid.IntRange(0, 3).Draw(t, "kind") > 0 {
		return object.VersionID{Version: origin}
	}
	return object.VersionID{Version: object.Version{Epoch: origin.Epoch + 1, Sequence: rapid.Uint64Range(6, 7).Draw(t, "copy")}, Source: origin}
}

// setVersionRow stores a tombstone at position, or deletes the row there.
func (r *testReplica) setVersionRow(position object.VersionID, exists bool) {
	tx, row := transaction{Shard: r.Shard, batch: r.table.Load().NewBatch()}, recordRow{}
	require.NoError(r.t, row.loadStored(tx.batch, testKey.MakeVersionKey(position)))
	var stored *object.Record
	if tx.batch.Delete(row.rowKey); exists {
		stored = new(object.NewTombstone(position.Version))
		tx.setValue(row.rowKey, &storedRecord{Record: *stored})
	}
	r.buffers.versions = versionCache{} // As in a new batch, the summary is decoded again.
	require.NoError(r.t, tx.updateSummary(&row, stored))
	require.NoError(r.t, tx.batch.Commit())
}

func TestVersionRowsEqualThoseOfAnIterator(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replica := newTestReplica(t, topology.ClusterA)
		for range 40 {
			replica.setVersionRow(drawPosition(t), rapid.IntRange(0, 2).Draw(t, "operation") > 0)
			require.NoError(t, replica.CheckCounters())
			highest, end := drawPosition(t), object.CurrentVersionID
			if lower := drawPosition(t); lower.Compare(highest) < 0 && rapid.Bool().Draw(t, "has end") {
				end = lower
			}
			expected := replica.listRowKeys(testKey.MakeVersionKey(highest), testKey.MakeVersionKey(end))
			if actual := listScannedKeys(t, require.Value(replica.getView().openVersionRows(testKey, highest, end))); !slices.Equal(actual, expected) {
				t.Fatalf("the rows from %v to %v are %q, expected %q", highest, end, actual, expected)
			}
			rows := require.Value(replica.getView().openVersionRows(testKey, highestPosition, end))
			for range 3 {
				start := drawPosition(t)
				if start.Compare(end) <= 0 {
					continue
				}
				expected, actual := replica.listRowKeys(testKey.MakeVersionKey(start), testKey.MakeVersionKey(end)), []string(nil)
				for isValid := rows.seekPosition(start); isValid && len(actual) < 2; isValid = rows.Next() {
					actual = append(actual, string(rows.Key()))
				}
				if expected = expected[:min(len(expected), 2)]; !slices.Equal(actual, expected) {
					t.Fatalf("a seek to %v reads %q, expected %q", start, actual, expected)
				}
			}
			require.NoError(t, rows.Close())
		}
	})
}

// newEditedHotKey returns a link whose cluster b has edited testKey, uploaded over it, and then merged the highest of the returned
// unshipped versions of a. Those are public and highest first. Each cluster has written more versions than a summary lists.
func newEditedHotKey(t *testing.T) (link *testLink, unshipped []Offer) {
	link = newTestLink(t)
	found := link.a.addKeyVersion()
	link.shipAll()
	for range 2 * maxRecentRowCount {
		key := testKey.MakeVersionKey(link.a.write(&Write{Operation: OperationPut, Versioning: VersioningEnabled, Record: makePublicRecord()}).Target.GetID())
		unshipped = slices.Insert(unshipped, 0, Offer{Key: key, Record: *require.Value(link.a.GetRecord(key))})
	}
	link.b.writeSelfCopy(2, found.GetVersion())
	link.b.write(&Write{Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.ACLRegister})
	for range 2 * maxRecentRowCount {
		link.b.addKeyVersion()
	}
	link.b.run(&Merge{HasUnits: true, Offers: slices.Clone(unshipped[:1])})
	return link, unshipped
}

func TestUnitOfAnEditedHotKeyIsPlannedWithPointLookups(t *testing.T) {
	link, unshipped := newEditedHotKey(t)
	source := link.b.makeCursorSource(link.b.getView())
	source.rows = &testPointReader{rowReader: source.rows, t: t}
	merge := &Merge{HasUnits: true, Offers: unshipped}
	for index, effect := range require.Value(merge.planUnit(link.b.Shard, source, new(unitPlan), Unit{End: len(unshipped)})) {
		if isNew := index > 0; !effect.Outcome.IsSettled() || effect.Changed.Has(object.ContentRegister) != isNew {
			t.Errorf("offer %d has the effect %+v, expected a settled one with new content %t", index, effect, isNew)
		}
	}
}
