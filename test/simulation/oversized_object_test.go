package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// The standby has room for a fifth of the object, and its held copies take 8 KiB.
func TestObjectThatCannotFitEvictsNoHeldCopyOfTheStandby(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const capacityBytes = 4 * object.ChunkSize
		keys, ctx := strings.Split("abcdefgh", ""), f.t.Context()
		f.holdCopies(keys)
		for _, m := range f.listMachines(topology.ClusterB) {
			m.logAvailableBytes.Store(diskBytes / 2)
			m.limitFragmentBytes(2 * capacityBytes)
			go func() {
				for wait.Sleep(ctx, 100*time.Millisecond) == nil {
					m.setAvailableBytes(map[bool]uint64{false: diskBytes / 2, true: packReserveBytes}[m.measureFragmentBytes() >= capacityBytes])
				}
			}()
		}
		f.putObject("oversized", 5*capacityBytes)
		time.Sleep(80 * time.Second)
		if count := f.countHeldCopies(topology.ClusterB); count != int64(len(keys)) {
			f.t.Errorf("the standby holds %d copies, expected %d", count, len(keys))
		}
	})
}

// The standby's disks report their true free space, which has room for half of the object.
func TestObjectThatCannotFitTakesNoSpaceAndShipsOnceItFits(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		const objectSize = 12 * object.ChunkSize
		standby := f.listMachines(topology.ClusterB)
		for _, m := range standby {
			m.logAvailableBytes.Store(diskBytes / 2)
			m.setAvailableBytes(packReserveBytes + objectSize/2)
		}
		time.Sleep(pastLease)
		f.putObject("oversized", objectSize)
		for range 20 {
			time.Sleep(time.Second)
			if byteCount := standby[0].measureFragmentBytes(); byteCount >= object.ChunkSize {
				f.t.Fatalf("the standby stores %d bytes of fragments, expected none of the object", byteCount)
			}
		}
		for _, m := range standby {
			m.setAvailableBytes(packReserveBytes + 2*objectSize)
		}
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
	})
}
