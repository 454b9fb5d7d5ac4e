package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/topology"
)

// requireWriteOffOfBothKinds requires that replace is refused, for replicaLoss and for unreadable bodies, until it names both kinds.
func (f versionFixture) requireWriteOffOfBothKinds(replace replacementCommand, replicaLoss error) {
	f.t.Helper()
	getTarget := func() *control.Cluster {
		return require.Value(f.operator.Refresh(f.t.Context())).Clusters[topology.ClusterB]
	}
	incarnation := getTarget().GetShardIncarnation(0)
	for _, refusal := range []error{replace(false), replace(true), replace(true, operator.LossOfReplicas), replace(true, operator.LossOfBodies)} {
		if !errors.Is(refusal, replicaLoss) || !errors.Is(refusal, operator.ErrIncompleteSource) {
			f.t.Fatalf("the command returned %v, expected both %q and %q", refusal, replicaLoss, operator.ErrIncompleteSource)
		}
		requireErrorText(f.t, refusal, "--write-off=replicas,bodies")
	}
	if target := getTarget(); target.GetShardIncarnation(0) != incarnation || len(target.BodyWriteOffs) > 0 {
		f.t.Fatalf("a refused command changed cluster b to %+v", target)
	}
	require.NoError(f.t, replace(true, operator.LossOfReplicas, operator.LossOfBodies))
	require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool {
		return !c.Clusters[topology.ClusterB].Rebuilding && len(c.Clusters[topology.ClusterB].ListRestoringShards()) == 0
	}))
}

// Cluster b holds the only copy of a deleted object, and the only intact body of another.
func TestRefusalForUnreadableBodiesNamesHeldCopies(t *testing.T) {
	runWithEachReplacement(t, func(f versionFixture, prepare standbyReplacement) {
		f.putResource("held", "", "content")
		f.putShippedPack()
		f.runFailback(func(a topology.Site) { f.deleteVersion(a, "held", "") }, func(topology.Site) {})
		require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterA))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		time.Sleep(pastLease)
		replace := prepare(f)
		f.corruptPrimaryFragments()
		f.requireWriteOffOfBothKinds(replace, control.ErrRetainedCopies)
	})
}

// prepareWithUndrainedEpoch runs prepare while cluster b is the primary and has a shipped pack, and then fails over.
func (f versionFixture) prepareWithUndrainedEpoch(prepare standbyReplacement) replacementCommand {
	f.putShippedPack()
	require.Value(f.operator.Switchover(newRecoveryContext(f.t), topology.ClusterB))
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	time.Sleep(pastLease)
	replace := prepare(f)
	require.Value(f.operator.Failover(newRecoveryContext(f.t), topology.ClusterA))
	return replace
}

// Cluster b has an undrained epoch, and the only intact body of a shipped object.
func TestRefusalForAnUndrainedEpochNamesUnreadableBodies(t *testing.T) {
	runWithEachReplacement(t, func(f versionFixture, prepare standbyReplacement) {
		replace := f.prepareWithUndrainedEpoch(prepare)
		f.corruptPrimaryFragments()
		f.requireWriteOffOfBothKinds(replace, control.ErrUndrained)
	})
}

// The source is stopped during the restore and its repetition, and returns with damaged fragments.
// The restore is refused as long as a stopped replica has the only intact body.
func TestWriteOffOfAnEpochCoversNoBodyOfAnUnreachableSource(t *testing.T) {
	runLastCopyTest(t, func(f versionFixture) {
		restore := f.prepareWithUndrainedEpoch(prepareShardRestore)
		time.Sleep(pastLease)
		sources := f.listMachines(topology.ClusterA)[1:]
		for _, m := range sources {
			m.stop(0)
		}
		for _, refusal := range []error{restore(true), restore(true, operator.LossOfReplicas)} {
			if !errors.Is(refusal, operator.ErrIncompleteSource) {
				f.t.Fatalf("the command returned %v beside a stopped replica, expected %q", refusal, operator.ErrIncompleteSource)
			}
		}
		intact := f.listMachines(topology.ClusterB)[:1]
		wipeMachines(intact)
		intact[0].start()
		require.NoError(f.t, restore(true))
		require.NoError(f.t, restore(true))
		f.corruptPrimaryFragments()
		for _, m := range sources {
			m.start()
		}
		time.Sleep(recoveryTimeout)
		if target := require.Value(f.operator.Refresh(f.t.Context())).Clusters[topology.ClusterB]; len(target.BodyWriteOffs) > 0 || len(target.ListRestoringShards()) == 0 {
			f.t.Fatalf("shards %v are restoring and %v have a write-off of bodies, expected a restore that waits without one", target.ListRestoringShards(), target.BodyWriteOffs)
		}
		require.NoError(f.t, restore(true))
		require.Value(f.operator.WaitUntilRestored(newRecoveryContext(f.t), topology.ClusterB))
	})
}
