package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestBacklogCursorVisitsTheEntriesOfPagesThatAreDeletedMeanwhile(t *testing.T) {
	const entryCount = 5*queuePageLength + 3
	for _, acknowledgedCount := range []uint64{0, 3 * queuePageLength, entryCount} {
		replica := newTestReplica(t, topology.GetOwner(1))
		var expected, actual []string
		for number := range entryCount {
			expected = append(expected, fmt.Sprint(number))
			replica.put(object.Key{Bucket: 1, Name: expected[number]}, "body")
		}
		replica.run(&Acknowledge{From: 1, To: 1})
		cursor, addName := require.Value(replica.OpenBacklogCursor()), func(entry *DirtyEntry) { actual = append(actual, entry.Key.Name) }
		require.NoError(t, cursor.VisitEntries(1, addName))
		replica.run(&Acknowledge{From: 1, To: 1 + acknowledgedCount})
		if head, _, _ := replica.GetDirtyRange(); head != 1+acknowledgedCount {
			t.Fatalf("the dirty list starts at position %d, expected %d", head, 1+acknowledgedCount)
		}
		for cursor.HasMore() {
			require.NoError(t, cursor.VisitEntries(queuePageLength+1, addName))
		}
		if require.NoError(t, cursor.Close()); !slices.Equal(actual, expected) {
			t.Errorf("after %d acknowledgements, the cursor visited %v, expected %v", acknowledgedCount, actual, expected)
		}
	}
}
