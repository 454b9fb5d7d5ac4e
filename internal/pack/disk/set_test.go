package disk

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func requireState(t *testing.T, d *Disk, expected State) {
	t.Helper()
	time.Sleep(2 * checkInterval)
	if status := d.GetStatus(); status.State != expected {
		t.Fatalf("the status is %+v, expected state %s", status, expected)
	}
}

func TestDiskAdmitsOnlyItsOwner(t *testing.T) {
	fileSystem := vfs.NewMem()
	openSet(t, fileSystem, "/disk")
	requireRefusal := func(expected string, change func(*Options)) {
		t.Helper()
		options := newTestOptions(fileSystem)
		change(&options)
		set := NewSet(options)
		defer set.Close()
		if _, err := set.Open("/disk", true); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open = %v, expected an error with %q", err, expected)
		}
		if _, _, err := set.Allocate(Allocation{Size: 1}); !errors.Is(err, ErrNoDisk) {
			t.Errorf("Allocate = %v, expected ErrNoDisk", err)
		}
	}
	writeStamp := func(content string) func(*Options) {
		return func(*Options) { require.NoError(t, atomicfile.Write(fileSystem, "/disk/"+stampFile, []byte(content))) }
	}
	requireRefusal("another process", func(*Options) {})
	requireRefusal("belongs to node a0", func(o *Options) { o.Node++ })
	requireRefusal("deployment_id", func(o *Options) { o.DeploymentID = "other" })
	requireRefusal("format version is 2", writeStamp(`{"format_version": 2}`))
	requireRefusal("corrupt", writeStamp("{"))
	requireRefusal("owner is unknown", func(*Options) { require.NoError(t, fileSystem.Remove("/disk/"+stampFile)) })
}

func TestUnmountedDiskIsNotFormattedAndReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		set := openSet(t, fileSystem, "/disk")
		d := set.List()[0]
		id := d.GetID()
		require.NoError(t, fileSystem.Rename("/disk", "/unmounted"))
		requireState(t, d, StateMissing)
		require.NoError(t, fileSystem.Rename("/unmounted", "/disk"))
		requireState(t, set.Find(id), StateHealthy)

		require.NoError(t, fileSystem.RemoveAll("/disk"))
		if _, err := set.Open("/disk", false); !errors.Is(err, errNoStamp) {
			t.Fatalf("Open without mayFormat = %v", err)
		}
		if _, err := set.Open("/disk", true); err != nil || d.GetID() == id {
			t.Fatalf("the replacement of disk %s is %s; error: %v", id, d.GetID(), err)
		}
	})
}

func TestFailedStalledAndFullDisksReceiveNoFragments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing, isStalled atomic.Bool
		memory := vfs.NewMem()
		set := openSet(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for strings.HasPrefix(operation.Path, "/bad") && isStalled.Load() {
				time.Sleep(time.Second)
			}
			if strings.HasPrefix(operation.Path, "/bad") && isFailing.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				return syscall.EIO
			}
			return nil
		})), "/bad", "/good")
		bad := set.List()[0]
		requireFailure := func() {
			t.Helper()
			requireState(t, bad, StateFailed)
			for range 30 {
				d, release, err := set.Allocate(Allocation{Size: 1})
				if err != nil || d == bad {
					t.Fatalf("Allocate chose the failed disk or returned %v", err)
				}
				release()
			}
		}
		isFailing.Store(true)
		if _, err := writeFragment(bad, newFragmentID(1), 10); !errors.Is(err, syscall.EIO) {
			t.Fatalf("Write = %v, expected EIO", err)
		}
		requireFailure()
		isFailing.Store(false)
		requireState(t, bad, StateHealthy)

		isStalled.Store(true)
		for range maxOperationCount {
			go func() { _, _ = readRange(bad, newFragmentID(1), 0, 1) }()
		}
		time.Sleep(stallTimeout)
		if _, err := readRange(bad, newFragmentID(1), 0, 1); !errors.Is(err, ErrOverloaded) {
			t.Errorf("a further read of the stalled disk returned %v, expected ErrOverloaded", err)
		}
		requireFailure()
		isStalled.Store(false)

		memory.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 999})
		requireState(t, bad, StateFull)
		if _, _, err := set.Allocate(Allocation{Size: 1}); !errors.Is(err, ErrFull) {
			t.Fatalf("Allocate within the reserve = %v, expected ErrFull", err)
		}
	})
}

func TestFailedDiskReleasesItsLockUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory, failure := vfs.NewMem(), &errorfs.Toggle{Injector: errorfs.ErrInjected}
		d := openSet(t, errorfs.Wrap(memory, failure), "/disk").List()[0]
		failure.On()
		requireState(t, d, StateFailed)
		synctest.Wait()
		lock, err := memory.Lock("/disk/" + lockFile)
		require.NoError(t, err)
		require.NoError(t, lock.Close())

		failure.Off()
		requireState(t, d, StateHealthy)
		if _, err := memory.Lock("/disk/" + lockFile); err == nil {
			t.Error("the disk is in service without its lock")
		}
	})
}

func TestDeletedSubdirectoriesAreCreatedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := openSet(t, vfs.NewMem(), "/disk").List()[0]
		for _, name := range []string{incomingDirectory, FragmentDirectory} {
			require.NoError(t, d.fs.RemoveAll("/disk/"+name))
			_, _ = writeFragment(d, newFragmentID(1), 10) // It may fail, and then starts a probe.
			requireState(t, d, StateHealthy)
			_, err := writeFragment(d, newFragmentID(1), 10)
			require.NoError(t, err)
		}
	})
}

func TestWriteInFlightLeavesTheMountPointOfALostDiskEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := openSet(t, vfs.NewMem(), "/disk")
		d := set.List()[0]
		if d.Write(t.Context(), newFragmentID(1), 1, func() ([]byte, error) { return []byte{0}, d.fs.RemoveAll("/disk") }) == nil {
			t.Error("the write succeeded without its disk")
		}
		_, err := set.Open("/disk", true)
		require.NoError(t, err)
	})
}
