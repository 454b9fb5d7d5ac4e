package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func (f bucketFixture) sendBucketRequest(site topology.Site, method, bucket string) *s3client.Response {
	f.t.Helper()
	client, response := require.Value(s3client.New(f.config.GetEndpoints(site)[0], f.client)), new(s3client.Response)
	defer client.CloseIdleConnections()
	require.NoError(f.t, client.Do(&s3client.Request{Method: method, Bucket: bucket}, response))
	return response
}

func (f bucketFixture) requireBucketStatus(site topology.Site, method, bucket string, expected int) {
	f.t.Helper()
	if response := f.sendBucketRequest(site, method, bucket); response.Header.StatusCode() != expected {
		f.t.Fatalf("%s of bucket %q has status %d on cluster %s, expected %d: %s", method, bucket, response.Header.StatusCode(), site, expected, response.Body)
	}
}

func (f bucketFixture) requireUndrainedEpoch() {
	f.t.Helper()
	if len(require.Value(f.admin.GetStatus(f.t.Context())).UndrainedEpochs) == 0 {
		f.t.Fatal("the status has no undrained epoch, expected one")
	}
}

func (f bucketFixture) waitForEmptyBacklogs() {
	f.t.Helper()
	require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
		for site, cluster := range status.Clusters {
			if cluster.BacklogObjects == nil || *cluster.BacklogObjects > 0 || len(status.UndrainedEpochs) > 0 {
				return fmt.Errorf("cluster %s may have a backlog, with the undrained epochs %v", site, status.UndrainedEpochs)
			}
		}
		return chaos.CheckReplicated(status)
	}))
}

func TestEmptyBucketCanBeDeletedDuringAnOutage(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.stopSites(topology.ClusterA)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		knownbug.ExpectFailure(f.t, "C-3", f.sendBucketRequest(topology.ClusterB, http.MethodDelete, "simulation").CheckStatus())
	})
}

// The old primary still reaches the witness, so it reports which keys it has yet to ship.
func TestBucketWithoutBacklogCanBeDeletedWhileTheLinkIsCut(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "empty", http.StatusOK)
		f.waitForEmptyBacklogs()
		heal := f.cutRoutes(isBetweenClusters)
		f.putResource("unshipped", "", "content")
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		time.Sleep(expiryTimeout)
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "empty", http.StatusNoContent)
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "simulation", http.StatusServiceUnavailable)
		heal()
		f.waitForEmptyBacklogs()
		f.requireObjectStatus("unshipped", http.StatusOK, "the unshipped upload")
	})
}

func TestBucketCreatedDuringAnOutageExpiresAndCanBeDeleted(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.requireBucketStatus(topology.ClusterA, http.MethodDelete, "simulation", http.StatusNoContent)
		f.requireBucketStatus(topology.ClusterA, http.MethodPut, "older", http.StatusOK)
		f.stopSites(topology.ClusterA)
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.requireBucketStatus(topology.ClusterB, http.MethodPut, "simulation", http.StatusOK)
		f.putResource("key", "", "content")
		f.setLifecycleRule("<Filter/><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>")
		time.Sleep(expiryTimeout)
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "simulation", http.StatusNoContent)
		f.requireBucketStatus(topology.ClusterB, http.MethodDelete, "older", http.StatusServiceUnavailable)
		f.startStoppedMachines()
		f.waitForEmptyBacklogs()
		f.requireObjectStatus("", http.StatusNotFound, "the deleted bucket")
	})
}
