package replication

import (
	"strconv"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestFilterHasEveryKeyAndFewOthers(t *testing.T) {
	const keyCount = 140_000
	hashIndex := func(index int) keyHash { return hashKey(makeKey(strconv.Itoa(index))) }
	filter := newKeyFilter(keyCount)
	for index := range keyCount {
		filter.Add(new(hashIndex(index))[:])
	}
	var keys staleKeySet
	keys.settleKey(makeSettledHash(makeKey("0")))
	keys.setFilter(filter)
	keys.settleKey(makeSettledHash(makeKey("1")))
	falsePositiveCount := 0
	for index := range keyCount {
		if isStale := keys.contains(makeKey(strconv.Itoa(index))); isStale != (index > 1) {
			t.Fatalf("contains(key %d) = %t", index, isStale)
		}
		if keys.contains(makeKey(strconv.Itoa(keyCount + index))) {
			falsePositiveCount++
		}
	}
	if falsePositiveCount > keyCount/1000 || keys.needsFilter() {
		t.Errorf("%d of %d other keys match; needsFilter() = %t", falsePositiveCount, keyCount, keys.needsFilter())
	}
	if largest := newKeyFilter(3e9); largest.Cap() != maxFilterBits || largest.K() == 0 {
		t.Errorf("the largest filter has %d bits and %d hash functions", largest.Cap(), largest.K())
	}
}

// With the bucket as the seed of XXH3, short names such as 3/998 and 4/999 have the same hash.
func TestSettledKeyDoesNotHideASimilarKeyOfAnotherBucket(t *testing.T) {
	var keys staleKeySet
	for number := 100; number < 1000; number++ {
		keys.settleKey(makeSettledHash(object.Key{Bucket: 3, Name: strconv.Itoa(number)}))
	}
	for number := 100; number < 1000; number++ {
		if key := (object.Key{Bucket: 4, Name: strconv.Itoa(number)}); !keys.contains(key) {
			t.Fatalf("contains(%v) = false, although only keys of bucket 3 are settled", key)
		}
	}
}
