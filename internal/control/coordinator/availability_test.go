package coordinator

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRestartDoesNotRepeatTheFailoverHoldDown(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		failOverTwice(t, d)
		d.stopNodes(listNodes(b, testNodeCount)...)
		time.Sleep(failoverHoldDown)
		d.stopNodes(listNodes(witness, 1)...)
		d.startNodes(d.initial.ListNodeIDs(b, witness)...)
		time.Sleep(5 * time.Second) // The restarted voters catch up.
		d.stopNodes(listNodes(a, testNodeCount)...)
		start := time.Now()
		d.waitUntil("b is promoted", func(c *control.Configuration) bool { return c.GetPrimary() == b })
		expectWithin(t, "the third failover", time.Since(start), 15*time.Second)
	})
}

func TestControlLeaderWithAWrongClockKeepsTheFailoverHoldDown(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.clockOffsets[b].Store(int64(time.Hour))
		start := failOverTwice(t, d)
		d.stopNodes(listNodes(a, testNodeCount)...)
		time.Sleep(failoverHoldDown / 2)
		d.waitUntil("b is the primary", func(c *control.Configuration) bool { return c.GetPrimary() == b })
		if elapsed := time.Since(start); elapsed < failoverHoldDown {
			t.Errorf("the third automatic failover came after %v, expected at least %v", elapsed, failoverHoldDown)
		}
	})
}

func TestWitnessThatIsCutOffFromThePrimaryGivesUpTheLeadership(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		id, configuration := topology.NewNodeID(witness, 0), d.GetConfiguration()
		assignGroups := func(prefersWitness bool) {
			for _, voter := range configuration.Voters {
				assignments := configuration.ListAssignments(voter)
				if prefersWitness {
					slices.Reverse(assignments[0].Replicas)
				}
				d.running[voter].host.SetGroups(assignments)
			}
		}
		assignGroups(true)
		d.waitUntil("the witness leads", func(*control.Configuration) bool { return d.findControlLeader() == id })
		d.cutSites(a, witness)
		assignGroups(false)
		time.Sleep(10 * time.Second)
		if role := d.getNode(a, 0).GetRole().Role; role != controlrpc.RolePrimary {
			t.Errorf("node a0 has the role %s under the control leader %s, expected %s", role, d.findControlLeader(), controlrpc.RolePrimary)
		}
	})
}

func TestClusterReturnsOneNodeShortAfterAMove(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		nodes := listNodes(a, testNodeCount)
		removed, returning := nodes[0], nodes[2:]
		require.Value(d.Submit(t.Context(), control.ChangeNodes{Remove: nodes[:1]}))
		d.waitUntil("the node is retired", func(c *control.Configuration) bool { return c.IsRetired(removed) })
		for _, id := range returning { // A clean stop would store the applied membership.
			crashed := vfs.NewMem()
			require.Value(vfs.Clone(d.disks[id], crashed, "/", "/"))
			d.disks[id] = crashed
		}
		d.stopNodes(nodes...)
		d.startNodes(returning...)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if reports, isServing := d.PollShards(ctx, a, 0, func(reports controlrpc.ShardReports) bool { return len(reports) == testShardCount }); !isServing {
			t.Errorf("%d shards have a leader, expected %d", len(reports), testShardCount)
		}
	})
}
