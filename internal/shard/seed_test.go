package shard

import (
	"iter"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// applySeed stores the rows of seed, and fails unless each run is in ascending order.
func (r *testReplica) applySeed(seed *Seed) {
	row, _, err := r.table.Load().Get(stateKey)
	require.NoError(r.t, err)
	values, previous := map[string][]byte{string(stateKey): row.Value}, ""
	batch := r.table.Load().NewBatch()
	require.NoError(r.t, seed.WriteRuns(func(key, value []byte) error {
		if string(key) <= previous {
			batch.Abort()
			r.t.Fatalf("row %q follows %q", key, previous)
		}
		batch.Set(key, value, rowstore.Body{})
		previous = string(key)
		return nil
	}, func() error {
		previous = ""
		return nil
	}))
	require.NoError(r.t, seed.EditRows(values))
	for key, value := range values {
		batch.Set([]byte(key), value, rowstore.Body{})
	}
	require.NoError(r.t, batch.Commit())
	r.reload()
}

func TestSeededObjectsAreCurrentUntilAnUploadCoversThem(t *testing.T) {
	generateRecords := func(yield func(string, *object.Record) bool) {
		for index, name := range versionedNames {
			var record object.Record
			if record.SetVersions(object.AllRegisters, object.Version{Epoch: SeedEpoch, Sequence: uint64(index + 1)}); !yield(name, &record) {
				return
			}
		}
	}
	for _, isVersioned := range []bool{false, true} {
		replica, count := newTestReplica(t, topology.ClusterA), len(versionedNames)
		replica.applySeed(&Seed{
			Cluster: topology.ClusterA, Bucket: testKey.Bucket, RecordCount: int64(count), LastSequence: uint64(count),
			Runs: []iter.Seq2[string, *object.Record]{generateRecords}, IsVersioned: isVersioned,
		})
		require.NoError(t, replica.CheckCounters())
		for _, name := range versionedNames {
			key := makeNamedKey(name)
			seeded, _ := replica.read(key.MakeVersionKey(object.CurrentVersionID))
			if seeded == nil || (seeded.GetVersionID() != object.NullVersionID) != isVersioned {
				t.Fatalf("the current version of %q is %+v, expected one with a version ID %t", name, seeded, isVersioned)
			}
			replica.putVersion(key, "new")
			_, body := replica.read(key.MakeVersionKey(object.CurrentVersionID))
			if old, _ := replica.read(key.MakeVersionKey(seeded.GetVersionID())); string(body) != "new" || old == nil || !old.HasContent() {
				t.Errorf("after an upload, %q has the body %q and the old version %+v, expected both versions", name, body, old)
			}
		}
	}
}
