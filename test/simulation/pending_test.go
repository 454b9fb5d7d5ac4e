package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestIncompletePullAppliesRevocationAndConditions(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		otherUser, _ := owner.createUser("stranger")
		upload := s3client.Request{Method: http.MethodPut, Key: "photo", Headers: []s3client.Header{{Name: "x-amz-acl", Value: "public-read"}}}
		etag := string(owner.requireStatus(topology.ClusterA, upload, http.StatusOK, "the public upload").Header.Peek("ETag"))
		require.NoError(t, owner.waitForStatus(chaos.CheckDrained))
		heal := owner.cutRoutes(isBetweenClusters)
		upload.Headers, upload.Body = nil, make([]byte, 2*object.ChunkSize)
		owner.requireStatus(topology.ClusterA, upload, http.StatusOK, "the private upload")
		require.Value(owner.operator.Failover(owner.t.Context(), topology.ClusterB))
		owner.setLinkDelay(100 * time.Millisecond) // The body takes more round trips than a pull.
		heal()
		read := s3client.Request{Method: http.MethodHead, Key: "photo"}
		isIncomplete := func() bool {
			response := owner.requireStatus(topology.ClusterB, read, http.StatusOK, "the owner's read")
			if string(response.Header.Peek("ETag")) != etag {
				owner.t.Fatal("the body has arrived before the test could observe an incomplete pull")
			}
			return string(response.Header.Peek("x-epochstore-pulled")) == "incomplete"
		}
		for !isIncomplete() {
			time.Sleep(10 * time.Millisecond)
		}
		defer owner.cutRoutes(isBetweenClusters)()
		time.Sleep(time.Second)
		if !isIncomplete() {
			owner.t.Error("the second read does not say that the pull is incomplete")
		}
		otherUser.requireStatus(topology.ClusterB, read, http.StatusForbidden, "a read of the revoked photo")
		upload.Headers, upload.Body = []s3client.Header{{Name: "if-match", Value: etag}}, nil
		owner.requireStatus(topology.ClusterB, upload, http.StatusPreconditionFailed, "an upload that names the replaced content")
	})
}

// The link fails as soon as a read has the awaited status, so no body can arrive before the first 200.
func TestLaterPublicUploadDoesNotPublishRevokedContent(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		otherUser, _ := owner.createUser("stranger")
		owner.sendPut("photo", "", []byte("revoked"), publicACLHeader)
		require.NoError(owner.t, owner.waitForStatus(chaos.CheckDrained))
		heal := owner.cutRoutes(isBetweenClusters)
		owner.sendPut("photo", "acl=", nil, s3client.Header{Name: "x-amz-acl", Value: "private"})
		owner.sendPut("photo", "", make([]byte, 16*object.ChunkSize))
		client := require.Value(s3client.New(owner.config.GetEndpoints(topology.ClusterB)[0], otherUser.client))
		defer client.CloseIdleConnections()
		var response s3client.Response
		readUntilStatus := func(expected int) {
			require.Value(owner.operator.Failover(owner.t.Context(), topology.ClusterB))
			owner.setLinkDelay(100 * time.Millisecond)
			heal()
			for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				require.NoError(owner.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "photo"}, &response))
				if response.Header.StatusCode() == expected {
					heal = owner.cutRoutes(isBetweenClusters)
					return
				}
			}
			owner.t.Fatalf("the other user's read has status %d, expected %d", response.Header.StatusCode(), expected)
		}
		readUntilStatus(http.StatusForbidden)
		require.Value(owner.operator.Failover(owner.t.Context(), topology.ClusterA))
		owner.sendPut("photo", "", make([]byte, 16*object.ChunkSize), publicACLHeader)
		readUntilStatus(http.StatusOK)
		if string(response.Body) == "revoked" {
			owner.t.Error("cluster b serves the content that it has denied")
		}
	})
}
