//go:build long

package operation

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// member is a row of "node list".
type member struct {
	ID           topology.NodeID `json:"id"`
	ReplicaCount int             `json:"replica_count"`
	IsVoter      bool            `json:"is_voter"`
}

// getMember returns the zero member if id is none.
func getMember(cluster *testcluster.Cluster, id topology.NodeID) member {
	members := runJSONCommand[[]member](cluster, "node", "list")
	if index := slices.IndexFunc(members, func(m member) bool { return m.ID == id }); index >= 0 {
		return members[index]
	}
	return member{}
}

func startNewNode(cluster *testcluster.Cluster, site topology.Site) topology.NodeID {
	node, err := cluster.AddNode(site)
	cluster.RequireNoError(err)
	return node.ID
}

// routeToLastNode sends requests to a2, which these tests leave alone.
func routeToLastNode(*rand.Rand) (topology.Site, int) { return a, 2 }

func TestMembershipChangesFailNoRequest(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	expectRefusal(t, cluster, "failure domains", "node", "remove", "a0")

	added := startNewNode(cluster, a)
	cluster.RunCommand("node", "add", added.String())
	if count := getMember(cluster, added).ReplicaCount; count < 4 {
		t.Fatalf("the added node has %d of 18 replicas", count)
	}
	cluster.RunCommand("node", "remove", "a0")
	cluster.RunCommand("node", "replace", "a1", startNewNode(cluster, a).String())
	cluster.KillNode(topology.NewNodeID(b, 0))
	cluster.RunCommand("node", "replace", "b0", startNewNode(cluster, b).String())
	newWitness := startNewNode(cluster, witness)
	cluster.RunCommand("node", "replace", "witness0", newWitness.String())
	if !getMember(cluster, newWitness).IsVoter {
		t.Fatal("the new witness has no vote")
	}
	cluster.WaitUntil("the removed node has stopped", func() bool { return cluster.GetPID(topology.NewNodeID(a, 0)) == 0 })
	load.finish()
	load.expectNoFailure(t)
	cluster.CheckHistory(load.Driver)

	// The new voters alone decide a failover.
	cluster.StopCluster(a)
	cluster.FailOver(b)
}

// The checker counts a 403, which clients do not retry, as a violation.
func TestRemovedNodeDeniesNoValidKeyWhileItStops(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 4})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, func(random *rand.Rand) (topology.Site, int) { return a, random.IntN(4) })
	cluster.RunCommand("node", "remove", "a3")
	cluster.WaitUntil("the removed node has stopped", func() bool { return cluster.GetPID(topology.NewNodeID(a, 3)) == 0 })
	load.finish()
	cluster.CheckHistory(load.Driver)
}

func TestLostNodeIsReplacedAutomatically(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 4})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	cluster.RunCommand("settings", "--repair-delay", "5s")
	lost := topology.NewNodeID(a, 0)
	cluster.KillNode(lost)
	cluster.WaitUntil("the lost node has no replica and no vote", func() bool { return getMember(cluster, lost) == member{ID: lost} })

	// Every shard has three replicas again, so it survives a second loss.
	cluster.KillNode(topology.NewNodeID(a, 1))
	load.waitForWrites()
	cluster.BootCluster(a)
	cluster.WaitUntil("the returned node has replicas", func() bool { return getMember(cluster, lost).ReplicaCount >= 5 })
	load.finish()
	load.expectNoFailure(t)
	cluster.CheckHistory(load.Driver)
}

func TestPrimarySurvivesTheWitnessAfterALongOutage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	cluster.RunCommand("settings", "--repair-delay", "5s")
	// The votes return to whichever nodes of b boot first.
	countVotersInB := func() (count int) {
		for _, member := range runJSONCommand[[]member](cluster, "node", "list") {
			if member.IsVoter && member.ID.GetSite() == b {
				count++
			}
		}
		return count
	}
	cluster.StopCluster(b)
	cluster.WaitUntil("the votes have left b", func() bool { return countVotersInB() == 0 })
	cluster.StopCluster(witness)
	cluster.RunCommand("user", "create", "ann")

	cluster.BootCluster(b)
	cluster.WaitUntil("the votes have returned", func() bool { return countVotersInB() == 2 })
	load.finish()
	load.expectNoFailure(t)
	cluster.CheckHistory(load.Driver)
}

func TestNodeStaysAfterACancelledRemoval(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	added := startNewNode(cluster, a)
	cluster.RunCommand("node", "add", added.String())
	// While the only target of some of its replicas is down, the node cannot finish leaving.
	kept := topology.NewNodeID(a, 0)
	cluster.KillNode(added)
	cluster.RunCommand("node", "remove", kept.String(), "--no-wait")
	cluster.RunCommand("node", "cancel-removal", kept.String())
	cluster.RequireNoError(cluster.StartCluster(a))
	cluster.RunCommand("node", "add", kept.String()) // It fails for a leaving node, and waits for the moves.
	if count := getMember(cluster, kept).ReplicaCount; count < 4 {
		t.Errorf("the kept node has %d of 18 replicas", count)
	}
	load.finish()
	cluster.CheckHistory(load.Driver)
}
