package shard

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func makeNumberedKey(number int) object.Key { return makeNamedKey(fmt.Sprintf("%05d", number)) }

func (r *testReplica) addMarker(key object.Key) object.Key {
	return key.MakeVersionKey(r.write(&Write{Operation: OperationDelete, Key: key, Versioning: VersioningEnabled}).Target.GetID())
}

// readCurrentNames returns the names that cursor lists from the key from on, and the name to resume at, if any. It closes cursor.
func (r *testReplica) readCurrentNames(cursor *VersionCursor, from object.Key) (names []string, next string) {
	for isValid := cursor.Seek(from); isValid && cursor.SkipHiddenKeys(); isValid = cursor.NextKey() {
		if cursor.Record == nil || cursor.IsAtHiddenKey() {
			next = cursor.Key.Name
			break
		}
		names = append(names, cursor.Key.Name)
	}
	require.NoError(r.t, cursor.Close())
	return names, next
}

// listCurrentNames returns the objects under prefix whose current version has content, and the number of delete markers that it read.
func (r *testReplica) listCurrentNames(prefix string) (names []string, markerCount int) {
	for from, hasMore := prefix, true; hasMore; hasMore = from != "" {
		cursor := require.Value(r.NewVersionCursor(makeNamedKey(prefix)))
		var page []string
		page, from = r.readCurrentNames(cursor, makeNamedKey(from))
		names, markerCount = append(names, page...), markerCount+cursor.hiddenCount
	}
	return names, markerCount
}

func TestRepeatedListingSkipsDeleteMarkers(t *testing.T) {
	const markerCount = MaxSkippedRecords + 100
	replica := newTestReplica(t, topology.ClusterA)
	for number := range markerCount {
		replica.addMarker(makeNumberedKey(number))
	}
	replica.putVersion(makeNamedKey("last"), "")
	if names, readCount := replica.listCurrentNames(""); !slices.Equal(names, []string{"last"}) || readCount != markerCount {
		t.Fatalf("the first listing returned %q after %d markers, expected only \"last\" after %d", names, readCount, markerCount)
	}
	if names, readCount := replica.listCurrentNames(""); !slices.Equal(names, []string{"last"}) || readCount != 1 {
		t.Errorf("the second listing returned %q after %d markers, expected only \"last\" after one", names, readCount)
	}
}

func TestListingsOverDeleteMarkersMatchReads(t *testing.T) {
	const keyCount = 3 * minEmptyRangeLength
	rapid.Check(t, func(t *rapid.T) {
		replica, markers := newTestReplica(t, topology.ClusterA), map[int]object.Key{}
		for number := 0; number < 2*keyCount; number += 2 {
			if number%3 == 0 {
				replica.putVersion(makeNumberedKey(number), "")
			}
			markers[number] = replica.addMarker(makeNumberedKey(number))
		}
		readExpected := func(prefix string) (names []string) {
			for number := range 2 * keyCount {
				key := makeNumberedKey(number)
				if record, _ := replica.read(key.MakeVersionKey(object.CurrentVersionID)); record != nil && record.HasContent() && key.Name[:len(prefix)] == prefix {
					names = append(names, key.Name)
				}
			}
			return names
		}
		for range 6 {
			number, prefix := rapid.IntRange(0, 2*keyCount-1).Draw(t, "key"), rapid.SampledFrom([]string{"", "000", "001"}).Draw(t, "prefix")
			key, expectedEarlier := makeNumberedKey(number), readExpected("")
			earlier := require.Value(replica.NewVersionCursor(makeNamedKey("")))
			switch marker, hasMarker := markers[number]; rapid.IntRange(0, 4).Draw(t, "operation") {
			case 0:
				replica.putVersion(key, "")
			case 1:
				replica.write(&Write{Operation: OperationPut, Key: key, Versioning: VersioningSuspended, Record: makeInlineRecord("")})
			case 2:
				markers[number] = replica.addMarker(key)
			case 3:
				replica.purgePrefix(key.Name)
			case 4:
				if hasMarker {
					replica.removeVersion(marker, nil)
				}
			}
			if names, _ := replica.readCurrentNames(earlier, makeNamedKey("")); !slices.Equal(names, expectedEarlier) {
				t.Fatalf("a cursor from before the write lists %q, expected %q", names, expectedEarlier)
			}
			if names, _ := replica.listCurrentNames(prefix); !slices.Equal(names, readExpected(prefix)) {
				t.Fatalf("prefix %q lists %q, expected %q", prefix, names, readExpected(prefix))
			}
		}
	})
}
