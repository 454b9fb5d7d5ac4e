package simulation

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// forceFailoverPastDeletion deletes the public bucket without cluster b's knowledge, calls afterDeletion and forces b.
func (f bucketFixture) forceFailoverPastDeletion(afterDeletion func()) (restartSites func()) {
	const policy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::simulation/*"}}`
	f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(policy)}, http.StatusNoContent, "a PUT")
	f.putResource("old", "", "content")
	time.Sleep(time.Second)
	heal := f.cutRoutes(func(r route) bool {
		return (r.from.GetSite() == topology.ClusterB) != (r.to.GetSite() == topology.ClusterB)
	})
	time.Sleep(pastLease)
	for _, key := range []string{"old", ""} {
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: key}, http.StatusNoContent, "a DELETE")
	}
	afterDeletion()
	stopped := slices.Concat(f.listMachines(topology.ClusterA), f.listMachines(topology.Witness))
	for _, m := range stopped {
		m.stop(0)
	}
	f.forceFailover(topology.ClusterB)
	return func() {
		heal()
		for _, m := range stopped {
			m.start()
		}
		require.NoError(f.t, f.waitUntilReplicated())
		time.Sleep(pastLease)
	}
}

func (d *deployment) waitForProblem(kind problem.Kind, isExpected bool) {
	d.t.Helper()
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		if slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return found.Kind == kind }) != isExpected {
			return fmt.Errorf("the problems are %+v; expected %s: %t", status.Problems, kind, isExpected)
		}
		return nil
	}))
}

func TestRevivedBucketIsDeletedAgain(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceFailoverPastDeletion(func() {})()
		f.requireObjectStatus("", http.StatusNotFound, "the deleted bucket")
	})
}

func TestRevivedBucketYieldsItsNameToItsSuccessor(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceFailoverPastDeletion(func() {
			f.putResource("", "", "")
			f.putResource("new", "", "content")
		})()
		f.requireObjectStatus("new", http.StatusOK, "the successor's object")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Query: "policy="}, http.StatusNotFound, "the policy")
	})
}

func TestRevivedBucketWithUploadsStaysPrivateAndIsReported(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		restartSites := f.forceFailoverPastDeletion(func() {})
		f.putResource("new", "", "content")
		restartSites()
		f.requireObjectStatus("new", http.StatusOK, "the acknowledged upload")
		anonymous := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return f.dialS3(ctx, address) }}
		for _, site := range topology.Clusters {
			response, err := anonymous.RoundTrip(require.Value(http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.config.GetEndpoints(site)[0]+"/simulation/new", nil)))
			require.NoError(f.t, err)
			if require.NoError(f.t, response.Body.Close()); response.StatusCode != http.StatusForbidden {
				f.t.Fatalf("an anonymous GET has status %d on cluster %s, expected 403", response.StatusCode, site)
			}
		}
		f.waitForProblem(problem.BucketRevived, true)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Query: "publicAccessBlock="}, http.StatusNoContent, "a DELETE")
		f.waitForProblem(problem.BucketRevived, false)
	})
}
