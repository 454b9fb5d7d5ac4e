package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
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
	for _, laterCount := range []int{0, recentCreationCount} {
		replica, created := newTestReplica(t, topology.ClusterA), makeNamedKey("a/050")
		replica.writeMany(OperationDelete, "a/%03d", 2*minEmptyRangeLength)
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

func TestEmptyRangesNeverContainListedKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cache emptyRanges
		drawKey := func() object.Key { return makeNamedKey(fmt.Sprintf("%02d", rapid.IntRange(0, 30).Draw(t, "key"))) }
		listed := map[object.Key]bool{}
		snapshot, snapshotCount := maps.Clone(listed), uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"create": func(*rapid.T) {
				key := drawKey()
				listed[key] = true
				cache.recordCreation(key)
				cache.markCommitted()
			},
			"delete":      func(*rapid.T) { delete(listed, drawKey()) },
			"open cursor": func(*rapid.T) { snapshot, snapshotCount = maps.Clone(listed), cache.getCommittedCount() },
			"add range": func(*rapid.T) {
				added := emptyRange{drawKey(), drawKey(), minEmptyRangeLength, 0}
				for key := range snapshot {
					if key.Compare(added.start) >= 0 && key.Compare(added.end) < 0 {
						added.end = key
					}
				}
				if added.start.Compare(added.end) < 0 {
					cache.addRange(added, snapshotCount)
				}
			},
			"": func(t *rapid.T) {
				for key := range listed {
					if _, found := cache.findEnd(key, cache.getAdditionCount()); found {
						t.Fatalf("ranges %v contain the listed key %v", cache.ranges, key)
					}
				}
			},
		})
	})
}
