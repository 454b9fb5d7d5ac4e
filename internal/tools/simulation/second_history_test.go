package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// startEmptyVotersFirst uploads the key "secret", and then runs all nodes but b1 and b2 on empty disks. It returns those nodes.
func (f bucketFixture) startEmptyVotersFirst() []*machine {
	f.putResource("secret", "", "content")
	time.Sleep(pastLease)
	for _, m := range f.listMachines(topology.ClusterB)[1:] {
		m.stop(0)
	}
	wiped := slices.Concat(f.listMachines(topology.ClusterA), f.listMachines(topology.ClusterB)[:1], f.listMachines(topology.Witness))
	wipeMachines(wiped)
	for _, m := range wiped {
		m.start()
	}
	time.Sleep(2 * pastLease)
	return wiped
}

func (f bucketFixture) sendToFirstNode(site topology.Site, request s3client.Request) (status int) {
	client := require.Value(s3client.New(f.config.GetEndpoints(site)[0], f.client))
	defer client.CloseIdleConnections()
	var response s3client.Response
	require.NoError(f.t, client.Do(&request, &response))
	return response.Header.StatusCode()
}

func TestIntactNodesNeverJoinASecondHistory(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		wiped := f.startEmptyVotersFirst()
		const bucketCount = 12 // The first repeats the ID of the original bucket, and the rest pass its revision.
		for index := range bucketCount {
			f.sendToFirstNode(topology.ClusterA, s3client.Request{Method: http.MethodPut, Bucket: fmt.Sprint("second", index)})
		}
		f.startStoppedMachines()
		time.Sleep(pastLease)
		if f.sendToFirstNode(topology.ClusterB, s3client.Request{Method: http.MethodGet, Bucket: "second0", Key: "secret"}) == http.StatusOK {
			f.t.Fatal("a bucket of the second history serves an object of the first")
		}
		f.waitForProblem(problem.HistoriesDiffer, true)

		wipeMachines(wiped)
		f.startStoppedMachines()
		time.Sleep(pastLease)
		require.NoError(f.t, f.recoverControlGroup())
		time.Sleep(2 * pastLease)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: "secret"}, http.StatusOK, "the object of the first history")
	})
}

func TestEmptyVotersThatStartFirstServeNoEmptyStore(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.startEmptyVotersFirst()
		var violation error
		if status := f.sendToFirstNode(topology.ClusterA, s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "secret"}); status != http.StatusServiceUnavailable {
			violation = fmt.Errorf("a GET of an acknowledged object has status %d, expected %d", status, http.StatusServiceUnavailable)
		}
		knownbug.ExpectFailure(f.t, "ops-07-empty-start", violation)
	})
}
