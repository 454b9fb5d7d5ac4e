package rowstore

import (
	"testing"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// TestHintsReplaceEveryReadExceptThatOfABodyInTheLog gives the replicas different values, which show the source of each row.
func TestHintsReplaceEveryReadExceptThatOfABodyInTheLog(t *testing.T) {
	keys, packed := [][]byte{[]byte("absent"), []byte("logged"), []byte("packed")}, NewPackedBody(pack.Extent{Pack: 1, Length: 1})
	openBatch := func(r *replica, logIndex uint64) *Batch {
		batch := r.table.NewBatch()
		batch.SetLogIndex(logIndex)
		return batch
	}
	fillReplica := func(value string) *replica {
		r := newReplica(t)
		batch := openBatch(r, 1)
		r.setRow(batch, "logged", value)
		batch.Set([]byte("packed"), []byte(value), packed)
		require.NoError(t, batch.Commit())
		require.NoError(t, r.store.Flush())
		r = r.losePower()
		require.NoError(t, openBatch(r, 2).Commit())
		return r
	}
	hints, follower := require.Value(fillReplica("leader").table.ReadHints(keys)), fillReplica("follower")
	batch := openBatch(follower, 3)
	defer batch.Abort()
	require.NoError(t, batch.LoadRows(keys, hints))
	for index, expected := range []string{"", "follower", "leader"} {
		if row, _, err := batch.Get(keys[index]); err != nil || string(row.Value) != expected {
			t.Errorf("Get(%q) = %q, %v; expected %q", keys[index], row.Value, err, expected)
		}
	}
	if hints.Validate(len(keys)-1) == nil || hints[:len(hints)-1].Validate(len(keys)) == nil {
		t.Error("Validate accepted hints for other keys, or truncated ones")
	}
}
