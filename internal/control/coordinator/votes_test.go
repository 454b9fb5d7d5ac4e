package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func hasThreeVotesAtEachSite(c *control.Configuration) bool {
	return len(c.DepartingVoters) == 0 && !slices.ContainsFunc([]topology.Site{a, b, witness}, func(site topology.Site) bool {
		return c.GetVoterSet().CountVotes(func(node topology.NodeID) bool { return node.GetSite() == site }) != 3
	})
}

// waitUntilWitnessIsWeighted returns when the Raft group has left the joint configuration that gives each site three votes.
func (d *deployment) waitUntilWitnessIsWeighted() {
	d.t.Helper()
	d.waitUntil("each site has three votes", func(c *control.Configuration) bool {
		leader := d.findControlLeader()
		if leader == 0 || !hasThreeVotesAtEachSite(c) {
			return false
		}
		status := d.getNode(leader.GetSite(), leader.GetIndex()).host.GetGroup(c.GetControlGroup()).GetStatus()
		return status.IsWitnessWeighted && haveSameNodes(status.Voters, c.Voters) && haveSameNodes(status.TargetVoters, c.Voters)
	})
}

func (d *deployment) waitForPrimary(site topology.Site) {
	d.t.Helper()
	d.waitUntil(fmt.Sprintf("%s is the primary", site), func(c *control.Configuration) bool { return c.GetPrimary() == site && c.Pending == nil })
}

func TestAnyFurtherNodeCanFailAndRestartDuringAnOutage(t *testing.T) {
	for _, lost := range []topology.Site{a, witness} {
		for index := range testNodeCount {
			t.Run(fmt.Sprintf("%s and b%d", lost, index), func(t *testing.T) {
				runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
					d.stopNodes(d.initial.ListNodeIDs(lost)...)
					require.Value(d.Failover(t.Context(), b))
					time.Sleep(time.Second)
					victim, next := topology.NewNodeID(b, index), topology.NewNodeID(b, (index+1)%testNodeCount)
					stopWrites := d.watchWrites(b, (index+2)%testNodeCount)
					d.stopNodes(victim)
					time.Sleep(5 * time.Second)
					d.startNodes(victim)
					time.Sleep(3 * time.Second)
					d.stopNodes(next) // The quorum now needs the restarted voter.
					time.Sleep(5 * time.Second)
					expectWithin(t, "the longest wait for a lease", stopWrites(), 2*time.Second)
				})
			})
		}
	}
}

func TestSecondFailoverNeedsNoForceAtAnyMomentOfTheOldPrimarysRestart(t *testing.T) {
	// A negative delay stops the new primary before the first node of the old one starts.
	for _, delay := range []time.Duration{-time.Second, 0, 50 * time.Millisecond, 250 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
				d.stopNodes(listNodes(a, testNodeCount)...)
				d.waitForPrimary(b)
				time.Sleep(10 * time.Second)
				if delay < 0 {
					d.stopNodes(listNodes(b, testNodeCount)...)
					time.Sleep(-delay)
				}
				d.startNodes(listNodes(a, testNodeCount)[1:]...) // One voter stays down.
				if delay >= 0 {
					time.Sleep(delay)
					d.stopNodes(listNodes(b, testNodeCount)...)
				}
				d.waitForPrimary(a)
				if configuration := d.GetConfiguration(); configuration.GetGeneration() != 0 {
					t.Errorf("the control group has generation %d, expected 0", configuration.GetGeneration())
				}
			})
		})
	}
}

func TestVotesReturnFromALongOutageBeforeTheLossOfTheSurvivor(t *testing.T) {
	runTest(t, control.InitialOptions{RepairDelay: 10 * time.Second}, func(t *testing.T, d *deployment) {
		d.stopNodes(listNodes(a, testNodeCount)...)
		d.waitUntil("the votes have left a", func(c *control.Configuration) bool {
			return slices.Equal(c.ListPossibleVoters(), c.ListNodeIDs(b, witness)) && !c.IsWitnessWeighted
		})
		start := time.Now()
		d.startNodes(listNodes(a, testNodeCount)...)
		d.waitUntilWitnessIsWeighted()
		expectWithin(t, "the return of the votes", time.Since(start), 5*time.Second)
		d.stopNodes(append(listNodes(b, testNodeCount), d.GetConfiguration().Voters[0])...)
		require.Value(d.Failover(t.Context(), a))
	})
}

func TestVoterSetFollowsTheClusterVersionAndGivesSilentNodesNoFurtherVote(t *testing.T) {
	var nodes []topology.Node
	for _, id := range slices.Concat(listNodes(a, 4), listNodes(b, 3), listNodes(witness, 1)) {
		nodes = append(nodes, topology.Node{ID: id, FailureDomain: id.String()})
	}
	five := slices.Concat(listNodes(a, 2), listNodes(b, 2), listNodes(witness, 1))
	seven := slices.Concat(listNodes(a, 3), listNodes(b, 3), listNodes(witness, 1))
	withoutA2 := slices.Concat(listNodes(a, 2), listNodes(a, 4)[3:], listNodes(b, 3), listNodes(witness, 1))
	for name, test := range map[string]struct {
		version                    release.ClusterVersion
		silent                     topology.NodeID
		desired, applied, expected []topology.NodeID
	}{
		"version 3":        {release.VersionKeyUnits, 0, five, five, five},
		"version 4":        {release.VersionSettledKeys, 0, five, five, seven},
		"a silent witness": {release.VersionSettledKeys, five[4], five, five, five},
		"a silent learner": {release.VersionSettledKeys, seven[2], seven, five, withoutA2},
		"a silent voter":   {release.VersionSettledKeys, seven[2], seven, seven, seven},
	} {
		configuration := &control.Configuration{ClusterVersion: test.version, Epoch: 1, Nodes: nodes, Voters: test.desired}
		configuration.Settings.RepairDelay = time.Minute
		now := time.Now()
		v := &view{observation: observation{configuration: configuration}, now: now, leaderSince: now, controlVoters: test.applied}
		v.reports = map[topology.NodeID]controlrpc.ReceivedReport{}
		for _, node := range nodes {
			v.reports[node.ID] = controlrpc.ReceivedReport{ReceivedAt: now}
		}
		delete(v.reports, test.silent)
		isWeighted := len(test.expected) == len(seven)
		if voters := chooseVoterSet(v); !slices.Equal(voters.Nodes, test.expected) || voters.IsWitnessWeighted != isWeighted {
			t.Errorf("%s: the voters are %+v, expected %v with IsWitnessWeighted %t", name, voters, test.expected, isWeighted)
		}
	}
}
