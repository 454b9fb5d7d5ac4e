package disk

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// faultyDisk is a disk in /disk with the fragments 0 to 3, and a fault that a test can switch on.
type faultyDisk struct {
	*Disk
	set      *Set
	isFaulty atomic.Bool
}

func openFaultyDisk(t *testing.T, injectFault func(errorfs.Op) error) *faultyDisk {
	d := new(faultyDisk)
	d.set = openSet(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !d.isFaulty.Load() {
			return nil
		}
		return injectFault(operation)
	})), "/disk")
	d.Disk = d.set.List()[0]
	for number := range uint64(4) {
		require.Value(writeFragment(d.Disk, newFragmentID(number), 10))
	}
	d.isFaulty.Store(true)
	return d
}

func failPathsWithSuffix(suffix string, failure error) func(errorfs.Op) error {
	return func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, suffix) {
			return failure
		}
		return nil
	}
}

func TestFragmentThatCannotBeOpenedIsDamagedAndCanBeDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		id := newFragmentID(0)
		d := openFaultyDisk(t, failPathsWithSuffix("/0/"+id.String(), syscall.EIO))
		if result, err := d.Scrub(t.Context()); err != nil || result != (ScrubResult{4, 1}) || !slices.Equal(d.ListDamaged(), []pack.FragmentID{id}) {
			t.Fatalf("Scrub = %+v, %v, and ListDamaged = %v; expected 4 fragments, of which %v is damaged", result, err, d.ListDamaged(), id)
		}
		if _, err := readRange(d.Disk, id, 0, 1); !errors.Is(err, ErrDamaged) {
			t.Errorf("Read = %v, expected ErrDamaged", err)
		}
		require.Value(d.GetFragmentSize(t.Context(), id))
		require.NoError(t, d.Delete(t.Context(), id))
		if ids := require.Value(d.ListFragments(t.Context(), 0)); slices.Contains(ids, id) {
			t.Errorf("ListFragments = %v, which includes the deleted %v", ids, id)
		}
		requireState(t, d.Disk, StateHealthy)
	})
}

func TestOpenErrorOfTheProcessOrTheWholeDiskIsNoDamage(t *testing.T) {
	id := newFragmentID(0)
	for name, injectFault := range map[string]func(errorfs.Op) error{
		"no file descriptor": failPathsWithSuffix(id.String(), syscall.EMFILE),
		"failed disk":        failPathsWithSuffix("", syscall.EIO),
	} {
		t.Run(name, func(t *testing.T) {
			d := openFaultyDisk(t, injectFault)
			if _, err := readRange(d.Disk, id, 0, 1); err == nil || d.IsCorrupt(id) {
				t.Errorf("Read = %v, and IsCorrupt = %v; expected an error without damage", err, d.IsCorrupt(id))
			}
			if d.Delete(t.Context(), id) == nil {
				t.Error("Delete succeeded although the file remains")
			}
		})
	}
}

func TestDiskFailsWhileAShardDirectoryCannotBeListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openFaultyDisk(t, failPathsWithSuffix(FragmentDirectory+"/0", syscall.EIO))
		if _, err := d.Scrub(t.Context()); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Scrub = %v, expected EIO", err)
		}
		requireState(t, d.Disk, StateFailed)
		d.isFaulty.Store(false)
		requireState(t, d.Disk, StateHealthy)
	})
}

func TestDiskFailsWhileAnyOperationIsBlocked(t *testing.T) {
	write := func(_ *testing.T, d *Disk) { _, _ = writeFragment(d, newFragmentID(4), 10) }
	read := func(_ *testing.T, d *Disk) { _, _ = readRange(d, newFragmentID(0), 0, 1) }
	for name, test := range map[string]struct {
		kind         errorfs.OpKind
		runOperation func(*testing.T, *Disk)
	}{
		"create": {errorfs.OpCreate, write},
		"write":  {errorfs.OpFileWrite, write},
		"open":   {errorfs.OpOpen, read},
		"read":   {errorfs.OpFileReadAt, read},
		"remove": {errorfs.OpRemove, func(t *testing.T, d *Disk) { _ = d.Delete(t.Context(), newFragmentID(0)) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var isBlocked atomic.Bool
				d := openFaultyDisk(t, func(operation errorfs.Op) error {
					if operation.Kind == test.kind && isBlocked.CompareAndSwap(false, true) {
						time.Sleep(2 * stallTimeout)
					}
					return nil
				})
				go test.runOperation(t, d.Disk)
				time.Sleep(stallTimeout)
				require.Value(readRange(d.Disk, newFragmentID(1), 0, 1))
				actual := d.GetStatus().State
				time.Sleep(stallTimeout)
				if requireState(t, d.Disk, StateHealthy); actual != StateFailed {
					t.Errorf("the blocked disk was %s, expected %s", actual, StateFailed)
				}
			})
		})
	}
}

func TestAllocationAvoidsAnOverloadedDisk(t *testing.T) {
	set := openSet(t, vfs.NewMem(), "/first", "/second")
	for index := range 2 * maxOperationCount {
		request := Allocation{Size: 1}
		if index < maxOperationCount {
			request.Disk = set.List()[0].GetID()
		}
		_, _, err := set.Allocate(request)
		require.NoError(t, err)
	}
	if _, _, err := set.Allocate(Allocation{Size: 1}); !errors.Is(err, ErrOverloaded) {
		t.Errorf("Allocate = %v, expected ErrOverloaded", err)
	}
}

func TestOldCopyOfADiskAcceptsFragments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		d := openSet(t, fileSystem, "/disk").List()[0]
		require.Value(vfs.Clone(fileSystem, fileSystem, "/disk", "/copy"))
		require.Value(writeFragment(d, newFragmentID(0), 10))
		require.NoError(t, fileSystem.Rename("/disk", "/unmounted"))
		requireState(t, d, StateMissing)
		require.NoError(t, fileSystem.Rename("/copy", "/disk"))
		requireState(t, d, StateHealthy)
		require.Value(writeFragment(d, newFragmentID(0), 10))
	})
}

func TestDiskIsInServiceUnderOnePathOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		set := openSet(t, fileSystem, "/disk")
		d := set.List()[0]
		require.Value(vfs.Clone(fileSystem, fileSystem, "/disk", "/alias"))
		if _, err := set.Open("/alias", true); err == nil || !strings.Contains(err.Error(), "/disk") {
			t.Fatalf("Open of a second path = %v, expected an error that names the first", err)
		}
		set.Remove(d)
		if statuses := set.ListStatuses(); len(statuses) > 0 {
			t.Errorf("after the removal of the disk, the set has %+v", statuses)
		}
	})
}

func TestDiskThatMovesToAnotherPathIsFoundThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		set := openSet(t, fileSystem, "/disk")
		d := set.List()[0]
		require.Value(vfs.Clone(fileSystem, fileSystem, "/disk", "/moved"))
		require.NoError(t, fileSystem.RemoveAll("/disk"))
		requireState(t, d, StateMissing)
		if moved := require.Value(set.Open("/moved", false)); set.Find(d.GetID()) != moved {
			t.Errorf("Find returned the disk in %s, expected /moved", set.Find(d.GetID()).directory)
		}
	})
}
