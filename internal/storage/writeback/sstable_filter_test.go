package writeback

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// TestFilterProbesMatchPebble fails if a release of Pebble changes the layout or the hash of its filters.
func TestFilterProbesMatchPebble(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for _, policy := range []bloom.FilterPolicy{1, filterPolicy, level0FilterPolicy} {
		for _, keyCount := range []int{1, 100, 5000} {
			keys, writer := make([][]byte, keyCount+5000), policy.NewWriter(pebble.TableFilter)
			for index := range keys {
				keys[index] = make([]byte, random.IntN(70))
				if _, _ = source.Read(keys[index]); index < keyCount {
					writer.AddKey(keys[index])
				}
			}
			block := writer.Finish(nil)
			filter := parseSSTableFilter(block)
			for _, key := range keys {
				if actual, expected := filter.mayContain(makeFilterHash(key)), policy.MayContain(pebble.TableFilter, block, key); actual != expected {
					t.Fatalf("with %d bits for each of %d keys, mayContain(%x) = %t, expected %t", policy, keyCount, key, actual, expected)
				}
			}
		}
	}
}

func TestFilterWithUnknownLayoutPassesEveryKey(t *testing.T) {
	for _, size := range []int{0, filterTrailerSize, filterLineSize + filterTrailerSize} {
		if filter := parseSSTableFilter(make([]byte, size)); !filter.mayContain(makeFilterHash([]byte("key"))) {
			t.Errorf("a filter of %d zero bytes rejects a key", size)
		}
	}
}
