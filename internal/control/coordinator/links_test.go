package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestControlLeadershipReturnsToThePrimaryWithoutItsFirstVoter(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		for _, id := range listNodes(a, 3)[1:] { // The successor of a0 is then at another site.
			d.running[id].host.YieldControlLeadership(2 * time.Second)
		}
		d.getNode(a, 0).host.YieldControlLeadership(2 * time.Second)
		time.Sleep(1500 * time.Millisecond)
		if leader := d.findControlLeader(); leader.GetSite() == a {
			t.Fatalf("%s leads the control group, expected a node of another site", leader)
		}
		d.stopNodes(topology.NewNodeID(a, 0))
		time.Sleep(5 * time.Second)
		if leader := d.findControlLeader(); leader.GetSite() != a {
			t.Errorf("%s leads the control group, expected a node of the primary", leader)
		}
	})
}

// Cluster a reaches four of the nine votes, and b seven.
func TestControlLeadershipStaysAwayFromAVoterThatCannotWin(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		d.cutSites(a, witness)
		d.stopNodes(slices.Concat(listNodes(a, 3)[2:], listNodes(b, 3)[2:])...)
		time.Sleep(12 * time.Second)
		getTerm := func() uint64 { return d.getNode(b, 0).host.GetGroup(d.initial.GetControlGroup()).GetStatus().Term }
		expected := getTerm()
		time.Sleep(12 * time.Second)
		if term := getTerm(); term != expected || d.findControlLeader() == 0 {
			t.Errorf("the control group has term %d and the leader %s, expected term %d", term, d.findControlLeader(), expected)
		}
	})
}

// No renewal succeeds across a link with a round trip of 2.8 s.
func TestSomeClusterServesIfTheStandbyLeadsAcrossASlowLink(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		for _, x := range listNodes(a, testNodeCount) {
			for _, y := range listNodes(b, testNodeCount) {
				d.network.SetDelay(x, y, 1400*time.Millisecond)
				d.network.SetDelay(y, x, 1400*time.Millisecond)
			}
		}
		time.Sleep(10 * time.Second)
		d.getNode(witness, 0).host.YieldControlLeadership(5 * time.Second)
		d.cutSites(a, witness)
		d.waitUntil("b leads the control group", func(*control.Configuration) bool { return d.findControlLeader().GetSite() == b })
		d.network.Heal()
		time.Sleep(30 * time.Second)
		if !d.getNode(a, 1).IsPrimary() && !d.getNode(b, 1).IsPrimary() {
			t.Errorf("neither cluster holds a lease, and %s leads the control group", d.findControlLeader())
		}
	})
}
