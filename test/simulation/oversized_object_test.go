package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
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
		var violation error
		if count := f.countHeldCopies(topology.ClusterB); count != int64(len(keys)) {
			violation = fmt.Errorf("the standby holds %d copies, expected %d", count, len(keys))
		}
		knownbug.ExpectFailure(f.t, "space11-02", violation)
	})
}
