package object

import (
	"fmt"
	"slices"
	"testing"
)

func TestKeySummaryMapsEachRecordToItsObject(t *testing.T) {
	var summary KeySummary
	key := Key{Bucket: 1, Name: "photo"}
	summary.AddKey(key.MakeVersionKey(VersionID{Version: Version{Epoch: 1, Sequence: 1}}))
	summary.AddKey(key.MakeUploadPrefix())
	if hashes := summary.Buckets[1]; len(summary.Buckets) != 1 || !slices.Equal(hashes, []uint32{HashName("photo")}) {
		t.Errorf("the summary is %v, expected only the hash of the object in bucket 1", summary)
	}
	summary.AddKey(key.MakePrefixKey())
	summary.AddKey(key)
	if !summary.ContainsWholeBucket(1) || summary.ContainsBucket(2) {
		t.Errorf("after a prefix tombstone the summary is %v, expected only the whole of bucket 1", summary)
	}
}

func TestKeySummaryRemainsASupersetBeyondItsHashLimit(t *testing.T) {
	const bucketCount = 5
	makeKey := func(index int) Key { return Key{Bucket: BucketID(1 + index%bucketCount), Name: fmt.Sprint(index)} }
	for _, keyCount := range []int{MaxSummaryHashCount, MaxSummaryHashCount + 1, 3 * MaxSummaryHashCount} {
		var shards [2]KeySummary
		for index := range keyCount {
			shards[index%len(shards)].AddKey(makeKey(index))
		}
		var union KeySummary
		for _, summary := range shards {
			union.AddSummary(summary)
		}
		hashCount := 0
		for _, hashes := range union.Buckets {
			hashCount += len(hashes)
		}
		if hashCount != union.HashCount || hashCount > MaxSummaryHashCount {
			t.Errorf("%d keys give %d hashes and HashCount %d, expected equal counts of at most %d", keyCount, hashCount, union.HashCount, MaxSummaryHashCount)
		}
		for index := range keyCount {
			if key := makeKey(index); !union.ContainsWholeBucket(key.Bucket) && !slices.Contains(union.Buckets[key.Bucket], HashName(key.Name)) {
				t.Fatalf("the summary of %d keys lacks %v", keyCount, key)
			}
		}
	}
}
