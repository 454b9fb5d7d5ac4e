//go:build long

package operation

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestIsolatedClusterStopsServingARevokedObject(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	client, transport := cluster.NewClient(cluster.GetEndpoints(a)[0]), cluster.NewTransport()
	transport.DisableKeepAlives = true
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	_, err := client.PutObject(t.Context(), "photos", "key", strings.NewReader("body"), 4, minio.PutObjectOptions{UserMetadata: map[string]string{"x-amz-acl": "public-read"}})
	cluster.RequireNoError(err)
	expectStatus := func(situation string, index int, path string, expected int) {
		t.Helper()
		response, err := (&http.Client{Transport: transport}).Get(cluster.GetEndpoints(a)[index] + path)
		cluster.RequireNoError(err)
		defer response.Body.Close()
		if primary := response.Header.Get("x-epochstore-primary"); response.StatusCode != expected || primary != "" {
			t.Errorf("GET %s %s returned status %d and x-epochstore-primary %q, expected %d and none", path, situation, response.StatusCode, primary, expected)
		}
	}

	cluster.IsolateCluster(a)
	isolatedAt := time.Now()
	cluster.FailOver(b)
	cluster.RequireNoError(cluster.NewClient(cluster.GetEndpoints(b)[0]).RemoveObject(t.Context(), "photos", "key", minio.RemoveObjectOptions{}))
	paused, restarted := topology.NewNodeID(a, 1), topology.NewNodeID(a, 2)
	cluster.RequireNoError(cluster.PauseNode(paused))
	revocation := runJSONCommand[operator.Revocation](cluster, "user", "revoke", cluster.GetConfig().Root.AccessKey)
	if !slices.Contains(revocation.UnreachableNodes, paused) || revocation.ReadsEndAt.Before(isolatedAt.Add(controlrpc.MaxCatalogAge)) {
		t.Errorf("user revoke printed %+v, expected node %s and the end of its reads", revocation, paused)
	}
	cluster.RequireNoError(cluster.ResumeNode(paused))
	expectStatus("before the limit", 0, "/photos/key", http.StatusOK)
	expectStatus("before the limit", 0, "/_epochstore/health/primary", http.StatusServiceUnavailable)
	cluster.KillNode(restarted)
	cluster.BootCluster(a)

	time.Sleep(time.Until(isolatedAt.Add(controlrpc.MaxCatalogAge)))
	expectStatus("after the limit", 0, "/photos/key", http.StatusServiceUnavailable)
	expectStatus("after the limit and a restart", restarted.GetIndex(), "/photos/key", http.StatusServiceUnavailable)
	cluster.RunCommand("allow-stale-reads", "a")
	expectStatus("with the operator's exemption", 0, "/photos/key", http.StatusOK)
}

func TestRestartedNodeRefusesAKeyThatWasRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	client := cluster.NewClient(cluster.GetEndpoints(a)[0])
	cluster.RequireNoError(client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	_, err := client.PutObject(t.Context(), "photos", "key", strings.NewReader("body"), 4, minio.PutObjectOptions{})
	cluster.RequireNoError(err)
	cluster.WaitUntilDrained()
	signed, err := cluster.NewClient(cluster.GetEndpoints(b)[0]).PresignedGetObject(t.Context(), "photos", "key", time.Hour, nil)
	cluster.RequireNoError(err)
	cluster.StopCluster(b)
	cluster.RunCommand("user", "revoke", cluster.GetConfig().Root.AccessKey)

	// The read arrives before the node's first contact with the control group, and waits for it.
	cluster.IsolateCluster(b)
	cluster.BootCluster(b)
	defer time.AfterFunc(300*time.Millisecond, cluster.HealLink).Stop()
	response, err := (&http.Client{Transport: cluster.NewTransport()}).Get(signed.String())
	cluster.RequireNoError(err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusForbidden && response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("GET with the revoked key returned status %d, expected 403 or 503", response.StatusCode)
	}
}
