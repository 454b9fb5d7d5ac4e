package simulation

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// expiryTimeout covers several runs of the task that applies lifecycle rules.
const expiryTimeout = 20 * time.Second

// bucketFixture is a deployment of one shard with one bucket.
type bucketFixture struct {
	*deployment
	client s3client.Options
}

func runBucketTest(t *testing.T, test func(bucketFixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		d.newDriver(drawBodySize)
		test(bucketFixture{d, d.makeWorkloadOptions("", nil).Client})
	})
}

func (f bucketFixture) requireStatus(site topology.Site, request s3client.Request, expected int, description string) *s3client.Response {
	f.t.Helper()
	client, err := s3client.New(f.config.GetEndpoints(site)[0], f.client)
	require.NoError(f.t, err)
	defer client.CloseIdleConnections()
	var response s3client.Response
	request.Bucket = "simulation"
	if require.NoError(f.t, client.Do(&request, &response)); response.Header.StatusCode() != expected {
		f.t.Fatalf("%s has status %d on cluster %s, expected %d: %s", description, response.Header.StatusCode(), site, expected, response.Body)
	}
	return &response
}

func (f bucketFixture) putResource(key, query, body string) {
	f.t.Helper()
	f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodPut, Key: key, Query: query, Body: []byte(body)}, http.StatusOK, "a PUT")
}

func (f bucketFixture) setLifecycleRule(elements string) {
	f.putResource("", "lifecycle=", "<LifecycleConfiguration><Rule><Status>Enabled</Status>"+elements+"</Rule></LifecycleConfiguration>")
}

func (f bucketFixture) requireObjectStatus(key string, expected int, description string) {
	f.t.Helper()
	for _, site := range topology.Clusters {
		f.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: key}, expected, description)
	}
}

func TestLifecycleWaitsForTheDrain(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("replaced", "", "old")
		f.putResource("expired", "", "old")
		time.Sleep(time.Second)
		f.requireObjectStatus("replaced", http.StatusOK, "the replicated object")
		heal := f.cutRoutes(isBetweenClusters)
		f.putResource("replaced", "", "too large for the rule")
		_, err := f.operator.Failover(f.t.Context(), topology.ClusterB)
		require.NoError(f.t, err)
		f.setLifecycleRule("<Filter><ObjectSizeLessThan>4</ObjectSizeLessThan></Filter><Expiration><Date>1999-01-01T00:00:00Z</Date></Expiration>")
		time.Sleep(expiryTimeout)
		heal()
		require.NoError(f.t, f.waitUntilReplicated())
		time.Sleep(expiryTimeout)
		f.requireObjectStatus("replaced", http.StatusOK, "the unshipped upload")
		f.requireObjectStatus("expired", http.StatusNotFound, "the expired object")
	})
}

func TestLifecycleIgnoresAMinorityOfWrongClocks(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		runWithClocksAhead := func(machines []*machine) {
			for _, offset := range []time.Duration{72 * time.Hour, 0} {
				for _, m := range machines {
					m.clockOffset.Store(int64(offset))
				}
				time.Sleep(expiryTimeout)
			}
		}
		f.putResource("key", "", "content")
		f.setLifecycleRule("<Filter/><Expiration><Days>1</Days></Expiration>")
		runWithClocksAhead(f.listMachines(topology.ClusterA))
		f.requireObjectStatus("key", http.StatusOK, "an object that is due only by the primary's clocks")
		runWithClocksAhead(f.machines)
		f.requireObjectStatus("key", http.StatusNotFound, "an object that is due by every clock")
	})
}
