package shard

import (
	"errors"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestPurgeHistoryDistinguishesCollidingPrefixes(t *testing.T) {
	getSlot := func(prefix string) uint16 { return uint16(hashPrefix(makeNamedKey(prefix).MakePrefixKey())) }
	link, expected := newTestLink(t), map[string]bool{"ann/": false}
	for index := 0; len(expected) < 3; index++ {
		if prefix := fmt.Sprintf("user%d/", index); getSlot(prefix) == getSlot("ann/") {
			link.a.purgePrefix(prefix)
			expected[prefix] = true
		}
	}
	link.shipAll()
	link.b.sweepPrefixes()
	link.b.run(&CollectTombstones{Stable: link.b.getStable(), ClusterVersion: release.VersionKeyUnits})
	for prefix := range expected {
		if isPurged, err := mayBePurged(link.b.table.Load(), makeNamedKey(prefix+"photo"), object.Version{}); err != nil || isPurged != expected[prefix] {
			t.Errorf("prefix %q was purged: %t (error %v), expected %t", prefix, isPurged, err, expected[prefix])
		}
	}
}

func TestPurgeHistoryOfClusterVersion2DistinguishesCollidingPrefixes(t *testing.T) {
	getSlot := func(prefix string) uint16 { return uint16(hashPrefix(makeNamedKey(prefix).MakePrefixKey())) }
	link := newTestLink(t)
	for index, purgeCount := 0, 0; purgeCount < 2; index++ {
		if prefix := fmt.Sprintf("user%d/", index); getSlot(prefix) == getSlot("ann/") {
			link.a.purgePrefix(prefix)
			purgeCount++
		}
	}
	link.shipAll()
	link.b.sweepPrefixes()
	link.b.run(&CollectTombstones{Stable: link.b.getStable(), ClusterVersion: release.VersionKeyUnits - 1})
	var violation error
	if require.Value(mayBePurged(link.b.table.Load(), makeNamedKey("ann/photo"), object.Version{})) {
		violation = errors.New("a restore deletes the retained copies of a key that no purge covers")
	}
	knownbug.ExpectFailure(t, "K-10", violation)
}
