package simulation

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// forceFailoverPastDeletion deletes the public bucket without cluster b's knowledge, calls afterDeletion and forces b.
func (f bucketFixture) forceFailoverPastDeletion(afterDeletion func()) (restartSites func()) {
	f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(publicReadPolicy)}, http.StatusNoContent, "a PUT")
	f.putResource("old", "", "content")
	heal, startSites := f.forceFailoverPast(func() {
		for _, key := range []string{"old", ""} {
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: key}, http.StatusNoContent, "a DELETE")
		}
		afterDeletion()
	})
	return func() {
		heal()
		startSites()
		require.NoError(f.t, f.waitUntilDrained())
		time.Sleep(pastLease)
	}
}

func (f bucketFixture) requireAnonymousDenial(site topology.Site, key string) {
	f.t.Helper()
	f.requireAnonymousDenialInBucket(site, "simulation", key)
}

func (f bucketFixture) requireAnonymousDenialInBucket(site topology.Site, bucket, key string) {
	f.t.Helper()
	anonymous := http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return f.dialS3(ctx, address) }}
	response, err := anonymous.RoundTrip(require.Value(http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.config.GetEndpoints(site)[0]+"/"+bucket+"/"+key, nil)))
	require.NoError(f.t, err)
	if require.NoError(f.t, response.Body.Close()); response.StatusCode != http.StatusForbidden {
		f.t.Fatalf("an anonymous GET has status %d on cluster %s, expected 403", response.StatusCode, site)
	}
}

func TestRevivedBucketIsDeletedAgain(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.forceFailoverPastDeletion(func() {})()
		f.requireObjectStatus("", http.StatusNotFound, "the deleted bucket")
	})
}

func TestRecreatedBucketUndoesNoDeleteUnderItsName(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		restartSites := f.forceFailoverPastDeletion(func() {
			f.putResource("", "", "")
			upload := s3client.Request{Method: http.MethodPut, Key: "new", Body: []byte("content"), Headers: []s3client.Header{{Name: "x-amz-acl", Value: "public-read"}}}
			f.requireStatus(topology.ClusterA, upload, http.StatusOK, "a public upload")
		})
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "new"}, http.StatusNoContent, "a DELETE")
		restartSites()
		f.requireObjectStatus("new", http.StatusNotFound, "the deleted object")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Query: "policy="}, http.StatusNotFound, "the policy")
		f.waitForProblem(problem.BucketRevived, true)

		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete}, http.StatusNoContent, "the deletion of the revived bucket")
		f.requireObjectStatus("", http.StatusNotFound, "the deleted bucket")
		f.waitForProblem(problem.BucketRevived, false)

		buckets := slices.Collect(require.Value(f.operator.DownloadCatalog(f.t.Context())).IterateBuckets())
		if len(buckets) != 1 || buckets[0].Name != fmt.Sprint("simulation-recovered-", buckets[0].ID) {
			f.t.Fatalf("the buckets are %v, expected only the recovered one", buckets)
		}
		for _, site := range topology.Clusters {
			client, response := require.Value(s3client.New(f.config.GetEndpoints(site)[0], f.client)), new(s3client.Response)
			require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: buckets[0].Name, Key: "new"}, response))
			if client.CloseIdleConnections(); string(response.Body) != "content" {
				f.t.Errorf("the recovered object is %q on cluster %s, expected its content", response.Body, site)
			}
			f.requireAnonymousDenialInBucket(site, buckets[0].Name, "new")
		}
	})
}

func TestRevivedBucketWithUploadsStaysPrivateAndIsReported(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.setLifecycleRule("<Filter></Filter><Expiration><Days>1</Days></Expiration>")
		restartSites := f.forceFailoverPastDeletion(func() {})
		f.putResource("new", "", "content")
		restartSites()
		f.requireObjectStatus("new", http.StatusOK, "the acknowledged upload")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Query: "lifecycle="}, http.StatusNotFound, "the lifecycle rules")
		for _, site := range topology.Clusters {
			f.requireAnonymousDenial(site, "new")
		}
		f.waitForProblem(problem.BucketRevived, true)
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Query: "publicAccessBlock="}, http.StatusNoContent, "a DELETE")
		f.waitForProblem(problem.BucketRevived, false)
	})
}

func TestRevivedBucketKeepsItsOpenUploads(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		restartSites := f.forceFailoverPastDeletion(func() {})
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPost, Key: "video", Query: "uploads="}, http.StatusOK, "a new upload")
		restartSites()
		listing := f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Query: "uploads="}, http.StatusOK, "the listing of uploads")
		if !bytes.Contains(listing.Body, []byte("<Key>video</Key>")) {
			f.t.Errorf("the listing lacks the open upload: %s", listing.Body)
		}
		f.waitForProblem(problem.BucketRevived, true)
	})
}

func TestRevivedBucketIsKeptAfterALaterCreateBucket(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		restartSites := f.forceFailoverPastDeletion(func() {})
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut}, http.StatusOK, "the repeated creation")
		restartSites()
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodHead}, http.StatusOK, "the bucket")
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Query: "policy="}, http.StatusNotFound, "the policy of the deleted bucket")
		f.waitForProblem(problem.BucketRevived, true)
	})
}
