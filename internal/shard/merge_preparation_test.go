package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestHintFromBeforeAFlushedWriteIsIgnored(t *testing.T) {
	replica := newTestReplica(t, topology.ClusterB)
	replica.run(&AdvanceEpoch{Epoch: 2})
	merge := &Merge{HasUnits: true, Offers: []Offer{{Key: testKey, Record: object.NewTombstone(object.Version{Epoch: 1, Sequence: 1})}}}
	if require.NoError(t, replica.PrefetchRows(merge)); len(merge.Offers[0].Hint) == 0 || merge.HintIndex == 0 {
		t.Fatalf("the hint is %q at index %d, expected one for the absent row", merge.Offers[0].Hint, merge.HintIndex)
	}
	uncacheable := &object.Record{Tags: object.Tags{Values: []object.Pair{{Value: string(make([]byte, 8<<10))}}}}
	replica.write(&Write{Operation: OperationPut, Record: uncacheable})
	require.NoError(t, replica.store.Flush())
	if outcome := replica.run(merge).([]Outcome)[0]; outcome.GetSuperseded() != object.AllRegisters {
		t.Errorf("the older delete has outcome %d, expected it to be superseded", outcome)
	}
}
