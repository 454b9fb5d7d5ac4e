package rowstore

import (
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestCompactLogDiscardsAbortedImportButNotRunningOne(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		source, target := newReplica(t), newReplica(t)
		source.putRows(makeRows(0, 10, "deleted later"))
		imported, err := target.importFrom(source.newExport(), 100)
		require.NoError(t, err)
		if isAborted {
			imported.Abort()
		}
		require.NoError(t, target.store.CompactLog(t.Context()))
		if hasStagedRows, err := hasRows(target.table.staging); err != nil || hasStagedRows == isAborted {
			t.Errorf("with isAborted %t, the staging tree has rows: %t (error %v)", isAborted, hasStagedRows, err)
		}
	}
}

func TestCompactLogPrunesTheBodyListOfAMissingSegment(t *testing.T) {
	r := newReplica(t)
	r.putRows(map[string]string{"key": "first"})
	missingSegment := r.getBody("key").Location.Segment
	r.log.AppendBody(make([]byte, testSegmentSize))
	r.putRows(map[string]string{"key": "second"})
	require.NoError(t, r.store.Flush())
	require.NoError(t, r.log.Remove(missingSegment))
	require.NoError(t, r.store.CompactLog(t.Context()))
	if hasList, err := r.table.hasBodyList(missingSegment); hasList || err != nil {
		t.Errorf("segment %d has a body list: %t (error %v), expected none", missingSegment, hasList, err)
	}
}
