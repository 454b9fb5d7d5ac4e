package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// s3cmd repeats a request for 45 s after a 503, so the drain and a switchover can fall between its copy and its last request.
func TestHeaderEditOfS3cmdAcrossASwitchoverPublishesNothing(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		keys, requests := []string{"overwritten", "revoked", "canned", "conditional", "late"}, map[string]s3client.Request{}
		for _, key := range keys {
			f.sendPut(key, "", []byte("shipped"), publicACLHeader)
		}
		f.runFailback(func(topology.Site) {
			f.sendPut("overwritten", "", []byte("unshipped"))
			f.makePrivate("revoked")
		}, func(topology.Site) {
			for _, key := range keys {
				requests[key] = f.startS3cmdEdit(key)
			}
		})
		require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterA))
		for _, key := range []string{"overwritten", "revoked"} {
			f.requireStatus(topology.ClusterA, requests[key], http.StatusPreconditionFailed, "the ACL edit of "+key)
			f.requireReplicatedStatus(key, http.StatusForbidden)
		}

		f.sendPut("canned", "acl=", nil, publicACLHeader)
		etag := s3client.Header{Name: "if-match", Value: f.readHeader(topology.ClusterA, "conditional", "etag")}
		f.sendPut("conditional", "acl=", requests["conditional"].Body, etag)
		time.Sleep(shard.ReplacedStateWindow)
		f.sendPut("late", "acl=", requests["late"].Body)
		for _, key := range []string{"canned", "conditional", "late"} {
			f.requireReplicatedStatus(key, http.StatusOK)
		}
	})
}

func TestHeaderEditOfS3cmdAcrossASecondFailoverPublishesNothing(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.sendPut("photo", "", []byte("shipped"), publicACLHeader)
		f.runFailback(func(topology.Site) { f.sendPut("photo", "", []byte("unshipped")) }, func(topology.Site) {
			request := f.startS3cmdEdit("photo")
			require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
			f.requireAccepted(request)
		})
		client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterA)[0], f.otherUser.client))
		defer client.CloseIdleConnections()
		var response s3client.Response
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "simulation", Key: "photo"}, &response))
		var violation error
		if status := response.Header.StatusCode(); status != http.StatusForbidden {
			violation = fmt.Errorf("another user's read of the private upload has status %d, expected 403", status)
		}
		knownbug.ExpectFailure(f.t, "edits7-02", violation)
	})
}

// The copy of a large object can take longer than shard.ReplacedStateWindow.
func TestLongMultipartSelfCopyKeepsARevocationThatDrainsBeforeItsCompletion(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		expectedStatuses := map[string]int{"revoked": http.StatusForbidden, "unchanged": http.StatusOK, "newly-shared": http.StatusOK}
		f.sendPut("revoked", "", []byte("shipped"), publicACLHeader)
		f.sendPut("unchanged", "", []byte("shipped"), publicACLHeader)
		f.sendPut("newly-shared", "", []byte("shipped"))
		copies := map[string]*multipartCopy{}
		f.runFailback(func(topology.Site) { f.makePrivate("revoked") }, func(topology.Site) {
			for key := range expectedStatuses {
				copies[key] = f.startMultipartCopy(key, noCacheHeader, publicACLHeader).copyPart("", "bytes=0-6")
			}
		})
		time.Sleep(shard.ReplacedStateWindow)
		for key, expected := range expectedStatuses {
			copies[key].requireCompletionStatus(http.StatusOK)
			f.requireReplicatedStatus(key, expected)
			f.requireHeader(key, noCacheHeader)
		}
	})
}
