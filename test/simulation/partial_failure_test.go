package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// linkFailureTimeout covers the detection of a failed link and the transfer of a leadership.
const linkFailureTimeout = 8 * time.Second

func runPartialFailureTest(t *testing.T, nodeCount int, repairDelay time.Duration, test func(bucketFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: nodeCount, shardCount: 1, repairDelay: repairDelay, hasAutomaticFailover: true})
		d.newDriver(drawBodySize)
		test(bucketFixture{d, d.makeWorkloadOptions("", nil).Client})
	})
}

// cutLinks cuts node, in both directions, from the nodes that isSelected accepts.
func (d *deployment) cutLinks(node topology.NodeID, isSelected func(topology.NodeID) bool) (heal func()) {
	return d.cutRoutes(func(r route) bool {
		return (r.from == node && isSelected(r.to)) || (r.to == node && isSelected(r.from))
	})
}

func (d *deployment) blockIncomingConnections(m *machine) {
	d.blockedNode.Store(uint32(m.id))
	d.network.ResetHost(m.id)
}

// findShardLeader returns the leader at site of the only shard, or zero.
func (d *deployment) findShardLeader(site topology.Site) topology.NodeID {
	for _, node := range require.Value(d.admin.GetStatus(d.t.Context())).Nodes {
		if node.ID.GetSite() == site && node.LedShards > 0 {
			return node.ID
		}
	}
	return 0
}

func (d *deployment) requireEpoch(expected int) {
	d.t.Helper()
	if c := require.Value(d.operator.Refresh(d.t.Context())); int(c.Epoch) != expected || c.Pending != nil {
		d.t.Fatalf("the epoch is %d with %+v pending, expected %d", c.Epoch, c.Pending, expected)
	}
}

func TestShardShipsWhileItsPreferredLeaderLacksLinks(t *testing.T) {
	a0, b0 := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterB, 0)
	for name, isCut := range map[string]func(topology.NodeID) bool{
		"to both other sites":  func(node topology.NodeID) bool { return node.GetSite() != topology.ClusterA },
		"to the other cluster": func(node topology.NodeID) bool { return node.GetSite() == topology.ClusterB },
		"to the other leader":  func(node topology.NodeID) bool { return node == b0 },
	} {
		t.Run(name, func(t *testing.T) {
			runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
				t, heal := f.t, f.cutLinks(a0, isCut)
				time.Sleep(linkFailureTimeout)
				leader := f.findShardLeader(topology.ClusterA)
				for index := range 4 { // The leadership must not return meanwhile.
					request := s3client.Request{Method: http.MethodPut, Key: fmt.Sprint("key", index), Body: []byte("content")}
					if status := f.sendToNode(1, request).Header.StatusCode(); status != http.StatusOK {
						t.Fatalf("an upload through a1 has status %d, expected 200", status)
					}
					time.Sleep(4 * time.Second)
					status := require.Value(f.admin.GetStatus(t.Context()))
					if current := f.findShardLeader(topology.ClusterA); !status.IsSettled() || current != leader {
						t.Fatalf("%s leads, expected %s; unsettled: %v", current, leader, status.ListUnsettled())
					}
				}
				f.requireEpoch(1)
				heal()
				time.Sleep(2 * linkFailureTimeout)
				if leader := f.findShardLeader(topology.ClusterA); leader != a0 {
					t.Errorf("%s leads after the repair of the links, expected a0", leader)
				}
			})
		})
	}
}

func TestFailuresThatAffectAllReplicasMoveNoLeader(t *testing.T) {
	runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
		a0 := topology.NewNodeID(topology.ClusterA, 0)
		getTerm := func() uint64 { return require.Value(f.operator.GetInventory(f.t.Context(), a0)).Statuses[0].Term }
		expected := getTerm()
		for _, isolated := range [][]*machine{f.listMachines(topology.ClusterB)[:1], f.listMachines(topology.ClusterB), f.listMachines(topology.ClusterA)[2:]} {
			heal := (&injector{deployment: f.deployment}).isolate(isolated)
			time.Sleep(linkFailureTimeout)
			heal()
			time.Sleep(linkFailureTimeout)
		}
		if term := getTerm(); term != expected {
			f.t.Errorf("the shard has term %d, expected %d", term, expected)
		}
	})
}

func TestEveryGatewayServesDespiteAFailedLinkInItsCluster(t *testing.T) {
	runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
		nodes := f.listMachines(topology.ClusterA)
		f.cutLinks(nodes[0].id, func(node topology.NodeID) bool { return node == nodes[2].id })
		time.Sleep(2 * linkFailureTimeout)
		for index := range nodes {
			if status := f.sendToNode(index, s3client.Request{Method: http.MethodPut, Key: "key", Body: []byte("content")}).Header.StatusCode(); status != http.StatusOK {
				f.t.Errorf("an upload through %s has status %d, expected 200", nodes[index].id, status)
			}
		}
	})
}

func TestVotesReturnBesideANodeThatAcceptsNoConnection(t *testing.T) {
	runPartialFailureTest(t, 3, shortRepairDelay, func(f bucketFixture) {
		standby := f.listMachines(topology.ClusterB)
		heal := (&injector{deployment: f.deployment}).isolate(standby)
		require.Value(f.operator.WaitUntil(newRecoveryContext(f.t), func(c *control.Configuration) bool {
			return !c.IsWitnessWeighted && len(c.DepartingVoters) == 0
		}))
		f.blockIncomingConnections(standby[1])
		time.Sleep(3 * time.Second) // The dials in progress time out.
		heal()
		time.Sleep(linkFailureTimeout)
		if !f.hasProblemDetail("No link to a0, a1, a2, b0, b2, witness0: b1.") {
			f.t.Errorf("the problems are %+v, expected the links of b1", require.Value(f.admin.GetStatus(f.t.Context())).Problems)
		}
		f.stopSites(topology.ClusterA)
		time.Sleep(15 * time.Second)
		f.requireEpoch(2)
	})
}

func TestReplicaThatReceivesNothingIsReportedAndRepaired(t *testing.T) {
	runPartialFailureTest(t, 4, 10*time.Second, func(f bucketFixture) {
		time.Sleep(10 * time.Second) // The start of a cluster counts as its return.
		blocked := f.listMachines(topology.ClusterA)[1]
		f.blockIncomingConnections(blocked)
		time.Sleep(3 * time.Second)
		status := require.Value(f.admin.GetStatus(f.t.Context()))
		if counts := status.Clusters[topology.ClusterA].ShardsByCopyCount; counts[2] != 1 {
			f.t.Errorf("the shards by copy count are %v, expected one shard with 2 copies", counts)
		}
		if !slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return found.Kind == problem.ControlVotesMissing }) {
			f.t.Errorf("the problems are %+v, expected %s", status.Problems, problem.ControlVotesMissing)
		}
		require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
			if node := status.Nodes[1]; node.AssignedReplicas > 0 || node.IsControlVoter || status.Clusters[topology.ClusterA].DegradedShards > 0 {
				return fmt.Errorf("the replica or the vote of %s has not moved: %+v", node.ID, status.Problems)
			}
			return nil
		}))
	})
}

func TestStatusReportsAStandbyThatCannotReachTheWitness(t *testing.T) {
	runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
		heal := f.cutLinks(topology.NewNodeID(topology.Witness, 0), func(node topology.NodeID) bool { return node.GetSite() == topology.ClusterB })
		f.waitForProblem(problem.NodeLinksDown, true)
		heal()
		f.waitForProblem(problem.NodeLinksDown, false)
	})
}

// delayClusterLink sets the one-way delay between the clusters. The witness stays close to both.
func (d *deployment) delayClusterLink(delay time.Duration) {
	for _, r := range d.listRoutes(func(r route) bool { return transport.AreInOppositeClusters(r.from, r.to) }) {
		d.network.SetDelay(r.from, r.to, delay)
	}
}

func TestDistantVotersDoNotCountAsLagging(t *testing.T) {
	runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
		f.delayClusterLink(600 * time.Millisecond)
		for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			f.putResource("key", "", "content")
			if f.hasProblemDetail("Silent or behind") {
				f.t.Fatal("status reports lagging voters at a round trip of 1.2 s")
			}
		}
	})
}

func TestFlappingLinkStopsMovingTheLeadership(t *testing.T) {
	runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
		a0, b1 := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterB, 1)
		flapLink := func(cycleCount int) (term uint64) {
			for range cycleCount {
				heal := f.cutLinks(a0, func(node topology.NodeID) bool { return node == b1 })
				time.Sleep(linkFailureTimeout)
				heal()
				time.Sleep(4 * time.Second)
			}
			return require.Value(f.operator.GetInventory(f.t.Context(), a0)).Statuses[0].Term
		}
		expected := flapLink(3)
		if term := flapLink(3); term != expected {
			f.t.Errorf("the shard has term %d after three more cycles, expected %d", term, expected)
		}
		time.Sleep(3 * linkFailureTimeout)
		if leader := f.findShardLeader(topology.ClusterA); leader != a0 {
			f.t.Errorf("%s leads after the repair of the link, expected a0", leader)
		}
	})
}

// Heavy packet loss between the clusters fails one link after another. Here none of them is the link that the shard ships on.
func TestLinksThatFailInTurnStopMovingTheLeadership(t *testing.T) {
	runPartialFailureTest(t, 3, control.DefaultRepairDelay, func(f bucketFixture) {
		a0, b1 := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterB, 1)
		failLinksInTurn := func(cycleCount int) (term uint64) {
			for range cycleCount {
				heal := f.cutLinks(f.findShardLeader(topology.ClusterA), func(node topology.NodeID) bool { return node == b1 })
				time.Sleep(linkFailureTimeout)
				heal()
				time.Sleep(2 * time.Second)
			}
			return require.Value(f.operator.GetInventory(f.t.Context(), a0)).Statuses[0].Term
		}
		if expected, term := failLinksInTurn(4), failLinksInTurn(2); term != expected {
			f.t.Errorf("the shard has term %d after two more cycles, expected %d", term, expected)
		}
		leader := f.findShardLeader(topology.ClusterA)
		f.cutLinks(leader, func(node topology.NodeID) bool { return node == b1 })
		time.Sleep(26 * time.Second)
		if f.findShardLeader(topology.ClusterA) == leader {
			f.t.Errorf("%s still leads 26 s after its link to b1 failed permanently", leader)
		}
	})
}
