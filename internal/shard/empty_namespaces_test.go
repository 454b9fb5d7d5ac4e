package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestFirstVersionOfABucketEndsItsCachedAbsence(t *testing.T) {
	r, key := newTestReplica(t, topology.ClusterA), object.Key{Bucket: 1, Name: "photo"}
	requireNeedsUnit := func(expected bool) {
		t.Helper()
		for range 2 {
			if needsUnit := require.Value(r.NeedsUnit(key)); needsUnit != expected {
				t.Fatalf("NeedsUnit = %t, expected %t", needsUnit, expected)
			}
		}
	}
	r.put(key, "unversioned")
	requireNeedsUnit(false)
	r.putVersion(key, "versioned")
	requireNeedsUnit(true)
	r.reload()
	requireNeedsUnit(true)
}
