package shard

import (
	"errors"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// compareStartDigests reports whether the recorders agree without the keys that either has recorded.
func compareStartDigests(recorders [2]*ChangeRecorder) bool {
	keys := slices.Concat(require.Value(recorders[0].ListChangedKeys()), require.Value(recorders[1].ListChangedKeys()))
	slices.SortFunc(keys, object.Key.Compare)
	keys = slices.Compact(keys)
	var unchanged [2]Digest
	for index, recorder := range recorders {
		total, selected, err := recorder.ComputeStartDigests(keys)
		unchanged[index] = require.Value(total.Subtract(selected), err)
	}
	return unchanged[0] == unchanged[1]
}

func TestDigestsAgreeWithoutTheChangesInFlight(t *testing.T) {
	for _, isDeleteLost := range []bool{false, true} {
		link := newTestLink(t)
		for _, name := range []string{"unchanged", "overwritten", "deleted", "lost"} {
			link.a.put(makeNamedKey(name), name)
		}
		link.shipAll()
		link.a.write(&Write{Operation: OperationDelete, Key: makeNamedKey("lost")})
		if offer := link.a.readOffer(makeNamedKey("lost")); isDeleteLost {
			offer.isMerged = true
			offer.acknowledge()
		}
		link.a.write(&Write{Operation: OperationDelete, Key: makeNamedKey("deleted")})
		link.a.putVersion(makeNamedKey("in flight"), "")

		recorders := [2]*ChangeRecorder{link.a.StartRecorder(), link.b.StartRecorder()}
		link.finishMaintenance()
		link.a.put(makeNamedKey("overwritten"), "unshipped")
		link.a.put(makeNamedKey("overwritten"), "again")
		if isEqual := compareStartDigests(recorders); isEqual == isDeleteLost {
			t.Errorf("with isDeleteLost %t, the equality of the digests is %t", isDeleteLost, isEqual)
		}
	}
}

func TestRecordingIsLostWithTheReplicasRows(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterA)
	recorder := replica.StartRecorder()
	require.NoError(t, replica.Load(replica.table.Load()))
	if _, _, err := recorder.ComputeStartDigests(nil); !errors.Is(err, ErrRecordingLost) {
		t.Errorf("ComputeStartDigests after Load returned %v, expected ErrRecordingLost", err)
	}
	if newUnsummarizedReplica(t, topology.ClusterA).StartRecorder() != nil {
		t.Error("a replica without a digest started a recorder")
	}
}
