package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDenialReportsAPullOnlyToPermittedReaders(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		otherUser, _ := owner.createUser("stranger")
		heal := owner.cutRoutes(isBetweenClusters)
		for key, acl := range map[string]string{"private": "private", "public": "public-read"} {
			upload := s3client.Request{Method: http.MethodPut, Key: key, Body: make([]byte, 2*object.ChunkSize), Headers: []s3client.Header{{Name: "x-amz-acl", Value: acl}}}
			owner.requireStatus(topology.ClusterA, upload, http.StatusOK, "an upload")
		}
		require.Value(owner.operator.Failover(owner.t.Context(), topology.ClusterB))
		owner.setLinkDelay(100 * time.Millisecond) // A body takes more round trips than a pull.
		heal()
		readPullHeader := func(key string) string {
			response := otherUser.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: key}, http.StatusForbidden, "a read of "+key)
			return string(response.Header.Peek("x-epochstore-pulled"))
		}
		for isIncomplete := false; !isIncomplete; time.Sleep(10 * time.Millisecond) {
			runConcurrently(0, func() {
				if header := readPullHeader("private"); header != "" {
					owner.t.Errorf("the 403 for a private key has x-epochstore-pulled %q, expected none", header)
				}
			}, func() { isIncomplete = readPullHeader("public") == "incomplete" })
		}
	})
}

func TestEditRefusesTheDateOfAnUnshippedUpload(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("photo", "", "stale content")
		staleDate := string(f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: "photo"}, http.StatusOK, "a read").Header.Peek("Last-Modified"))
		time.Sleep(5 * time.Second)
		unshippedDate := time.Now().UTC().Format(http.TimeFormat)
		f.failOverWithUnshippedUpload("photo")
		laterDate := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
		for date, expected := range map[string]int{unshippedDate: http.StatusPreconditionFailed, staleDate: http.StatusOK, laterDate: http.StatusOK} {
			headers := []s3client.Header{{Name: "if-unmodified-since", Value: date}, {Name: "x-amz-acl", Value: "public-read"}}
			f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "photo", Query: "acl=", Headers: headers}, expected, "an ACL edit with the date "+date)
		}
		headers := []s3client.Header{
			{Name: "x-amz-copy-source", Value: "simulation/photo"}, {Name: "x-amz-copy-source-if-unmodified-since", Value: unshippedDate},
			{Name: "x-amz-metadata-directive", Value: "REPLACE"},
		}
		f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodPut, Key: "photo", Headers: headers}, http.StatusPreconditionFailed, "a self-copy")
	})
}
