package writeback

import (
	"maps"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestFlushStoresATreeThatIsRenamedMeanwhileUnderItsNewID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const oldID, newID = 1, 2
		disk := vfs.NewCrashableMem()
		store := openStore(t, disk)
		batch, flushed := store.OpenTree(oldID).NewBatch(), make(chan error)
		go func() { flushed <- store.Flush() }()
		synctest.Wait() // The flush has listed the trees, and waits for the batch.
		store.RenameTree(oldID, newID)
		batch.Set([]byte("key"), []byte("value"))
		require.NoError(t, batch.Commit())
		require.NoError(t, <-flushed)
		recovered := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		for id, expected := range map[TreeID]map[string]string{oldID: {}, newID: {"key": "value"}} {
			if rows := readAll(t, recovered.OpenTree(id)); !maps.Equal(rows, expected) {
				t.Errorf("tree %d has the rows %v, expected %v", id, rows, expected)
			}
		}
		require.NoError(t, store.Close())
		require.NoError(t, recovered.Close())
	})
}
