//go:build long

package operation

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// startSuccessors starts an empty node on the ports of each node of a, and
// returns the arguments of the command that rebuilds a on them.
func startSuccessors(cluster *testcluster.Cluster) []string {
	arguments := []string{"rebuild", "a"}
	for line := range strings.Lines(cluster.RunCommand("node", "create", "--succeed", "a0,a1,a2")) {
		arguments = append(arguments, strings.Fields(line)[0])
	}
	cluster.RequireNoError(cluster.ReloadConfig())
	for _, name := range arguments[2:] {
		id, err := topology.ParseNodeID(name)
		cluster.RequireNoError(err)
		cluster.RequireNoError(cluster.StartNode(id))
	}
	return arguments
}

// checkRebuiltHistory is CheckHistory for a history in which epoch 1 was written off.
func checkRebuiltHistory(cluster *testcluster.Cluster, driver *workload.Driver) {
	cluster.WaitUntilDrained()
	cluster.RequireNoError(driver.ReadFinalState(cluster.NewContext(), 8))
	report := history.Check(driver.GetHistory(), history.Options{SearchLinearizations: true, AbandonedEpochs: []object.Epoch{1}})
	cluster.RequireNoError(report.GetError())
	cluster.RunCommand("verify")
}

func TestRebuildADestroyedPrimary(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeAnywhere)
	cluster.CutLink()
	load.waitForWrites()
	cluster.StopCluster(a)
	cluster.FailOver(b)
	load.waitForWrites()

	rebuild := startSuccessors(cluster)
	expectRefusal(t, cluster, "--write-off", rebuild...)
	cluster.RunCommand(append(rebuild, "--write-off", "--no-wait")...)
	// The link is still cut, so the copy cannot be complete.
	expectRefusal(t, cluster, "rebuilt", "failover", "--to", "a")
	if operation := load.Execute(workload.Request{Kind: history.Get, Cluster: a}); operation.Outcome != history.Refused {
		t.Fatalf("a cluster without a complete copy answered: %v", &operation)
	}
	cluster.HealLink()
	if output := cluster.RunCommand(rebuild...); !strings.Contains(output, "Abandoned epochs: [1]") {
		t.Fatalf("rebuild printed %q", output)
	}
	expectRefusal(t, cluster, "abandoned", "drain-report", "1")
	cluster.RunCommand("switchover", "--to", "a")
	load.finish()
	checkRebuiltHistory(cluster, load.Driver)
}

func TestRetiredClusterStopsWhenItReturns(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	retired := cluster.ListNodes(b)
	cluster.StopCluster(b)
	rebuild := []string{"rebuild", "b"}
	for range retired {
		rebuild = append(rebuild, startNewNode(cluster, b).String())
	}
	cluster.RunCommand(rebuild...)
	for _, id := range retired {
		cluster.RequireNoError(cluster.StartNode(id))
		cluster.WaitUntil("the retired node has stopped", func() bool { return cluster.GetPID(id) == 0 })
	}
	load.finish()
	load.expectNoFailure(t)
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
}

func TestClusterRestoredFromOldDisksDoesNotServe(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeAnywhere)
	nodes := cluster.ListNodes(a)
	cluster.StopCluster(a)
	for _, id := range nodes {
		cluster.RequireNoError(cluster.CopyDisk(id))
	}
	cluster.BootCluster(a)
	// These writes span several of the intervals at which nodes report their log positions.
	for range 25 {
		load.waitForWrites()
	}
	cluster.StopCluster(a)
	for _, id := range nodes {
		cluster.RequireNoError(cluster.RollBackDisk(id))
	}
	restoredAt := load.GetHistory().GetTime()
	cluster.BootCluster(a)
	cluster.WaitUntil("b has taken over", func() bool { return cluster.GetStatus().Primary == b })
	load.waitForWrites()
	expectRefusal(t, cluster, "can serve only 0", "failover", "--to", "a")
	for operation := range load.GetHistory().All() {
		if operation.Start > restoredAt && operation.Cluster == a && operation.Outcome.IsAnswer() {
			t.Fatalf("the restored cluster answered: %v", operation)
		}
	}

	cluster.StopCluster(a)
	cluster.RunCommand(append(startSuccessors(cluster), "--write-off")...)
	load.finish()
	checkRebuiltHistory(cluster, load.Driver)
}
