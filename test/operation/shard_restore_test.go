//go:build long

package operation

import (
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// wipeNodes returns the nodes of a with the given indexes with empty disks, all at once.
func wipeNodes(cluster *testcluster.Cluster, indexes ...int) {
	for _, index := range indexes {
		cluster.KillNode(topology.NewNodeID(a, index))
		cluster.RequireNoError(cluster.WipeNode(topology.NewNodeID(a, index)))
	}
	cluster.BootCluster(a)
}

func waitForShardHealth(cluster *testcluster.Cluster, expectedCode int) {
	cluster.WaitUntil("the shard health check of a answers "+http.StatusText(expectedCode), func() bool {
		statusCode, _ := fetchPage(cluster, cluster.GetEndpoints(a)[0]+"/_epochstore/health/shards")
		return statusCode == expectedCode
	})
}

func TestPrimaryWithADeadShardFailsOverAndIsRestored(t *testing.T) {
	t.Parallel()
	cluster, expected := testcluster.Start(t, devcluster.Options{NodeCount: 5, ShardCount: 5}), map[string]string{}
	onA, onB := createObjectBucket(t, cluster), openBucket(t, cluster, b)
	onA.putObjects(expected, "photo", 60, "first")
	onA.putObjects(expected, "video", 6, strings.Repeat("v", object.ChunkSize))
	cluster.WaitUntilDrained()
	expectRefusal(t, cluster, "either --all or", "shard", "restore", "a")
	expectRefusal(t, cluster, "shard count of 5", "shard", "restore", "a", "5")
	expectOutput(t, cluster.RunCommand("shard", "restore", "a", "--all", "--write-off"), "None of the selected shards")

	wipeNodes(cluster, 3, 4)
	waitForShardHealth(cluster, http.StatusServiceUnavailable)
	cluster.RequireNoError(cluster.WaitUntilWritable(cluster.NewContext(), b))
	expectOutput(t, cluster.RunCommand("status"), "Shards [2 3] of a are unavailable", "shard restore a --all")
	onB.deleteObjects(expected, "photo", 30)
	onB.putObjects(expected, "photo", 15, "second")

	expectRefusal(t, cluster, "--write-off", "shard", "restore", "a", "--all")
	expectOutput(t, cluster.RunCommand("shard", "restore", "a", "--all", "--write-off"), "Epoch 1 is written off on shards [2 3]")
	waitForShardHealth(cluster, http.StatusOK)
	onA.expectObjects(expected)
	cluster.RunCommand("switchover", "--to", "a")
	onA.putObjects(expected, "photo", 10, "third")
	cluster.WaitUntilDrained()
	onB.expectObjects(expected)
	cluster.RunCommand("verify")
	expectOutput(t, cluster.RunCommand("drain-report", "1"), "Epoch 1, a -> b: abandoned", "omits the changes that were lost")
}

func TestRestoreFromAnOldReplicaKeepsCollectedDeletes(t *testing.T) {
	t.Parallel()
	cluster, expected := testcluster.Start(t, devcluster.Options{ShardCount: 1, ManualFailover: true}), map[string]string{}
	onA, survivor := createObjectBucket(t, cluster), topology.NewNodeID(a, 2)
	onA.putObjects(expected, "photo", 40, "first")
	cluster.WaitUntilDrained()
	cluster.KillNode(survivor)
	onA.putObjects(expected, "photo", 30, "second")
	onA.putObjects(expected, "new", 10, "second")
	onA.deleteObjects(expected, "photo", 20)
	cluster.WaitUntilDrained()
	cluster.WaitUntil("both clusters have collected the tombstones", func() bool {
		output, _ := cluster.TryCommand("inspect", objectBucket, "photo19", "--json")
		return strings.Count(output, `"absent"`) == 2
	})

	cluster.CutLink()
	wipeNodes(cluster, 0, 1)
	cluster.RunCommand("shard", "restore", "a", "0", "--write-off", "--no-wait")
	if _, err := onA.client.StatObject(t.Context(), objectBucket, "photo0", minio.StatObjectOptions{}); minio.ToErrorResponse(err).StatusCode != http.StatusServiceUnavailable {
		t.Fatalf("a read before the reconciliation returned %v, expected 503", err)
	}
	cluster.HealLink()
	cluster.RunCommand("shard", "restore", "a", "--all")
	onA.expectObjects(expected)

	// Versions of epoch 1 would lose to those that the survivor never saw.
	onA.putObjects(expected, "new", 10, "third")
	cluster.WaitUntilDrained()
	openBucket(t, cluster, b).expectObjects(expected)
	cluster.RunCommand("verify")
}
