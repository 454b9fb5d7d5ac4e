package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestScrubIsPacedResumesAndRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fragmentCount, period = 40, testScrubDeadline / 2
		fileSystem := vfs.NewMem()
		set := openSet(t, fileSystem, "/disk")
		d := set.List()[0]
		for number := range uint64(fragmentCount) {
			_, err := writeFragment(d, newFragmentID(number), 100)
			require.NoError(t, err)
			content, err := fileSystem.UnsafeGetFileDataBuffer(d.getFragmentPath(newFragmentID(number)))
			require.NoError(t, err)
			content[0] ^= 1
		}
		found := map[pack.FragmentID]bool{}
		requireFindings := func(duration time.Duration, minCount, maxCount int) {
			t.Helper()
			time.Sleep(duration)
			damaged := d.ListDamaged()
			if len(damaged) < minCount || len(damaged) > maxCount {
				t.Fatalf("the scrub found %d fragments in %v, expected %d to %d", len(damaged), duration, minCount, maxCount)
			}
			for _, id := range damaged {
				found[id] = true
				d.ClearDamage(id)
			}
		}
		requireFindings(period/2, 20, 20)
		set.Close()
		d = openSet(t, fileSystem, "/disk").List()[0]
		requireFindings(period/2, 20, 25)
		if state := d.GetStatus().Scrub; len(found) != fragmentCount || state.CompletedAt.IsZero() {
			t.Fatalf("one pass found %d of %d fragments, and ended in %+v", len(found), fragmentCount, state)
		}
		requireFindings(period, fragmentCount, fragmentCount)
		if result, err := d.Scrub(t.Context()); err != nil || result != (ScrubResult{fragmentCount, fragmentCount}) {
			t.Fatalf("Scrub = %+v, %v", result, err)
		}
	})
}
