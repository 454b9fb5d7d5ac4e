package coordinator

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// The old group works, and grants leases to the other cluster until its voters join the new one. checkLeases is the oracle.
func TestRecoveredGroupWaitsForTheLeasesOfTheOldOne(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.cutSites(a, b, witness)
		recovered := require.Value(d.getNode(a, 0).GetConfiguration().RecoverGroup(0, nil))
		for index := range testNodeCount {
			require.NoError(t, d.getNode(a, index).Adopt(recovered))
		}
		time.Sleep(20 * time.Second)
		holder := d.getNode(b, testNodeCount-1)
		if role := holder.GetRole().Role; role != controlrpc.RolePrimary {
			t.Fatalf("cluster b has the role %s, expected an automatic failover", role)
		}
		d.network.Heal()
		for _, node := range d.initial.Nodes {
			d.network.Cut(node.ID, topology.NewNodeID(b, testNodeCount-1))
		}
		require.NoError(t, d.getNode(witness, 0).Adopt(recovered))
		d.waitUntil("the new epoch is active", func(c *control.Configuration) bool { return c.Epoch == recovered.Pending.Epoch })
		d.checkLeases()
	})
}

// findLeaseBesideRecoveredGroup delivers a recovery of base to all nodes but a3, b1, b2 and the witness, which have five of the nine old
// votes and are cut off from the others. It returns an error if a3 then holds a lease of the old group while the new epoch is active.
func (d *deployment) findLeaseBesideRecoveredGroup(base *control.Configuration) error {
	holder := topology.NewNodeID(a, 3)
	missed := []topology.NodeID{holder, topology.NewNodeID(b, 1), topology.NewNodeID(b, 2), topology.NewNodeID(witness, 0)}
	adopters := control.SubtractNodes(base.ListMemberIDs(), missed)
	d.network.Partition(adopters, missed)
	synctest.Wait() // Adopt fetches no catalog, so a transfer of that of base must have ended. No time passes.
	recovered := require.Value(base.RecoverGroup(0, nil))
	for _, id := range adopters {
		require.NoError(d.t, d.running[id].Adopt(recovered))
	}
	time.Sleep(30 * time.Second)
	noWait, cancel := context.WithCancel(d.t.Context())
	cancel()
	if epoch := d.getNode(a, 0).GetConfiguration().Epoch; epoch != base.Epoch && d.running[holder].ConfirmWrite(noWait, base.Epoch) == nil {
		return fmt.Errorf("node %s holds a lease for epoch %d while epoch %d is active", holder, base.Epoch, epoch)
	}
	return nil
}

// The four voters that adopt the recovery are a quorum of the new group, but too few to confirm each other.
func TestRecoveredGroupDoesNotLeadWhileFiveOldVotesMissedTheCommand(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		require.NoError(t, d.findLeaseBesideRecoveredGroup(d.waitUntil("the witness is weighted", hasThreeVotesAtEachSite)))
	})
}

// The vote of b2 is about to move to b3, so only two of the three old voters that miss the command are in Voters.
func TestRecoveredGroupDoesNotLeadBesideADepartingVoter(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		settled := d.waitUntil("the witness is weighted", hasThreeVotesAtEachSite)
		departing, joining := topology.NewNodeID(b, 2), topology.NewNodeID(b, 3)
		for _, id := range settled.Voters {
			d.network.Cut(id, joining) // It must not catch up as a learner.
		}
		voters := slices.Sorted(slices.Values(append(control.SubtractNodes(settled.Voters, []topology.NodeID{departing}), joining)))
		_, err := d.Submit(t.Context(), control.SetVoters{Revision: settled.Revision, Voters: voters, IsWitnessWeighted: true})
		require.NoError(t, err)
		base := d.waitUntil("b2 is departing", func(c *control.Configuration) bool { return slices.Contains(c.DepartingVoters, departing) })
		d.network.Heal()
		require.NoError(t, d.findLeaseBesideRecoveredGroup(base))
		d.network.Heal()
		d.waitUntil("the new epoch is active", func(c *control.Configuration) bool { return c.Epoch > base.Epoch && !c.SkipsEpochs })
		d.checkLeases()
	})
}

// A voter that stops during the command keeps the new group from its first election, so the operator can repeat the command without it.
func TestRecoveryIsRepeatedWithoutAVoterThatMissedIt(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		base := d.waitUntil("the witness is weighted", hasThreeVotesAtEachSite)
		missed := []topology.NodeID{topology.NewNodeID(b, 1)}
		adopters := control.SubtractNodes(base.ListMemberIDs(), missed)
		d.network.Partition(adopters, missed)
		adopt := func(recovered *control.Configuration) {
			for _, id := range adopters {
				require.NoError(t, d.running[id].Adopt(recovered))
			}
			time.Sleep(30 * time.Second)
		}
		first := require.Value(base.RecoverGroup(0, nil))
		adopt(first)
		if epoch := d.getNode(a, 0).GetConfiguration().Epoch; epoch != base.Epoch {
			t.Fatalf("the epoch is %d while voter %s lacks the recovery, expected %d", epoch, missed[0], base.Epoch)
		}
		second := require.Value(first.RecoverGroup(first.GetGeneration(), missed))
		adopt(second)
		if epoch := d.getNode(a, 0).GetConfiguration().Epoch; epoch != second.Pending.Epoch {
			t.Errorf("the epoch is %d after the repeated recovery, expected %d", epoch, second.Pending.Epoch)
		}
	})
}
