//go:build long

package operation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// expectRefusal runs a command that must fail with a message that contains expected.
func expectRefusal(t *testing.T, cluster *testcluster.Cluster, expected string, arguments ...string) {
	t.Helper()
	if _, err := cluster.TryCommand(arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("%v returned %v, expected an error with %q", arguments, err, expected)
	}
}

func TestAutomaticFailover(t *testing.T) {
	for name, injectFault := range map[string]func(*testcluster.Cluster){
		"killed":   func(cluster *testcluster.Cluster) { cluster.StopCluster(a) },
		"isolated": func(cluster *testcluster.Cluster) { cluster.IsolateCluster(a) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := testcluster.Start(t, devcluster.Options{})
			load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeAnywhere)
			cluster.CutLink()
			load.waitForWrites()
			start := time.Now()
			injectFault(cluster)
			cluster.RequireNoError(cluster.WaitUntilWritable(cluster.NewContext(), b))
			t.Logf("b accepted writes after %v", time.Since(start))
			load.waitForWrites()

			cluster.HealLink()
			cluster.BootCluster(a)
			load.finish()
			cluster.CheckHistory(load.Driver)
			if status := cluster.GetStatus(); status.Epoch != 2 {
				t.Fatalf("the status after the return of a is %+v", status)
			}
		})
	}
}

func TestForcedFailoverStillDrains(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeAnywhere)
	cluster.CutLink()
	load.waitForWrites()
	cluster.KillNode(topology.NewNodeID(witness, 0))
	expectRefusal(t, cluster, "--confirm-stopped a", "failover", "--to", "b", "--force")
	expectRefusal(t, cluster, "are running", "failover", "--to", "b", "--force", "--confirm-stopped", "a")

	cluster.StopCluster(a)
	expectRefusal(t, cluster, "--force", "failover", "--to", "b")
	cluster.RunCommand("failover", "--to", "b", "--force", "--confirm-stopped", "a")
	load.waitForWrites()

	cluster.HealLink()
	cluster.BootCluster(a)
	cluster.RequireNoError(cluster.StartCluster(witness))
	cluster.WaitUntil("epoch 1 is drained", func() bool { return len(cluster.GetStatus().UndrainedEpochs) == 0 })
	cluster.RunCommand("switchover", "--to", "a")
	load.finish()
	cluster.CheckHistory(load.Driver)
}

func TestSwitchoverIsAbortedWhenTheLinkFails(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	cluster.CutLink()
	load.waitForWrites()

	// This is the step of the command that follows its check of the replication lag.
	client, err := operator.Dial(cluster.GetConfig())
	cluster.RequireNoError(err)
	defer client.Close()
	_, err = client.Submit(cluster.NewContext(), control.BeginEpoch{Cluster: b, Reason: control.ReasonSwitchover})
	cluster.RequireNoError(err)
	cluster.WaitUntil("a has a fresh epoch", func() bool { return cluster.GetStatus().Epoch == 3 })

	cluster.HealLink()
	load.finish()
	load.expectNoFailure(t)
	cluster.CheckHistory(load.Driver)
}
