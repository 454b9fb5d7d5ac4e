package multiraft

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/confchange"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var (
	witnessNode = topology.NewNodeID(topology.Witness, 0)
	nodesOfB    = []topology.NodeID{topology.NewNodeID(topology.ClusterB, 0), topology.NewNodeID(topology.ClusterB, 1), topology.NewNodeID(topology.ClusterB, 2)}
	sevenVoters = slices.Concat(threeNodes, nodesOfB, []topology.NodeID{witnessNode})
)

// runWeightedCluster runs scenario on a control group with three votes at each site, which node0 leads.
func runWeightedCluster(t *testing.T, scenario func(*testCluster)) {
	runCluster(t, ControlGroup, sevenVoters, func(c *testCluster) {
		c.assignment.IsWitnessWeighted = true
		c.assign(sevenVoters...)
		c.waitUntil("the witness is weighted", func() bool { return c.getGroup(witnessNode).GetStatus().IsWitnessWeighted })
		c.write(5)
		scenario(c)
	})
}

func (c *testCluster) preferWitness() {
	c.assign(slices.Concat(sevenVoters[6:], sevenVoters[:6])...)
	c.waitForLeader(witnessNode)
}

func TestWeightedWitnessAndTwoNodesElectCommitAndRead(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster){"a node leads": func(*testCluster) {}, "the witness leads": (*testCluster).preferWitness} {
		t.Run(name, func(t *testing.T) {
			runWeightedCluster(t, func(c *testCluster) {
				prepare(c)
				c.crash(slices.Concat(threeNodes, nodesOfB[2:])...)
				c.write(5)
				time.Sleep(2 * time.Second) // A witness that has won the election hands over, unless it is preferred.
				leader := c.findLeader()
				term := c.getGroup(leader).GetStatus().Term
				time.Sleep(10 * time.Second) // CheckQuorum runs ten times.
				c.check(c.read(c.getGroup(leader)))
				if status := c.getGroup(leader).GetStatus(); !status.IsLeader || status.Term != term {
					t.Errorf("%v has the status %+v, expected the leader of term %d", leader, status, term)
				}
				c.verify(nodesOfB[0], nodesOfB[1], witnessNode)
			})
		})
	}
}

func TestFourVotesOfNineNeitherCommitNorRead(t *testing.T) {
	for name, running := range map[string][]topology.NodeID{"the witness and one node": {witnessNode, node0}, "four nodes": sevenVoters[:4]} {
		t.Run(name, func(t *testing.T) {
			runWeightedCluster(t, func(c *testCluster) {
				if running[0] == witnessNode {
					c.preferWitness()
				}
				leader := c.getGroup(running[0])
				c.crash(subtractNodes(sevenVoters, running)...)
				outcome := c.proposeAsync(leader, 1024)
				if readError, writeError := c.read(leader), <-outcome; readError == nil || writeError == nil {
					t.Errorf("a read returned %v and a write %v, expected two errors", readError, writeError)
				}
				c.expectNoLeader()
			})
		})
	}
}

// The witness is the only member that the quorums {a0, a1, witness} and {b0, b1, witness} share.
func TestRolledBackWeightedWitnessFormsNoQuorumWithTheClusterThatMissedWrites(t *testing.T) {
	for name, restartsB := range map[string]bool{"b is cut off": false, "b restarts": true} {
		t.Run(name, func(t *testing.T) {
			runWeightedCluster(t, func(c *testCluster) {
				c.Partition(nodesOfB, subtractNodes(sevenVoters, nodesOfB))
				time.Sleep(2 * time.Second)
				backup := c.copyDisk(witnessNode)
				c.write(5)
				c.crash(append(slices.Clone(threeNodes), witnessNode)...)
				c.Heal()
				if restartsB {
					c.crash(nodesOfB...)
					c.start(nodesOfB...)
				}
				c.restartWithDisk(witnessNode, backup)
				c.expectNoLeader()
				c.start(threeNodes...)
				c.verify(sevenVoters...)
			})
		})
	}
}

func TestEmptyWeightedWitnessCatchesUpAndRegainsItsVotes(t *testing.T) {
	runWeightedCluster(t, func(c *testCluster) {
		c.crash(witnessNode)
		c.write(600) // The leader truncates its log.
		c.restartWithDisk(witnessNode, vfs.NewCrashableMem())
		c.verify(sevenVoters...)
		c.crash(sevenVoters[2:6]...)
		c.verify(node0, node1, witnessNode)
	})
}

func TestIntersectionMeansThatNoQuorumAvoidsThePeers(t *testing.T) {
	set := VoterSet{Nodes: sevenVoters, IsWitnessWeighted: true}
	isInMask := func(mask int) func(topology.NodeID) bool {
		return func(node topology.NodeID) bool { return mask>>slices.Index(sevenVoters, node)&1 != 0 }
	}
	const maskCount = 1 << 7
	for selfIndex, self := range sevenVoters {
		for replied := range maskCount {
			expected := true
			for quorum := range maskCount {
				expected = expected && (!set.HasQuorum(isInMask(quorum)) || quorum&replied&^(1<<selfIndex) != 0)
			}
			if intersects := set.intersectsQuorums(self, isInMask(replied)); intersects != expected {
				t.Fatalf("intersectsQuorums is %t for %v with the replies %07b, expected %t", intersects, self, replied, expected)
			}
		}
	}
}

// drawVoterSet returns one of the layouts that a control group can have.
func drawVoterSet(random *rand.Rand) VoterSet {
	layouts := [][3]int{{3, 3, 3}, {2, 4, 3}, {2, 2, 3}, {2, 2, 1}, {0, 4, 1}, {0, 3, 1}, {3, 2, 0}, {3, 3, 1}}
	voteCounts := layouts[random.IntN(len(layouts))]
	set := VoterSet{IsWitnessWeighted: voteCounts[2] == WitnessWeight}
	for clusterIndex, cluster := range topology.Clusters {
		for _, index := range random.Perm(5)[:voteCounts[clusterIndex]] {
			set.Nodes = append(set.Nodes, topology.NewNodeID(cluster, index))
		}
	}
	if voteCounts[2] > 0 {
		set.Nodes = append(set.Nodes, topology.NewNodeID(topology.Witness, random.IntN(2)))
	}
	return set
}

// applyRaftChange returns the configuration that the Raft library derives from change.
func applyRaftChange(state raftpb.ConfState, change raftpb.ConfChangeV2) (raftpb.ConfState, error) {
	changer := confchange.Changer{Tracker: tracker.MakeProgressTracker(1, 0)}
	var err error
	if changer.Tracker.Config, changer.Tracker.Progress, err = confchange.Restore(changer, state); err != nil {
		return state, err
	}
	switch _, entersJoint := change.EnterJoint(); {
	case change.LeaveJoint():
		changer.Tracker.Config, _, err = changer.LeaveJoint()
	case entersJoint:
		changer.Tracker.Config, _, err = changer.EnterJoint(false, change.Changes...)
	default:
		changer.Tracker.Config, _, err = changer.Simple(change.Changes...)
	}
	return changer.Tracker.ConfState(), err
}

func TestWeightedChangeToleratesEveryLossThatBothVoterSetsTolerate(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		first, target := drawVoterSet(random), drawVoterSet(random)
		if !first.IsWitnessWeighted && !target.IsWitnessWeighted {
			continue
		}
		current := newMembership(first.Nodes)
		current.wasWitnessWeighted, current.isWitnessWeighted = first.IsWitnessWeighted, first.IsWitnessWeighted
		for {
			change, found := planMembershipChange(current, target, target.Nodes[0], func(topology.NodeID) bool { return true })
			if !found {
				break
			}
			expectedState := require.Value(applyRaftChange(current.toConfState(), change))
			current = current.applyChange(change)
			require.NoError(t, expectedState.Equivalent(current.toConfState()))
			input := decoder{remaining: appendMembership(nil, current)}
			if decoded := input.readMembership(); !reflect.DeepEqual(decoded.toConfState(), current.toConfState()) {
				t.Fatalf("seed %d: decoded %+v, expected %+v", seed, decoded, current)
			}
			for _, site := range allSites {
				for _, further := range append(slices.Clone(current.voters), 0) {
					isRunning := func(node topology.NodeID) bool { return node.GetSite() != site && node != further }
					if first.HasQuorum(isRunning) && target.HasQuorum(isRunning) && !current.hasQuorum(isRunning) {
						t.Fatalf("seed %d: %+v has no quorum without site %v and node %v", seed, current, site, further)
					}
				}
			}
		}
		if _, final := current.getVoterSets(); current.isJoint() || !final.Equal(target) {
			t.Fatalf("seed %d: the changes end at %+v, expected %+v", seed, current, target)
		}
	}
}
