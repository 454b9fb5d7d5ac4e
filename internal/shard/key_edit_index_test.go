package shard

import (
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// listScannedKeys returns the row keys of rows, and closes it.
func listScannedKeys(t testingT, rows rowScanner) (rowKeys []string) {
	require.NoError(t, scanIterator(rows, func(rowKey []byte, _ *storedRecord) bool {
		rowKeys = append(rowKeys, string(rowKey))
		return true
	}))
	return rowKeys
}

// listRowKeys returns the row keys of the records in [first, end), without a summary or an index.
func (r *testReplica) listRowKeys(first, end object.Key) []string {
	return listScannedKeys(r.t, require.Value(r.table.Load().NewIterator(makeRecordKey(first), makeRecordKey(end))))
}

// writeKeyEdits edits the tags of key in epoch 2, whose predecessor must be undrained.
func (r *testReplica) writeKeyEdits(key object.Key, count int) {
	for range count {
		r.write(&Write{Epoch: 2, Key: key, Operation: OperationEdit, Versioning: VersioningEnabled, Record: new(object.Record), Registers: object.TagsRegister, EditFlags: EditAllowsAbsentKey})
	}
}

func TestIndexedKeyEditsEqualTheStoredOnes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		replica := newUnsummarizedReplica(t, topology.ClusterB)
		for range 20 {
			key := makeNamedKey(rapid.SampledFrom(versionedNames).Draw(t, "name"))
			first, end := makeFollowingKey(makeKeyEditSentinel(key)), makePrefixEnd(key.MakeKeyEditPrefix())
			stored := replica.listRowKeys(first, end)
			switch rapid.IntRange(0, 3).Draw(t, "operation") {
			case 0:
				replica.run(&SummarizeVersions{RowLimit: rapid.IntRange(1, 40).Draw(t, "row limit")})
			case 1:
				removal := &ApplyCollectedDeletes{Stable: object.HighestVersion}
				for _, rowKey := range stored[:rapid.IntRange(0, len(stored)).Draw(t, "removed count")] {
					removal.Keys = append(removal.Keys, decodeRecordKey([]byte(rowKey)))
				}
				replica.run(removal)
			default:
				replica.writeKeyEdits(key, rapid.SampledFrom([]int{1, 2, maxIndexedKeyEditCount - 1}).Draw(t, "edit count"))
			}
			expected, actual := replica.listRowKeys(first, end), listScannedKeys(t, require.Value(replica.getView().openKeyEditRows(first, end)))
			if !slices.Equal(actual, expected) {
				t.Fatalf("the key edits of %q are %q, expected %q", key.Name, actual, expected)
			}
			require.NoError(t, replica.CheckCounters())
		}
	})
}

func TestKeyEditIndexIsDeletedWithTheLastKeyEdit(t *testing.T) {
	for _, editCount := range []int{1, maxIndexedKeyEditCount + 1} {
		link := newTestLink(t)
		link.a.addKeyVersion()
		link.shipAll()
		link.b.writeKeyEdits(testKey, editCount)
		link.shipAll()
		requireIndexes := func(isExpected bool) {
			for _, endpoint := range link.listEndpoints() {
				if _, found, err := endpoint.table.Load().Get(makeKeyEditIndexKey(testKey)); found != isExpected || err != nil {
					t.Errorf("the lookup of the index of %d edits in cluster %v: found %t, error %v, expected found %t", editCount, endpoint.cluster, found, err, isExpected)
				}
			}
		}
		requireIndexes(true)
		link.finishMaintenance()
		link.finishMaintenance()
		requireIndexes(false)
	}
}

func TestCheckCountersFindsAWrongKeyEditIndex(t *testing.T) {
	for name, damage := range map[string]func(*keyEditIndex){
		"row count": func(edits *keyEditIndex) { edits.rowCount++ },
		"suffix":    func(edits *keyEditIndex) { edits.suffixes[0] = []byte("k") },
	} {
		replica := newTestReplica(t, topology.ClusterB)
		replica.ignoresInvariants = true
		replica.writeKeyEdits(testKey, 2)
		require.NoError(t, replica.CheckCounters())
		edits := require.Value(loadKeyEditIndex(replica.table.Load(), makeKeyEditIndexKey(testKey)))
		damage(&edits)
		batch := replica.table.Load().NewBatch()
		batch.Set(makeKeyEditIndexKey(testKey), edits.appendEncoding(nil), rowstore.Body{})
		require.NoError(t, batch.Commit())
		if err := replica.CheckCounters(); !errors.Is(err, ErrCounterMismatch) {
			t.Errorf("CheckCounters with a wrong %s returned %v, expected ErrCounterMismatch", name, err)
		}
	}
}

func TestTruncatedKeyEditIndexIsAnError(t *testing.T) {
	encoded := (&keyEditIndex{rowCount: 1, suffixes: [][]byte{[]byte("suffix")}}).appendEncoding(nil)
	for _, length := range []int{0, 2, len(encoded) - 1} {
		if err := new(keyEditIndex).decodeRow(nil, rowstore.Row{Value: encoded[:length]}); err == nil {
			t.Errorf("decodeRow accepted %d of %d bytes", length, len(encoded))
		}
	}
}
