package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// In these tests a client has read a key during the outage, and its write arrives after the drain.

// drainChanges runs unshipped on cluster a, fails over and drains.
func (f versionFixture) drainChanges(unshipped func()) {
	f.runFailback(func(topology.Site) { unshipped() }, func(topology.Site) {})
}

// requirePreconditionFailure requires that a PUT gets 412 and changes no register of the current version.
func (f versionFixture) requirePreconditionFailure(request s3client.Request) {
	f.t.Helper()
	const header = "x-epochstore-versions"
	before := f.readHeader(topology.ClusterB, request.Key, header)
	request.Method = http.MethodPut
	f.requireStatus(topology.ClusterB, request, http.StatusPreconditionFailed, "the write to "+request.Key)
	if after := f.readHeader(topology.ClusterB, request.Key, header); after != before {
		f.t.Errorf("the refused write has changed the versions of %s from %s to %s", request.Key, before, after)
	}
}

func (f versionFixture) makePrivate(key string) {
	f.putWithACL(f.findPrimary(), s3client.Request{Key: key, Query: "acl="}, "private")
}

func (f versionFixture) requireReplicatedStatus(key string, expected int) {
	f.t.Helper()
	time.Sleep(5 * time.Second) // In virtual time, the last write has then shipped. The status may precede it.
	f.requireOtherUserStatus(key, "", expected)
}

func TestHeaderEditThatNamesItsVersionStaysBeneathADrainedUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		sources := map[string]string{}
		for _, key := range []string{"overwritten", "deleted", "conditional", "restored"} {
			sources[key] = f.putWithACL(topology.ClusterA, s3client.Request{Key: key, Body: []byte("seen")}, "private")
		}
		sources["video"] = f.putWithACL(topology.ClusterA, s3client.Request{Key: "video", Body: []byte(twoPartBody)}, "private")
		f.drainChanges(func() {
			for _, key := range []string{"overwritten", "conditional", "restored", "video"} {
				f.putResource(key, "", "unshipped")
			}
			f.deleteVersion(topology.ClusterA, "deleted", "")
		})
		f.requirePreconditionFailure(s3client.Request{Key: "overwritten", Headers: makeSelfCopyHeaders("overwritten", sources["overwritten"], noCacheHeader)})
		f.requirePreconditionFailure(f.startMultipartCopy("video", noCacheHeader).makePartRequest(sources["video"], firstPartRange))
		aboveMarker := s3client.Request{Method: http.MethodPut, Key: "deleted", Headers: makeSelfCopyHeaders("deleted", sources["deleted"], noCacheHeader)}
		f.requireStatus(topology.ClusterB, aboveMarker, http.StatusPreconditionFailed, "the header edit of the deleted object")
		f.requireObjectStatus("deleted", http.StatusNotFound, "the deleted object")

		condition := s3client.Header{Name: "if-match", Value: f.readHeader(topology.ClusterB, "conditional", "ETag")}
		f.sendPut("conditional", "", nil, makeSelfCopyHeaders("conditional", sources["conditional"], condition)...)
		f.sendPut("restored", "", nil, s3client.Header{Name: "x-amz-copy-source", Value: "simulation/restored?" + sources["restored"]})
		f.requireBodies(topology.ClusterB, map[string]string{"overwritten": "unshipped", "video": "unshipped", "conditional": "seen", "restored": "seen"})
	})
}

// After the window, the request is that of a client which has read the drained upload and restores the earlier version.
func TestHeaderEditAfterTheWindowLeavesTheDrainedUploadRecoverable(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		seen := f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: []byte("seen")}, "private")
		var drained string
		f.drainChanges(func() {
			drained = f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: []byte("unshipped")}, "private")
		})
		etag := f.readHeader(topology.ClusterB, "photo", "ETag")
		time.Sleep(shard.ReplacedStateWindow)
		f.sendPut("photo", "", nil, makeSelfCopyHeaders("photo", seen, noCacheHeader)...)
		f.requireBodies(topology.ClusterB, map[string]string{"photo": "seen"})
		f.requirePreconditionFailure(s3client.Request{Key: "photo", Headers: makeSelfCopyHeaders("photo", seen, s3client.Header{Name: "if-match", Value: etag})})
		f.sendPut("photo", "", nil, s3client.Header{Name: "x-amz-copy-source", Value: "simulation/photo?" + drained})
		f.requireBodies(topology.ClusterB, map[string]string{"photo": "unshipped"})
	})
}

func TestShareOfNullVersionDoesNotPublishDrainedContent(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		keys := []string{"photo", "plain", "conditional"}
		for _, key := range keys {
			f.putResource(key, "", "seen")
		}
		seenETag := f.readHeader(topology.ClusterA, "photo", "ETag")
		f.drainChanges(func() {
			for _, key := range keys {
				f.putResource(key, "", "unshipped")
			}
		})
		f.requirePreconditionFailure(s3client.Request{Key: "photo", Query: "acl=", Headers: []s3client.Header{publicACLHeader, {Name: "if-match", Value: seenETag}}})
		f.requirePreconditionFailure(s3client.Request{Key: "photo", Query: "acl=&versionId=null", Headers: []s3client.Header{publicACLHeader}})
		f.requirePreconditionFailure(s3client.Request{Key: "photo", Headers: makeSelfCopyHeaders("photo", "versionId=null", publicACLHeader)})
		f.requirePreconditionFailure(s3client.Request{Key: "photo", Query: "tagging=&versionId=null", Body: []byte("<Tagging><TagSet><Tag><Key>public</Key><Value>true</Value></Tag></TagSet></Tagging>")})
		f.putWithACL(topology.ClusterB, s3client.Request{Key: "photo", Query: "acl=&versionId=null"}, "private")
		f.requireReplicatedStatus("photo", http.StatusForbidden)

		f.sendPut("plain", "acl=", nil, publicACLHeader)
		f.sendPut("conditional", "acl=&versionId=null", nil, publicACLHeader, s3client.Header{Name: "if-match", Value: f.readHeader(topology.ClusterB, "conditional", "ETag")})
		f.requireReplicatedStatus("plain", http.StatusOK)
		f.requireReplicatedStatus("conditional", http.StatusOK)
	})
}

// After the window, the request is that of a client which has read the drained upload and shares it.
func TestShareAfterTheWindowDetectsDrainedContentByItsETag(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		seen := s3client.Header{Name: "if-match", Value: string(f.sendPut("photo", "", []byte("seen")).Header.Peek("ETag"))}
		f.drainChanges(func() { f.putResource("photo", "", "unshipped") })
		time.Sleep(shard.ReplacedStateWindow)
		f.requirePreconditionFailure(s3client.Request{Key: "photo", Query: "acl=&versionId=null", Headers: []s3client.Header{publicACLHeader, seen}})
		f.requireReplicatedStatus("photo", http.StatusForbidden)
		f.sendPut("photo", "acl=&versionId=null", nil, publicACLHeader)
		f.requireReplicatedStatus("photo", http.StatusOK)
	})
}

func TestSelfCopyDoesNotRestateGrantsThatTheDrainHasJustReplaced(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		keys := []string{"revoked", "overwritten", "video", "later"}
		for _, key := range keys[:2] {
			f.sendPut(key, "", []byte("seen"), publicACLHeader)
		}
		f.sendPut("video", "", []byte(twoPartBody), publicACLHeader)
		f.sendPut("later", "", []byte("seen"), publicACLHeader)
		f.drainChanges(func() {
			f.putResource("overwritten", "", "unshipped")
			for _, key := range keys {
				f.makePrivate(key)
			}
		})
		f.startMultipartCopy("video", noCacheHeader, publicACLHeader).copyBothParts("").requireCompletionStatus(http.StatusOK)
		for range 2 { // A client repeats a request whose response it has lost.
			f.sendPut("revoked", "", nil, makeSelfCopyHeaders("revoked", "", publicACLHeader, noCacheHeader)...)
			f.sendPut("overwritten", "", nil, makeSelfCopyHeaders("overwritten", "", publicACLHeader, noCacheHeader)...)
		}
		for _, key := range keys[:3] {
			f.requireReplicatedStatus(key, http.StatusForbidden)
			f.requireHeader(key, noCacheHeader)
		}
		if result := require.Value(f.admin.Verify(f.t.Context(), admin.VerifyOptions{ShippingTimeout: recoveryTimeout})); result.DifferenceCount != 0 {
			f.t.Errorf("Verify returned %+v, expected equal records", result)
		}
		time.Sleep(shard.ReplacedStateWindow)
		f.sendPut("later", "", nil, makeSelfCopyHeaders("later", "", publicACLHeader)...)
		f.requireReplicatedStatus("later", http.StatusOK)
	})
}

func TestSelfCopyDoesNotRestateTheGrantsOfAVersionThatTheDrainHasJustRemoved(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.putResource("photo", "", "private")
		removed := f.putWithACL(topology.ClusterA, s3client.Request{Key: "photo", Body: []byte("seen")}, "public-read")
		f.drainChanges(func() { f.deleteVersion(topology.ClusterA, "photo", removed) })
		f.sendPut("photo", "", nil, makeSelfCopyHeaders("photo", "", publicACLHeader)...)
		f.requireReplicatedStatus("photo", http.StatusForbidden)
	})
}

// Leaving the ACL alone would acknowledge a revocation without applying it.
func TestSelfCopyWithReplacedGrantsKeepsOnlyThoseOfTheCurrentACL(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		_, keptID := f.createUser("kept")
		_, revokedID := f.createUser("revoked")
		replacedGrants := s3client.Header{Name: "x-amz-grant-read", Value: "id=" + string(keptID) + ",id=" + string(revokedID)}
		drainedGrants := s3client.Header{Name: "x-amz-grant-read", Value: "id=" + string(keptID) + ",uri=http://acs.amazonaws.com/groups/global/AllUsers"}
		keys := []string{"edited", "overwritten", "video"}
		for _, key := range keys {
			f.sendPut(key, "", []byte(twoPartBody), replacedGrants)
		}
		f.drainChanges(func() {
			f.sendPut("edited", "acl=", nil, drainedGrants)
			f.sendPut("overwritten", "", []byte("unshipped"), drainedGrants)
			f.sendPut("video", "acl=", nil, drainedGrants)
		})
		f.startMultipartCopy("video", noCacheHeader, replacedGrants).copyBothParts("").requireCompletionStatus(http.StatusOK)
		for range 2 { // A client repeats a request whose response it has lost.
			for _, key := range keys[:2] {
				f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", replacedGrants, noCacheHeader)...)
			}
		}
		for _, key := range keys {
			f.requireReplicatedStatus(key, http.StatusForbidden)
			f.requireHeader(key, noCacheHeader)
			document := string(f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodGet, Key: key, Query: "acl="}, http.StatusOK, "the read").Body)
			if !strings.Contains(document, string(keptID)) || strings.Contains(document, string(revokedID)) {
				f.t.Errorf("the ACL of %s is %s, expected a grant to %s and none to %s", key, document, keptID, revokedID)
			}
		}
	})
}

func TestSelfCopyWithReplacedGrantsSucceedsAfterAPrivateOne(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		f.sendPut("photo", "", []byte("seen"), publicACLHeader)
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(topology.Site) {
			f.sendPut("photo", "", nil, makeSelfCopyHeaders("photo", "")...)
		})
		f.sendPut("photo", "", nil, makeSelfCopyHeaders("photo", "", publicACLHeader, noCacheHeader)...)
		f.requireReplicatedStatus("photo", http.StatusForbidden)
		f.requireHeader("photo", noCacheHeader)
	})
}

func TestSelfCopyDoesNotRestateTheGrantsOfAPurgedObject(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		keys := []string{"purged/copied", "purged/s3cmd", "purged/conditional", "purged/later", "purged/public"}
		for _, key := range keys {
			f.sendPut(key, "", []byte("seen"), publicACLHeader)
		}
		document := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: keys[0], Query: "acl="}, http.StatusOK, "the read").Body
		f.drainChanges(func() {
			f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "purged/", Query: "purge="}, http.StatusOK, "the purge")
			for _, key := range []string{"purged/copied", "purged/s3cmd", "purged/conditional", "purged/later", "other"} {
				f.putResource(key, "", "unshipped")
			}
			f.sendPut("purged/public", "", []byte("unshipped"), publicACLHeader)
		})
		f.putResource("purged/new", "", "of the new epoch")
		for _, key := range []string{"purged/copied", "purged/copied", "purged/new", "other"} { // A client repeats a request whose response it has lost.
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", publicACLHeader, noCacheHeader)...)
		}
		condition := s3client.Header{Name: "x-amz-copy-source-if-match", Value: f.readHeader(topology.ClusterB, "purged/conditional", "ETag")}
		f.sendPut("purged/conditional", "", nil, makeSelfCopyHeaders("purged/conditional", "", publicACLHeader, condition)...)
		for _, key := range []string{"purged/s3cmd", "purged/public"} {
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", noCacheHeader)...)
		}
		f.requirePreconditionFailure(s3client.Request{Key: "purged/s3cmd", Query: "acl=", Body: document})
		f.sendPut("purged/public", "acl=", document)
		time.Sleep(shard.ReplacedStateWindow)
		f.requireHeader("purged/copied", noCacheHeader)
		f.sendPut("purged/later", "", nil, makeSelfCopyHeaders("purged/later", "", publicACLHeader)...)
		for _, key := range []string{"purged/copied", "purged/s3cmd"} {
			f.requireReplicatedStatus(key, http.StatusForbidden)
		}
		for _, key := range []string{"purged/conditional", "purged/later", "purged/public", "purged/new", "other"} {
			f.requireReplicatedStatus(key, http.StatusOK)
		}
	})
}

func TestSelfCopyDoesNotRestateAChecksumThatTheDrainHasJustReplaced(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		const name = "x-amz-meta-md5chksum"
		seen, unshipped := s3client.Header{Name: name, Value: "seen"}, s3client.Header{Name: name, Value: "unshipped"}
		gzip := s3client.Header{Name: "content-encoding", Value: "gzip"}
		f.sendPut("video", "", []byte("seen"), seen, gzip)
		f.drainChanges(func() { f.sendPut("video", "", []byte(twoPartBody), unshipped, gzip) })
		f.requirePreconditionFailure(s3client.Request{Key: "video", Headers: makeSelfCopyHeaders("video", "", seen, gzip)})
		f.requirePreconditionFailure(f.startMultipartCopy("video", seen).makePartRequest("", firstPartRange))
		f.sendPut("video", "", nil, makeSelfCopyHeaders("video", "", unshipped, gzip, noCacheHeader)...)
		f.requirePreconditionFailure(s3client.Request{Key: "video", Headers: makeSelfCopyHeaders("video", "", seen)})
		condition := s3client.Header{Name: "x-amz-copy-source-if-match", Value: f.readHeader(topology.ClusterB, "video", "ETag")}
		f.sendPut("video", "", nil, makeSelfCopyHeaders("video", "", seen, condition)...)
	})
}

// mc and rclone compute the ranges from the size that they have read, and may send no condition.
func TestMultipartSelfCopyDoesNotTruncateAnUploadThatHasJustDrained(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		unshippedBody := strings.Repeat("u", len(twoPartBody)+1)
		f.putResource("video", "", twoPartBody)
		f.drainChanges(func() { f.putResource("video", "", unshippedBody) })
		f.startMultipartCopy("video", noCacheHeader).copyBothParts("").requireCompletionStatus(http.StatusPreconditionFailed)
		f.requireBodies(topology.ClusterB, map[string]string{"video": unshippedBody})
	})
}

// s3cmd reads the ACL, sends a private self-copy, and writes the ACL back.
func TestHeaderEditOfS3cmdDoesNotRestateGrantsThatTheDrainHasJustReplaced(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, _ control.VersioningStatus) {
		for _, key := range []string{"revoked", "overwritten", "still-public", "without-copy"} {
			f.sendPut(key, "", []byte("seen"), publicACLHeader)
		}
		document := f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodGet, Key: "revoked", Query: "acl="}, http.StatusOK, "the read").Body
		f.drainChanges(func() {
			f.makePrivate("revoked")
			f.makePrivate("without-copy")
			f.putResource("overwritten", "", "unshipped")
			f.sendPut("still-public", "", []byte("unshipped"), publicACLHeader)
		})
		for _, key := range []string{"revoked", "overwritten"} {
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", noCacheHeader)...)
			f.requirePreconditionFailure(s3client.Request{Key: key, Query: "acl=", Body: document})
			f.requireReplicatedStatus(key, http.StatusForbidden)
		}
		f.sendPut("still-public", "", nil, makeSelfCopyHeaders("still-public", "", noCacheHeader)...)
		f.sendPut("still-public", "acl=", document)
		f.sendPut("without-copy", "acl=", document)
		f.sendPut("revoked", "acl=", nil, publicACLHeader)
		for _, key := range []string{"still-public", "without-copy", "revoked"} {
			f.requireReplicatedStatus(key, http.StatusOK)
		}
	})
}
