package rowstore

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// newLargeReplica has more than minBulkRowCount rows, of which every hundredth has its body in the log and the others in a pack.
func newLargeReplica(t *testing.T) (r *replica, keys [][]byte) {
	r = newReplica(t)
	batch := r.table.NewBatch()
	for number := range minBulkRowCount * 5 / 4 {
		keys = append(keys, fmt.Appendf(nil, "key-%05d", number))
		if number%100 == 0 {
			r.setRow(batch, string(keys[number]), fmt.Sprint(number))
		} else {
			batch.Set(keys[number], fmt.Append(nil, number), NewPackedBody(pack.Extent{Pack: 1, Offset: uint32(number), Length: 1}))
		}
	}
	require.NoError(t, batch.Commit())
	require.NoError(t, r.store.Flush())
	for r.table.active.Load().EstimateKeyCount() < minBulkRowCount { // The key filter is being rebuilt.
		time.Sleep(time.Millisecond)
	}
	return r, keys
}

func requireSameRows(t *testing.T, source, target *replica, keys [][]byte) {
	for _, key := range keys {
		expected, _, _ := source.table.Get(key)
		actual, _, err := target.table.Get(key)
		if err != nil || !bytes.Equal(actual.Value, expected.Value) || actual.Body.Packed != expected.Body.Packed || actual.Body.IsInLog() != expected.Body.IsInLog() {
			t.Fatalf("row %q is %v, %v; expected %v", key, actual, err, expected)
		}
		if actual.Body.IsInLog() && !bytes.Equal(require.Value(target.table.ReadBody(key, actual.Body, nil)), makeBody(string(actual.Value))) {
			t.Fatalf("row %q has a wrong body", key)
		}
	}
}

func TestBulkImportReusesBodiesAndSurvivesPowerLoss(t *testing.T) {
	source, keys := newLargeReplica(t)
	target := newReplica(t)
	target.putRows(map[string]string{"key-00000": "0", "obsolete": "value"})
	staging := target.table.staging
	imported := require.Value(target.importFrom(source.newExport(), 1000))
	if imported.tree == staging {
		t.Error("the import used the earlier staging tree, expected a new one for a bulk load")
	}
	if reusedBytes := target.store.GetStatistics().ReusedBodyBytes; reusedBytes != uint64(len(makeBody("0"))) {
		t.Errorf("the import reused %d body bytes, expected one body", reusedBytes)
	}
	require.NoError(t, imported.Commit())
	require.NoError(t, target.store.Flush())
	requireSameRows(t, source, target.losePower(), append(keys, []byte("obsolete")))
}

func TestImportResumesAfterBulkImport(t *testing.T) {
	source, keys := newLargeReplica(t)
	target := newReplica(t)
	if _, err := target.importFrom(source.newExport(), 3); !errors.Is(err, errLinkDown) {
		t.Fatalf("interrupted import: error = %v", err)
	}
	require.Value(target.importFrom(source.newExport(), 1000)).Abort()
	target = target.losePower()

	batch := source.table.NewBatch()
	batch.Delete(keys[1])
	batch.Set(keys[2], []byte("2"), NewPackedBody(pack.Extent{Pack: 2, Length: 1}))
	source.setRow(batch, string(keys[3]), "changed")
	require.NoError(t, batch.Commit())
	require.NoError(t, require.Value(target.importFrom(source.newExport(), 1000)).Commit())
	require.NoError(t, target.store.Flush())
	requireSameRows(t, source, target.losePower(), keys)
}
