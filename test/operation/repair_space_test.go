//go:build long

package operation

import (
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/storage/compaction"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRepairLeavesNearlyFullDisksWritable(t *testing.T) {
	t.Parallel()
	for name, packAgeSeconds := range map[string]int{"bodies in the log": 3600, "bodies in packs": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, devcluster.Options{NodeCount: 4, SegmentSize: 128 << 10, PackAgeSeconds: packAgeSeconds})
			onA, expected, lost := createObjectBucket(t, cluster), map[string]string{}, topology.NewNodeID(a, 3)
			body := strings.Repeat("x", 48<<10)
			onA.putObjects(expected, "photo", 800, body)
			cluster.WaitUntilDrained()
			if packAgeSeconds > 1 {
				// The uploads have made a compaction cycle due, and no counter shows one that frees nothing. The lost node's
				// successors pack their shards, after which that cycle would free the space for a replica.
				time.Sleep(3 * compaction.PollInterval)
			}
			for _, node := range cluster.ListNodes(a) {
				disk := cluster.GetFileSystem(node)
				disk.Faults.SetCapacity(disk.MeasureUsage() * 100 / 71) // 85% of what the reserve leaves.
			}
			replicaCount := getMember(cluster, lost).ReplicaCount
			cluster.RunCommand("settings", "--repair-delay", "5s")
			cluster.KillNode(lost)
			time.Sleep(12 * time.Second)
			if packAgeSeconds > 1 { // Replicas without bodies are small enough to move.
				expectOutput(t, cluster.RunCommand("status"), "no space for another replica")
				if count := getMember(cluster, lost).ReplicaCount; count != replicaCount {
					t.Errorf("the lost node has %d replicas, expected %d", count, replicaCount)
				}
			}
			onA.putObjects(expected, "during", 10, body)

			cluster.BootCluster(a)
			cluster.WaitUntilHealthy()
			onA.putObjects(expected, "after", 20, body)
			onA.expectObjects(expected)
		})
	}
}
