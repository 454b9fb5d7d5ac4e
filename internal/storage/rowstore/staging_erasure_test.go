package rowstore

import (
	"testing"

	"github.com/epochstore/epochstore/internal/tools/require"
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
