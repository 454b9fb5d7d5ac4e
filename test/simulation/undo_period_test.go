package simulation

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each key is overwritten in the period. Both clusters hold "late" and "timely", and only cluster a retains "superseded".
func TestUndoRevivesNoKeyThatWasDeletedAfterThePeriod(t *testing.T) {
	const b, offset = topology.ClusterB, 2 * control.HoldDuration
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		f.putResource("late", "", "first")
		f.putResource("timely", "", "first")
		f.runFailback(func(topology.Site) { f.putResource("superseded", "", "first") }, func(topology.Site) {
			for _, key := range []string{"late", "timely", "superseded"} {
				f.putWithACL(b, s3client.Request{Key: key, Body: []byte("second")}, "private")
			}
		})
		f.deleteVersion(b, "timely", "")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		runWithClockOffset(f.machines, offset)
		f.client.ClockOffset = offset
		f.deleteVersion(b, "late", "")
		f.deleteVersion(b, "superseded", "")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.requireUndo(firstEpochUndo, "timely")
	})
}
