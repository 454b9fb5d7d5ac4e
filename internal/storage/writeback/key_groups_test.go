package writeback

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestIteratorOverAGroupSortsNoOtherKeys(t *testing.T) {
	store, random := openStore(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0))
	defer func() { require.NoError(t, store.Close()) }()
	tree, rows := store.OpenTree(0), map[string]bool{}
	drawGroup := func() string {
		return fmt.Sprint("o\x04\x00\x00\x00\x00\x00\x00\x00", random.IntN(300)>>random.IntN(9), groupTerminator)
	}
	for step := range 300 {
		batch := tree.NewBatch()
		for range 10 {
			// The suffix may hold a second terminator.
			key := drawGroup() + []string{"", "\x00", groupTerminator}[random.IntN(3)] + fmt.Sprint(random.IntN(40))
			if random.IntN(5) == 0 {
				batch.Delete([]byte(key))
				delete(rows, key)
			} else {
				batch.Set([]byte(key), nil)
				rows[key] = true
			}
		}
		group := drawGroup() + []string{"", groupTerminator}[random.IntN(2)]
		lower, upper := group+"1", group+"7"
		iterator := require.Value(batch.NewIterator([]byte(lower), []byte(upper)))
		var actual []string
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			actual = append(actual, string(iterator.Key()))
		}
		require.NoError(t, iterator.Close())
		sortedCount := batch.view.memtables[0].order.keyCount
		require.NoError(t, batch.Commit())
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(rows)), func(key string) bool { return key < lower || key >= upper })
		if !slices.Equal(actual, expected) || sortedCount > 0 {
			t.Fatalf("an iterator over [%q, %q) sorted %d keys and returned %q, expected 0 and %q", lower, upper, sortedCount, actual, expected)
		}
		if step%100 == 99 {
			require.NoError(t, store.Flush())
		}
	}
}
