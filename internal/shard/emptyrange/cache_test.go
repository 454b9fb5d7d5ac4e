package emptyrange

import (
	"fmt"
	"maps"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
)

func TestEmptyRangesNeverContainListedKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var cache Cache
		drawKey := func() object.Key { return object.Key{Name: fmt.Sprintf("%02d", rapid.IntRange(0, 30).Draw(t, "key"))} }
		listed := map[object.Key]bool{}
		snapshot, snapshotCount := maps.Clone(listed), uint64(0)
		t.Repeat(map[string]func(*rapid.T){
			"create": func(*rapid.T) {
				key := drawKey()
				listed[key] = true
				cache.RecordCreation(key)
				cache.MarkCommitted()
			},
			"delete":      func(*rapid.T) { delete(listed, drawKey()) },
			"open cursor": func(*rapid.T) { snapshot, snapshotCount = maps.Clone(listed), cache.GetCommittedCount() },
			"add range": func(*rapid.T) {
				added := Range{drawKey(), drawKey(), MinRowCount, 0}
				for key := range snapshot {
					if key.Compare(added.Start) >= 0 && key.Compare(added.End) < 0 {
						added.End = key
					}
				}
				if added.Start.Compare(added.End) < 0 {
					cache.AddRange(added, snapshotCount)
				}
			},
			"": func(t *rapid.T) {
				for key := range listed {
					if _, found := cache.FindEnd(key, cache.GetAdditionCount()); found {
						t.Fatalf("ranges %v contain the listed key %v", cache.ranges, key)
					}
				}
			},
		})
	})
}
