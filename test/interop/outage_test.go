//go:build interop

package interop

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestOutageNeitherLosesNorPublishesObjects(t *testing.T) {
	runOutage(t, topology.ClusterA, func(*testcluster.Cluster) {})
}

func TestOutageWithSecondFailoverDuringTheDrain(t *testing.T) {
	runOutage(t, topology.ClusterB, func(cluster *testcluster.Cluster) {
		var backlog int
		cluster.WaitUntil("a reports its backlog", func() bool {
			backlog = cluster.GetStatus().GetBacklog(topology.ClusterA)
			return backlog > 0
		})
		cluster.SetLinkRate(1 << 20) // Small objects pass, and large ones take many seconds.
		cluster.HealLink()
		cluster.WaitUntil("a third of the backlog has drained", func() bool {
			remaining := cluster.GetStatus().GetBacklog(topology.ClusterA)
			return remaining >= 0 && remaining <= backlog*2/3
		})
		cluster.CutLink()
		cluster.FailOver(topology.ClusterA)
		if undrained := cluster.GetStatus().UndrainedEpochs; !slices.Contains(undrained, 1) {
			t.Fatalf("the undrained epochs after the second failover are %v, expected epoch 1", undrained)
		}
		cluster.SetLinkRate(0)
	})
}

// runOutage runs the phases of boto3_outage.py, with the clock of fastCluster 30 s ahead.
// It calls interruptDrain once the old primary is back and the link is still cut.
func runOutage(t *testing.T, fastCluster topology.Site, interruptDrain func(*testcluster.Cluster)) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	cluster.RunCommand("compact") // The next erasure, which removes purged keys from the drain list, is then hours away.
	cluster.SetClockOffset(fastCluster, 30*time.Second)
	s := newSession(t, cluster, cluster.GetEndpoint(), t.TempDir(), "outage")
	runPhase := func(phase string) {
		cluster.WaitUntilRoutedTo(s.endpoint, cluster.GetStatus().Primary)
		s.runProgram(nil, "python3", filepath.Join("testdata", "boto3_outage.py"), testcluster.GetBinary(t), s.bucket, phase)
	}
	runPhase("replicate")
	cluster.WaitUntilDrained()
	cluster.CutLink()
	time.Sleep(time.Second) // Overwrites within one second may share a date.
	runPhase("change_old_primary")
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	runPhase("change_new_primary")
	cluster.BootCluster(topology.ClusterA)
	interruptDrain(cluster)
	cluster.HealLink()
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
	runPhase("check_result")

	cluster.RunCommand("settings", "--retention", "1s")
	cluster.WaitUntil("the drain log and the retained copies have expired", func() bool {
		output, err := cluster.TryCommand("drain-report", "1", "--list")
		return err == nil && output == ""
	})
}
