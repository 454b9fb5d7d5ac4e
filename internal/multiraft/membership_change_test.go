package multiraft

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

var allSites = []topology.Site{topology.ClusterA, topology.ClusterB, topology.Witness}

// chooseControlVoters returns two of four nodes of each cluster, and one of two witnesses.
func chooseControlVoters(random *rand.Rand) []topology.NodeID {
	voters := []topology.NodeID{topology.NewNodeID(topology.Witness, random.IntN(2))}
	for _, cluster := range topology.Clusters {
		for _, index := range random.Perm(4)[:2] {
			voters = append(voters, topology.NewNodeID(cluster, index))
		}
	}
	return voters
}

func TestMovingControlVotesToleratesTheLossOfAnySite(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		current, desired := newMembership(chooseControlVoters(random)), chooseControlVoters(random)
		leader := current.voters[random.IntN(len(current.voters))]
		// Up to two of the voters that are being replaced are lost. The others run.
		lost := []topology.NodeID{current.voters[random.IntN(len(current.voters))], current.voters[random.IntN(len(current.voters))]}
		isRunning := func(node topology.NodeID) bool {
			return !slices.Contains(lost, node) || node == leader || slices.Contains(desired, node)
		}
		survivesLoss := func(m membership, site topology.Site) bool {
			return m.hasQuorum(func(node topology.NodeID) bool { return isRunning(node) && node.GetSite() != site })
		}
		for !slices.Equal(current.voters, newMembership(desired).voters) {
			change, found := planMembershipChange(current, VoterSet{Nodes: desired}, leader, isRunning)
			if !found {
				successor := slices.IndexFunc(desired, current.isVoter)
				if slices.Contains(desired, leader) || successor < 0 {
					t.Fatalf("seed %d: no change leads from %+v to the voters %v under leader %v", seed, current, desired, leader)
				}
				leader = desired[successor]
				continue
			}
			next := current.applyChange(change)
			for _, site := range allSites {
				if survivesLoss(current, site) && !survivesLoss(next, site) {
					t.Fatalf("seed %d: %+v has no quorum without site %v, although %+v had", seed, next, site, current)
				}
			}
			current = next
		}
	}
}

func TestJointConfigurationNeedsRepliesFromBothVoterSets(t *testing.T) {
	joint := membership{voters: allNodes[:4], incoming: []topology.NodeID{node3}, outgoing: []topology.NodeID{node2}}
	for _, test := range []struct {
		peers                 []topology.NodeID
		intersects, hasQuorum bool
	}{
		{[]topology.NodeID{node1}, false, true},
		{[]topology.NodeID{node2}, false, false},
		{[]topology.NodeID{node3}, false, false},
		{[]topology.NodeID{node2, node3}, false, true},
		{[]topology.NodeID{node1, node2, node3}, true, true},
	} {
		isIncluded := func(node topology.NodeID) bool { return node == node0 || slices.Contains(test.peers, node) }
		if intersects, hasQuorum := joint.intersectsQuorums(node0, isIncluded), joint.hasQuorum(isIncluded); intersects != test.intersects || hasQuorum != test.hasQuorum {
			t.Errorf("intersectsQuorums is %t and hasQuorum %t, expected %+v", intersects, hasQuorum, test)
		}
	}
}

// Of four single voters, the two that remain would be no quorum.
func TestJointConfigurationSurvivesARestartAndTheLossOfBothMovingVoters(t *testing.T) {
	// A bare quorum of control voters needs one that has kept running.
	for id, restarted := range map[GroupID][]topology.NodeID{0: {node0, node1}, ControlGroup: {node0}} {
		t.Run(id.String(), func(t *testing.T) {
			runCluster(t, id, threeNodes, func(c *testCluster) {
				c.write(10)
				c.start(node3)
				c.assign(node0, node1, node3)
				c.waitUntil("the configuration is joint", func() bool { return len(c.getGroup(node1).GetStatus().Voters) == 4 })
				c.crash(slices.Concat(restarted, allNodes[2:])...)
				c.start(restarted...)
				time.Sleep(10 * time.Second)
				c.verify(node0, node1)
				c.start(node3)
				c.waitUntilHealthy()
				c.verify(node0, node1, node3)
			})
		})
	}
}

func TestOutgoingLeaderDoesNotLeaveTheJointConfiguration(t *testing.T) {
	joint := membership{voters: allNodes[:4], incoming: []topology.NodeID{node3}, outgoing: []topology.NodeID{node2}}
	for _, leader := range joint.voters {
		if _, found := planMembershipChange(joint, VoterSet{Nodes: allNodes[:3]}, leader, func(topology.NodeID) bool { return true }); found != (leader != node2) {
			t.Errorf("leader %s plans a change: %v, expected one from every voter but %s", leader, found, node2)
		}
	}
}

func TestMovingTheLeadersReplicaDoesNotStallWrites(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.start(node3)
		c.waitForLeader(node0)
		time.Sleep(time.Second)
		c.assign(node3, node1, node2)
		c.waitUntil("the replica has moved", func() bool {
			start := time.Now()
			if c.write(1); time.Since(start) > tickInterval {
				t.Errorf("a write took %v, expected at most %v", time.Since(start), tickInterval)
			}
			return c.findLeader() == node3
		})
	})
}
