package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestChangeBeforeTheFirstDeferredEntryCountsAsShipped(t *testing.T) {
	tx := &transaction{Shard: New(topology.ClusterA)}
	tx.state = newState()
	tx.state.DeferredCount, tx.state.FirstDeferred = 1, object.Version{Epoch: 1, Sequence: 5}
	tx.state.Counters = []EpochCounters{{Epoch: 1, BacklogObjects: 2}}
	row := &recordRow{storedRecord: storedRecord{DirtyPosition: tx.state.Dirty.Head}}
	for sequence, expected := range map[uint64]bool{4: false, 5: true, 6: true} {
		if isUnshipped, err := tx.mayBeUnshipped(row, object.Version{Epoch: 1, Sequence: sequence}); err != nil || isUnshipped != expected {
			t.Errorf("mayBeUnshipped of sequence %d = %v, %v; expected %v", sequence, isUnshipped, err, expected)
		}
	}
}
