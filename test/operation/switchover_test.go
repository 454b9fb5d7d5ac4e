package operation

import (
	"math/rand/v2"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSwitchoverFailsNoRequest(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	testSwitchover(t, cluster, cluster.GetEndpoint())
}

// testSwitchover switches to b and back under load on endpoint, which follows the primary.
func testSwitchover(t *testing.T, cluster *testcluster.Cluster, endpoint string) {
	kinds := []history.Kind{
		history.Put, history.PutWithMetadata, history.MultipartPut, history.Copy, history.Delete, history.BatchDelete,
		history.PutTags, history.PutACL, history.ReplaceHeaders, history.Get, history.Head, history.GetTags,
	}
	driver := cluster.NewDriverFor(map[topology.Site][]string{a: {endpoint}, b: {endpoint}}, a)
	load := startLoad(t, cluster, driver, kinds, func(*rand.Rand) (topology.Site, int) { return a, 0 })
	for index, target := range []topology.Site{b, a} {
		cluster.RunCommand("switchover", "--to", target.String())
		if status := cluster.GetStatus(); status.Primary != target || int(status.Epoch) != index+2 || len(status.UndrainedEpochs) > 0 {
			t.Fatalf("the status after the switchover to %s is %+v", target, status)
		}
		load.waitForWrites()
	}
	load.finish()
	load.expectNoFailure(t)
	for operation := range driver.GetHistory().All() {
		if !operation.IsDrained {
			t.Fatalf("a reply names an undrained epoch: %v", operation)
		}
	}
	report := history.Check(driver.GetHistory(), history.Options{SearchLinearizations: true, SkipFinalState: true})
	cluster.RequireNoError(report.GetError())
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
}

func TestSwitchoverChangesNothingWhileTheLinkIsCut(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{})
	driver := cluster.NewDriver(a)
	cluster.CutLink()
	if operation := driver.Execute(workload.Request{Kind: history.Put, Cluster: a}); !operation.IsAcknowledgedWrite() {
		t.Fatalf("a write during the cut failed: %v", &operation)
	}
	if _, err := cluster.TryCommand("switchover", "--to", "b", "--timeout", "2s"); err == nil || cluster.GetStatus().Epoch != 1 {
		t.Fatalf("the switchover returned %v, and the status is %+v", err, cluster.GetStatus())
	}
}
