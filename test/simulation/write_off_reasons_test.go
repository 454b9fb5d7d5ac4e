package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/topology"
)

// checkRefusalReasons returns an error unless refusal, which must not be nil, includes each of reasons.
func (f versionFixture) checkRefusalReasons(refusal error, reasons ...error) error {
	if refusal == nil {
		f.t.Fatal("the command succeeded without a write-off")
	}
	for _, reason := range reasons {
		if !errors.Is(refusal, reason) {
			return fmt.Errorf("a write-off also covers the reason \"%w\", which the refusal omits: %w", reason, refusal)
		}
	}
	return nil
}

// Cluster b holds the only copy of a deleted object, and the only intact body of another.
func TestRefusalForUnreadableBodiesNamesHeldCopies(t *testing.T) {
	runLastCopyTest(t, func(f versionFixture) {
		f.putResource("held", "", "content")
		f.putShippedPack()
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "held", "") }, func(topology.Site) {})
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterA))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		time.Sleep(pastLease)
		rebuild := prepareRebuild(f)
		f.corruptPrimaryFragments()
		knownbug.ExpectFailure(f.t, "recovery11-01", f.checkRefusalReasons(rebuild(false), operator.ErrIncompleteSource, control.ErrRetainedCopies))
	})
}

// Cluster b has an undrained epoch, and the only intact body of a shipped object.
func TestRefusalForAnUndrainedEpochNamesUnreadableBodies(t *testing.T) {
	runLastCopyTest(t, func(f versionFixture) {
		f.putShippedPack()
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterB))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		time.Sleep(pastLease)
		rebuild := prepareRebuild(f)
		require.Value(f.operator.Failover(newRecoveryContext(f.t), topology.ClusterA))
		f.corruptPrimaryFragments()
		knownbug.ExpectFailure(f.t, "recovery11-01", f.checkRefusalReasons(rebuild(false), control.ErrUndrained, operator.ErrIncompleteSource))
	})
}
