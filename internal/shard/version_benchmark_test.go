package shard

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// BenchmarkVersionedKey shows how the cost of each operation depends on the number of versions of its key.
func BenchmarkVersionedKey(b *testing.B) {
	replica := newTestReplica(b, topology.ClusterA)
	versionCounts := []int{1, 100_000}
	for _, count := range versionCounts {
		for range count {
			replica.putVersion(makeNamedKey(fmt.Sprint(count)), "body")
		}
	}
	replica.put(testKey, "body")
	measure := func(name string, operation func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
	measure("read/unversioned", func() { replica.read(testKey) })
	for _, count := range versionCounts {
		key := makeNamedKey(fmt.Sprint(count))
		measure(fmt.Sprint("read/versions=", count), func() { replica.read(key.MakeVersionKey(object.CurrentVersionID)) })
		measure(fmt.Sprint("list/versions=", count), func() {
			cursor, err := replica.NewVersionCursor(makeNamedKey(""))
			if require.NoError(b, err); !cursor.Seek(key) || !cursor.NextKey() {
				b.Errorf("no key follows %q", key.Name)
			}
			require.NoError(b, cursor.Close())
		})
	}
	measure("put/unversioned", func() { replica.put(testKey, "body") })
	measure("put/versioned", func() { replica.putVersion(testKey, "body") })
}
