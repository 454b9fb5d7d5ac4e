package coordinator

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// stopControlLeaderBriefly restarts the control leader once its successor has been elected.
func (d *deployment) stopControlLeaderBriefly() {
	if leader := d.findControlLeader(); leader != 0 {
		d.stopNodes(leader)
		for deadline := time.Now().Add(5 * time.Second); d.findControlLeader() == 0 && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
		}
		d.startNodes(leader)
	}
}

func TestCrashLoopOfThePreferredControlLeaderDoesNotPreventAFailover(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.stopNodes(listNodes(a, testNodeCount)...)
		for range 2 {
			time.Sleep(2 * time.Second)
			d.startNodes(topology.NewNodeID(a, 0))
			time.Sleep(4 * time.Second)
			d.stopNodes(topology.NewNodeID(a, 0))
		}
		if c := d.getNode(b, 0).GetConfiguration(); c.GetPrimary() != b && c.Pending == nil {
			t.Error("no failover has begun 12 s after the failure of cluster a")
		}
	})
}

func TestRepairDelaySpansControlLeaders(t *testing.T) {
	const repairDelay = 10 * time.Second
	runTest(t, control.InitialOptions{RepairDelay: repairDelay}, func(t *testing.T, d *deployment) {
		lost := topology.NewNodeID(b, 3)
		isRepairing := func() bool {
			c := d.getNode(b, 0).GetConfiguration()
			return len(c.Clusters[b].Repairing) > 0 || len(c.ListAssignments(lost)) < len(d.initial.ListAssignments(lost))
		}
		time.Sleep(repairDelay) // The start of a cluster counts as its return.
		d.stopNodes(lost)
		start := time.Now()
		for time.Sleep(6 * time.Second); !isRepairing(); time.Sleep(6 * time.Second) {
			if time.Since(start) > 3*repairDelay {
				t.Fatalf("no repair has begun after %v, with a repair delay of %v", time.Since(start), repairDelay)
			}
			d.stopControlLeaderBriefly()
		}
		if elapsed := time.Since(start); elapsed < repairDelay || d.GetConfiguration().Epoch != 1 {
			t.Errorf("the repair began within %v in epoch %d, expected at least %v and epoch 1", elapsed, d.GetConfiguration().Epoch, repairDelay)
		}
	})
}
