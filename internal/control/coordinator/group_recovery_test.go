package coordinator

import (
	"testing"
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
