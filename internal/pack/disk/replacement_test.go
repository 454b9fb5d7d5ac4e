package disk

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestReplacedFilesInvalidateTheInventory(t *testing.T) {
	// swapWithCopy leaves the latest fragment in the copy, as one that was made during writes may.
	swapWithCopy := func(t *testing.T, d *Disk, path string) {
		require.NoError(t, errors.Join(os.Rename(path, path+".old"), os.CopyFS(path, os.DirFS(path+".old")), os.Remove(d.getFragmentPath(newFragmentID(1)))))
	}
	for name, test := range map[string]struct {
		change                func(*testing.T, *Set, *Disk)
		isExpectedInventoried bool
	}{
		"swapped disk": {change: func(t *testing.T, _ *Set, d *Disk) { swapWithCopy(t, d, d.directory) }},
		"swapped fragment directory": {change: func(t *testing.T, _ *Set, d *Disk) {
			swapWithCopy(t, d, filepath.Join(d.directory, FragmentDirectory))
		}},
		"restored in place": {change: func(t *testing.T, _ *Set, d *Disk) {
			require.NoError(t, errors.Join(d.Delete(t.Context(), newFragmentID(3)), os.Remove(d.getFragmentPath(newFragmentID(2)))))
		}},
		"added again": {change: func(_ *testing.T, set *Set, d *Disk) { require.Value(set.Open(d.directory, true)) }},
		"deleted fragment": {isExpectedInventoried: true, change: func(t *testing.T, _ *Set, d *Disk) {
			require.NoError(t, d.Delete(t.Context(), newFragmentID(3)))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				set := openSet(t, vfs.Default, filepath.Join(t.TempDir(), "disk"))
				d := set.List()[0]
				for number := range uint64(3) {
					require.Value(writeFragment(d, newFragmentID(number+1), 100))
				}
				time.Sleep(checkInterval / 2) // The change happens between two checks.
				invalidationCount := d.GetInvalidationCount()
				d.MarkInventoried(d.GetID(), 1, invalidationCount)
				test.change(t, set, d)
				requireState(t, d, StateHealthy)
				d.MarkInventoried(d.GetID(), 1, invalidationCount) // This inventory began before the change.
				if actual := d.GetStatus().IsInventoried; actual != test.isExpectedInventoried {
					t.Fatalf("IsInventoried is %t, expected %t", actual, test.isExpectedInventoried)
				}
				d.MarkInventoried(d.GetID(), 1, d.GetInvalidationCount())
				if requireState(t, d, StateHealthy); !d.GetStatus().IsInventoried {
					t.Error("IsInventoried is false after a new inventory, expected true")
				}
			})
		})
	}
}
