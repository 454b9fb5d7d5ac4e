package shard

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/emptyrange"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestListingReadsEachRunOfTombstonesOnce(t *testing.T) {
	const tombstoneCount = 2*MaxSkippedRecords + 100
	replica, last := newTestReplica(t, topology.ClusterA), makeNamedKey("z")
	replica.writeMany(OperationDelete, "%06d", tombstoneCount)
	replica.put(last, "")
	requireListing := func(expectedSkippedCount int, expected ...object.Key) {
		t.Helper()
		if keys, skippedCount := replica.listKeys(makeNamedKey("")); !slices.Equal(keys, expected) || skippedCount != expectedSkippedCount {
			t.Fatalf("listed %v after %d tombstones, expected %v after %d", keys, skippedCount, expected, expectedSkippedCount)
		}
	}
	requireListing(tombstoneCount, last)
	requireListing(1, last)
	replica.put(makeNamedKey("001000"), "")
	requireListing(2, makeNamedKey("001000"), last)
}

func TestCursorDoesNotCacheRangeThatGainedAnObject(t *testing.T) {
	for _, laterCount := range []int{0, emptyrange.RecentCreationCount} {
		replica, created := newTestReplica(t, topology.ClusterA), makeNamedKey("a/050")
		replica.writeMany(OperationDelete, "a/%03d", 2*emptyrange.MinRowCount)
		cursor, err := replica.NewCursor(makeNamedKey("a/"))
		require.NoError(t, err)
		replica.put(created, "")
		replica.writeMany(OperationPut, "b/%d", laterCount)
		cursor.Seek(makeNamedKey("a/"))
		require.NoError(t, cursor.Close())
		if keys, _ := replica.listKeys(makeNamedKey("a/")); !slices.Equal(keys, []object.Key{created}) {
			t.Errorf("after %d later creations the listing is %v, expected %v", laterCount, keys, created)
		}
	}
}
