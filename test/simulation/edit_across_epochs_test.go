package simulation

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/shard"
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

// The client reads on cluster b and writes on cluster a, where no merge has replaced what it read.
func TestHeaderEditOfS3cmdAcrossASecondFailoverPublishesNothing(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		keys, requests := []string{"overwritten", "revoked"}, map[string]s3client.Request{}
		for _, key := range append(keys, "unchanged") {
			f.sendPut(key, "", []byte("shipped"), publicACLHeader)
		}
		f.runFailback(func(topology.Site) {
			f.sendPut("overwritten", "", []byte("unshipped"))
			f.makePrivate("revoked")
			f.sendPut("public", "", []byte("unshipped"), publicACLHeader)
		}, func(topology.Site) {
			for _, key := range keys {
				requests[key] = f.startS3cmdEdit(key)
			}
			require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
			for _, key := range keys {
				f.requireStatus(topology.ClusterA, requests[key], http.StatusPreconditionFailed, "the ACL edit of "+key)
			}
			for _, key := range []string{"unchanged", "public"} { // Header edits that begin on cluster a proceed.
				f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", publicACLHeader, noCacheHeader)...)
			}
		})
		for _, key := range keys {
			f.requireReplicatedStatus(key, http.StatusForbidden)
		}
		for _, key := range []string{"unchanged", "public"} {
			f.requireAccepted(f.startS3cmdEdit(key))
			f.requireReplicatedStatus(key, http.StatusOK)
		}
	})
}

func TestSelfCopyAfterASwitchoverRestatesNothingThatTheDrainHasJustReplaced(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, versioning control.VersioningStatus) {
		staleChecksum := s3client.Header{Name: "x-amz-meta-md5chksum", Value: "shipped"}
		drainedKeys := []string{"overwritten", "conditional", "late"}
		privateKeys := []string{"overwritten", "revoked", "deleted", "purged"}
		for _, key := range append(drainedKeys, privateKeys[1:]...) {
			f.sendPut(key, "", []byte("shipped"), publicACLHeader, staleChecksum)
		}
		f.sendPut("never-shared", "", []byte("shipped"))
		f.sendPut("uncovered", "", []byte("shipped"))
		covering := f.putWithACL(topology.ClusterA, s3client.Request{Key: "uncovered"}, "public-read")
		f.drainChanges(func() {
			if versioning == control.VersioningEnabled {
				f.deleteVersion(topology.ClusterA, "uncovered", covering)
				privateKeys = append(privateKeys, "uncovered")
			}
			f.deleteVersion(topology.ClusterA, "deleted", "")
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "purged", Query: "purge="}, http.StatusOK, "the purge")
			for _, key := range append(drainedKeys, "deleted", "purged", "never-shared") {
				f.sendPut(key, "", []byte("unshipped"))
			}
			f.makePrivate("revoked")
		})
		require.Value(f.operator.Switchover(f.t.Context(), topology.ClusterA))
		request := s3client.Request{Method: http.MethodPut, Key: "overwritten", Headers: makeSelfCopyHeaders("overwritten", "", staleChecksum)}
		f.requireStatus(topology.ClusterA, request, http.StatusPreconditionFailed, "the copy with the replaced checksum")
		for _, key := range slices.Concat(privateKeys, []string{"never-shared"}, privateKeys) { // A client repeats a request whose response it has lost.
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", publicACLHeader, noCacheHeader)...)
		}
		for _, key := range []string{"conditional", "revoked"} { // A revocation keeps the ETag.
			condition := s3client.Header{Name: "x-amz-copy-source-if-match", Value: f.readHeader(topology.ClusterA, key, "ETag")}
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", publicACLHeader, noCacheHeader, condition)...)
		}
		time.Sleep(shard.ReplacedStateWindow)
		f.sendPut("late", "", nil, makeSelfCopyHeaders("late", "", publicACLHeader)...)
		for _, key := range privateKeys {
			f.requireReplicatedStatus(key, http.StatusForbidden)
			f.requireHeader(key, noCacheHeader)
		}
		for _, key := range []string{"never-shared", "conditional", "late"} {
			f.requireReplicatedStatus(key, http.StatusOK)
		}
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
