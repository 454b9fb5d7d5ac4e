//go:build long

package operation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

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
			for _, node := range cluster.ListNodes(a) {
				disk := cluster.GetFileSystem(node)
				disk.Faults.SetCapacity(disk.MeasureUsage() * 100 / 71) // 85% of what the reserve leaves.
			}
			cluster.RunCommand("settings", "--repair-delay", "5s")
			cluster.KillNode(lost)
			time.Sleep(12 * time.Second)
			putObjects := onA.putObjects
			if packAgeSeconds > 1 {
				// Logs that fill their disks are packed at any age, and a replica moves once that has freed its space.
				putObjects = onA.putObjectsWhileFreeingSpace
			}
			putObjects(expected, "during", 10, body)

			cluster.BootCluster(a)
			cluster.WaitUntilHealthy()
			putObjects(expected, "after", 20, body)
			onA.expectObjects(expected)
		})
	}
}

func TestRepairMovesNoReplicaToDisksWithoutSpace(t *testing.T) {
	t.Parallel()
	// The log is a single segment, which no task can free. Its 58 MB make a replica and the headroom take 17 MB.
	const segmentSize, freeBytes = 64 << 20, 14 << 20
	cluster := testcluster.Start(t, devcluster.Options{NodeCount: 4, SegmentSize: segmentSize, PackAgeSeconds: 1})
	onA, expected, lost := createObjectBucket(t, cluster), map[string]string{}, topology.NewNodeID(a, 3)
	body := strings.Repeat("x", 48<<10)
	onA.putObjects(expected, "photo", 1600, body)
	cluster.WaitUntilDrained()
	time.Sleep(6 * time.Second) // Packing takes its space before the disks are measured.
	for _, node := range cluster.ListNodes(a) {
		disk := cluster.GetFileSystem(node)
		disk.Faults.SetCapacity((disk.MeasureUsage() + freeBytes) * 6 / 5) // The reserve is a sixth.
	}
	replicaCount := getMember(cluster, lost).ReplicaCount
	cluster.RunCommand("settings", "--repair-delay", "5s")
	cluster.KillNode(lost)
	time.Sleep(12 * time.Second)
	expectOutput(t, cluster.RunCommand("status"), "no space for another replica")
	if count := getMember(cluster, lost).ReplicaCount; count != replicaCount {
		t.Errorf("the lost node has %d replicas, expected %d", count, replicaCount)
	}
	onA.putObjects(expected, "during", 10, body)

	cluster.BootCluster(a)
	cluster.WaitUntilHealthy()
	onA.putObjects(expected, "after", 20, body)
	onA.expectObjects(expected)
}

// putObjectsWhileFreeingSpace is putObjects, but repeats an upload that gets the SlowDown of disks that are freeing space.
func (c bucketClient) putObjectsWhileFreeingSpace(expected map[string]string, prefix string, count int, body string) {
	c.t.Helper()
	startedAt := time.Now()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		expected[key] = key + body
		for {
			_, err := c.client.PutObject(c.t.Context(), objectBucket, key, strings.NewReader(expected[key]), int64(len(expected[key])), minio.PutObjectOptions{})
			if err == nil || !strings.Contains(err.Error(), "freeing space") || time.Since(startedAt) > testcluster.Timeout {
				c.RequireNoError(err)
				break
			}
		}
	}
	c.t.Logf("%d uploads took %v", count, time.Since(startedAt))
}
