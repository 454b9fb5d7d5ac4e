//go:build long

package operation

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const objectBucket = "objects"

// bucketClient is one bucket as a client of one cluster sees it.
type bucketClient struct {
	*testcluster.Cluster
	t      *testing.T
	client *minio.Client
}

func openBucket(t *testing.T, cluster *testcluster.Cluster, site topology.Site) bucketClient {
	return bucketClient{cluster, t, cluster.NewClient(cluster.GetEndpoints(site)[0])}
}

func createObjectBucket(t *testing.T, cluster *testcluster.Cluster) bucketClient {
	created := openBucket(t, cluster, a)
	cluster.RequireNoError(created.client.MakeBucket(t.Context(), objectBucket, minio.MakeBucketOptions{}))
	return created
}

// putObjects uploads body under count keys with prefix, and records them in expected.
func (c bucketClient) putObjects(expected map[string]string, prefix string, count int, body string) {
	c.t.Helper()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		expected[key] = key + body
		_, err := c.client.PutObject(c.t.Context(), objectBucket, key, strings.NewReader(expected[key]), int64(len(expected[key])), minio.PutObjectOptions{})
		c.RequireNoError(err)
	}
}

func (c bucketClient) deleteObjects(expected map[string]string, prefix string, count int) {
	c.t.Helper()
	for index := range count {
		key := fmt.Sprint(prefix, index)
		delete(expected, key)
		c.RequireNoError(c.client.RemoveObject(c.t.Context(), objectBucket, key, minio.RemoveObjectOptions{}))
	}
}

// expectObjects compares the listing and every body with expected.
func (c bucketClient) expectObjects(expected map[string]string) {
	c.t.Helper()
	listedCount := 0
	for listed := range c.client.ListObjects(c.t.Context(), objectBucket, minio.ListObjectsOptions{Recursive: true}) {
		c.RequireNoError(listed.Err)
		reader, err := c.client.GetObject(c.t.Context(), objectBucket, listed.Key, minio.GetObjectOptions{})
		c.RequireNoError(err)
		if body, err := io.ReadAll(reader); err != nil || string(body) != expected[listed.Key] {
			c.t.Fatalf("object %s has the body %.40q and the error %v, expected %.40q", listed.Key, body, err, expected[listed.Key])
		}
		listedCount++
	}
	if listedCount != len(expected) {
		c.t.Fatalf("the bucket has %d objects, expected %d", listedCount, len(expected))
	}
}

func fetchPage(cluster *testcluster.Cluster, url string) (statusCode int, body string) {
	request, err := http.NewRequestWithContext(cluster.NewContext(), http.MethodGet, url, nil)
	cluster.RequireNoError(err)
	request.SetBasicAuth(console.UserName, cluster.GetConfig().Console.Password)
	response, err := cluster.NewTransport().RoundTrip(request)
	cluster.RequireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	cluster.RequireNoError(err)
	return response.StatusCode, string(content)
}

func getClusterStatus(cluster *testcluster.Cluster, site topology.Site) *admin.ClusterStatus {
	return runJSONCommand[admin.Status](cluster, "status").Clusters[site]
}

func expectOutput(t *testing.T, output string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(output, fragment) {
			t.Fatalf("the output lacks %q:\n%s", fragment, output)
		}
	}
}

func TestForcedFailoverWaitsForTheEpochsThatItSkipped(t *testing.T) {
	t.Parallel()
	cluster, expected := testcluster.Start(t, devcluster.Options{}), map[string]string{}
	onA := createObjectBucket(t, cluster)
	cluster.IsolateCluster(a)
	cluster.FailOver(b)
	openBucket(t, cluster, b).putObjects(expected, "photo", 20, "acknowledged in epoch 2")
	cluster.StopCluster(b)
	cluster.StopCluster(witness)
	cluster.RunCommand("failover", "--to", "a", "--force", "--confirm-stopped", "b")

	expectUndrained := func() {
		t.Helper()
		cluster.WaitUntil("epoch 1 is drained", func() bool { return !slices.Contains(cluster.GetStatus().UndrainedEpochs, 1) })
		if undrained := cluster.GetStatus().UndrainedEpochs; !slices.Equal(undrained, []object.Epoch{2}) {
			t.Fatalf("the undrained epochs are %v, expected [2]", undrained)
		}
		if err := onA.client.RemoveBucket(t.Context(), objectBucket); err == nil {
			t.Fatal("DeleteBucket removed a bucket with unshipped objects")
		}
	}
	expectUndrained()
	rebuild := []string{"rebuild", "b"}
	for range 3 {
		rebuild = append(rebuild, startNewNode(cluster, b).String())
	}
	expectRefusal(t, cluster, "--write-off", rebuild...)

	// b reports to the new control group through the witness, but cannot ship.
	cluster.HealLink()
	cluster.CutLink()
	cluster.RequireNoError(cluster.StartCluster(witness))
	cluster.BootCluster(b)
	cluster.WaitUntil("b reports its backlog", func() bool { return cluster.GetStatus().GetBacklog(b) == len(expected) })
	time.Sleep(2 * time.Second)
	expectUndrained()

	cluster.HealLink()
	cluster.WaitUntil("every epoch is drained", func() bool { return len(cluster.GetStatus().UndrainedEpochs) == 0 })
	onA.expectObjects(expected)
}

func TestAutomaticFailoverWaitsForAnOperatorPastTheLagLimit(t *testing.T) {
	t.Parallel()
	cluster, expected := testcluster.Start(t, devcluster.Options{}), map[string]string{}
	expectRefusal(t, cluster, "below 1s", "settings", "--max-failover-lag", "0")
	cluster.RunCommand("settings", "--max-failover-lag", "1s")
	onA := createObjectBucket(t, cluster)
	cluster.CutLink()
	onA.putObjects(expected, "photo", 20, "unshipped")
	time.Sleep(5 * time.Second)
	cluster.StopCluster(a) // The control leader is one of its nodes.

	cluster.WaitUntil("the failover is blocked", func() bool { return getClusterStatus(cluster, a).IsFailoverBlocked })
	status := getClusterStatus(cluster, a)
	if reported := status.LastReportedBacklog; status.BacklogObjects != nil || reported.Objects != 20 || reported.AgeSeconds <= 1 || reported.ReportedAt.IsZero() {
		t.Fatalf("the backlog of a is %v and was last reported as %+v, expected unknown and 20 objects older than 1 s", status.BacklogObjects, reported)
	}
	expectOutput(t, cluster.RunCommand("status"), "Epoch 1, primary a", "last reported", "20 objects", "failover --to b")
	node, err := cluster.GetConfig().FindNode(topology.NewNodeID(b, 0))
	cluster.RequireNoError(err)
	cluster.WaitUntil("the metric is set", func() bool {
		_, metrics := fetchPage(cluster, "http://"+node.AdminAddress+"/metrics")
		return strings.Contains(metrics, `epochstore_failover_blocked{node="b0",site="b"} 1`)
	})

	expectOutput(t, cluster.RunCommand("failover", "--to", "b"), "epoch 2", "last reported", "20 objects")
	cluster.WaitUntil("the alert has ended", func() bool { return !getClusterStatus(cluster, a).IsFailoverBlocked })
	cluster.HealLink()
	cluster.BootCluster(a)
	cluster.WaitUntilDrained()
	openBucket(t, cluster, b).expectObjects(expected)
}
