package disk

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAllocationSeesWhatALogHasWrittenSinceTheLastProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 100 << 20, TotalBytes: 100 << 20})
		set := openSet(t, memory, "/packs")
		synctest.Wait()
		memory.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 500, TotalBytes: 100 << 20})
		for _, mayUseReserve := range []bool{false, true} {
			if _, _, err := set.Allocate(Allocation{Size: 1 << 20, MayUseReserve: mayUseReserve}); !errors.Is(err, ErrFull) {
				t.Errorf("with MayUseReserve = %t, Allocate returned %v, expected ErrFull", mayUseReserve, err)
			}
		}
	})
}
