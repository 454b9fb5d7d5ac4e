package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// The leader reaches b1, which cannot confirm its empty replica without the other voters.
func TestLearnerThatStaysSilentHoldsUpNoOtherVote(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 5 * time.Second}, func(t *testing.T, d *deployment) {
		d.stopNodes(listNodes(b, testNodeCount)...)
		d.waitUntil("the votes have left b", func(c *control.Configuration) bool { return !c.IsWitnessWeighted && len(c.DepartingVoters) == 0 })
		silent := topology.NewNodeID(b, 1)
		d.network.Partition([]topology.NodeID{silent}, append(listNodes(a, testNodeCount)[1:], listNodes(witness, 1)...))
		d.startNodes(silent)
		time.Sleep(3 * time.Second)
		d.startNodes(topology.NewNodeID(b, 0), topology.NewNodeID(b, 2))
		time.Sleep(20 * time.Second)
		status := d.getNode(a, 0).host.GetGroup(d.GetConfiguration().GetControlGroup()).GetStatus()
		if !status.IsWitnessWeighted || slices.Contains(status.Voters, silent) {
			t.Errorf("the control group has the status %+v, expected a weighted witness and no vote of %s", status, silent)
		}
	})
}
