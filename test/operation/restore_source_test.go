//go:build long

package operation

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// replaceStandbyNodes stops b, starts new nodes, and returns the arguments of the command that rebuilds b on them.
func replaceStandbyNodes(cluster *testcluster.Cluster) []string {
	cluster.StopCluster(b)
	arguments := []string{"rebuild", "b"}
	for range 3 {
		arguments = append(arguments, startNewNode(cluster, b).String())
	}
	return arguments
}

func TestRebuildRefusesAPrimaryWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 5, ManualFailover: true})
	rebuild := replaceStandbyNodes(cluster)
	cluster.KillNode(topology.NewNodeID(a, 3))
	cluster.KillNode(topology.NewNodeID(a, 4))
	expectRefusal(t, cluster, "may hold the last copy", append(rebuild, "--no-wait")...)
	cluster.RunCommand(append(rebuild, "--no-wait", "--write-off")...)
}

func TestRepeatedRebuildReportsOnlyACopyThatServes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ShardCount: 1, ManualFailover: true})
	rebuild := replaceStandbyNodes(cluster)
	cluster.RunCommand(rebuild...)
	expectOutput(t, cluster.RunCommand(rebuild...), "complete copy")
	expectRefusal(t, cluster, "does not belong to cluster b", "rebuild", "b", "a0", "a1", "a2")
	cluster.KillNode(topology.NewNodeID(b, 4))
	cluster.KillNode(topology.NewNodeID(b, 5))
	cluster.WaitUntil("rebuild refuses the members of a cluster that does not serve", func() bool {
		_, err := cluster.TryCommand("rebuild", "b", "b3")
		return err != nil
	})
}

func TestRestoreFromARebuiltPeerKeepsCollectedDeletes(t *testing.T) {
	t.Parallel()
	cluster, expected := testcluster.Start(t, devcluster.Options{ShardCount: 1, ManualFailover: true}), map[string]string{}
	onA := createObjectBucket(t, cluster)
	onA.putObjects(expected, "photo", 20, "first")
	cluster.WaitUntilDrained()
	cluster.KillNode(topology.NewNodeID(a, 2))
	onA.deleteObjects(expected, "photo", 10)
	cluster.WaitUntil("both clusters have collected the tombstones", func() bool {
		output, _ := cluster.TryCommand("inspect", objectBucket, "photo9", "--json")
		return strings.Count(output, `"absent"`) == 2
	})
	cluster.RunCommand(replaceStandbyNodes(cluster)...)
	cluster.RunCommand("switchover", "--to", "b")
	cluster.WaitUntil("epoch 1 is drained", func() bool { return len(cluster.GetStatus().UndrainedEpochs) == 0 })
	cluster.WaitUntil("three new nodes of b are voters", func() bool {
		voterCount := 0
		for _, member := range runJSONCommand[[]member](cluster, "node", "list") {
			if member.IsVoter && member.ID.GetSite() == b {
				voterCount++
			}
		}
		return voterCount == 3
	})
	wipeNodes(cluster, 0, 1)
	cluster.RunCommand("shard", "restore", "a", "--all")
	onA.expectObjects(expected)
	cluster.RunCommand("verify")
}
