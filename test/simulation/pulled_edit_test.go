package simulation

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

var publicACLHeader = s3client.Header{Name: "x-amz-acl", Value: "public-read"}

// sendPut requires the primary to accept a PUT.
func (f bucketFixture) sendPut(key, query string, body []byte, headers ...s3client.Header) *s3client.Response {
	f.t.Helper()
	return f.requireStatus(f.findPrimary(), s3client.Request{Method: http.MethodPut, Key: key, Query: query, Body: body, Headers: headers}, http.StatusOK, "a PUT of "+key)
}

// failOverWithStalledDrain runs change on a, unshipped, and returns once b pulls from a. Nothing more drains
// for stalledDiskLatency: cluster a can read its backlog, but cannot commit the claim that precedes an offer.
func (f bucketFixture) failOverWithStalledDrain(change func()) (resume func()) {
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	heal := f.cutRoutes(isBetweenClusters)
	f.sendPut("claimed", "", nil)
	time.Sleep(time.Second) // Its round cannot end, so the later changes stay unclaimed.
	f.sendPut("probe", "", nil)
	change()
	require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
	time.Sleep(5 * time.Second) // Cluster a logs the epoch.
	f.setDiskLatency(topology.ClusterA, stalledDiskLatency)
	heal()
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[0], f.client))
	defer client.CloseIdleConnections()
	var response s3client.Response
	for response.Header.Peek("x-epochstore-pulled") == nil {
		time.Sleep(10 * time.Millisecond)
		require.NoError(f.t, client.Do(&s3client.Request{Method: http.MethodHead, Bucket: "simulation", Key: "probe"}, &response))
	}
	return func() {
		f.setDiskLatency(topology.ClusterA, 0)
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	}
}

const stalledDiskLatency = 3 * time.Second

func TestShareOfNullVersionDoesNotPublishPulledContent(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		otherUser, _ := owner.createUser("stranger")
		guest, guestID := owner.createUser("guest")
		guestGrant := s3client.Header{Name: "x-amz-grant-full-control", Value: "id=" + string(guestID)}
		uploadAll := func(body string) {
			owner.sendPut("by-owner", "", []byte(body))
			owner.sendPut("by-guest", "", []byte(body), guestGrant)
		}
		uploadAll("seen")
		resume := owner.failOverWithStalledDrain(func() { uploadAll("unseen") })
		owner.sendPut("by-owner", "acl=&versionId=null", nil, publicACLHeader)
		share := s3client.Request{Method: http.MethodPut, Key: "by-guest", Query: "acl=&versionId=null", Headers: []s3client.Header{publicACLHeader}}
		guest.requireStatus(topology.ClusterB, share, http.StatusPreconditionFailed, "a share whose authorization pulls other content")
		resume()
		otherUser.requireObjectStatus("by-owner", http.StatusForbidden, "the content that the owner has not seen")
		otherUser.requireObjectStatus("by-guest", http.StatusForbidden, "the content that the guest has not seen")
	})
}

func TestSelfCopyDoesNotUndoThePulledRevocation(t *testing.T) {
	for name, isVersioned := range map[string]bool{"unversioned": false, "versioned": true} {
		t.Run(name, func(t *testing.T) {
			runBucketTest(t, func(owner bucketFixture) {
				otherUser, _ := owner.createUser("stranger")
				if isVersioned {
					owner.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
				}
				keys, etag := []string{"x-amz-copy-source-if-match", "if-match"}, "" // Each key is named after the condition of its copy.
				for _, key := range keys {
					etag = string(owner.sendPut(key, "", []byte("photo"), publicACLHeader).Header.Peek("ETag"))
				}
				resume := owner.failOverWithStalledDrain(func() {
					for _, key := range keys {
						owner.sendPut(key, "acl=", nil, s3client.Header{Name: "x-amz-acl", Value: "private"})
					}
				})
				for _, key := range keys {
					response := owner.sendPut(key, "", nil, publicACLHeader, s3client.Header{Name: key, Value: etag},
						s3client.Header{Name: "x-amz-copy-source", Value: "simulation/" + key}, s3client.Header{Name: "x-amz-metadata-directive", Value: "REPLACE"})
					if pulled := string(response.Header.Peek("x-epochstore-pulled")); pulled != "true" {
						owner.t.Fatalf("the copy of %s has x-epochstore-pulled %q, expected true", key, pulled)
					}
				}
				resume()
				for _, key := range keys {
					otherUser.requireObjectStatus(key, http.StatusForbidden, "the revoked photo "+key)
				}
			})
		})
	}
}

func makeSelfCopyHeaders(key, query string, headers ...s3client.Header) []s3client.Header {
	source := strings.TrimSuffix("simulation/"+key+"?"+query, "?")
	return append(headers, s3client.Header{Name: "x-amz-copy-source", Value: source}, s3client.Header{Name: "x-amz-metadata-directive", Value: "REPLACE"})
}

func TestSelfCopyThatNamesThePulledVersionHasItsOwnACL(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		_, guestID := f.createUser("guest")
		guestGrant := s3client.Header{Name: "x-amz-grant-read", Value: "id=" + string(guestID)}
		f.enableVersioning()
		keys, uploads := []string{"version-id", "x-amz-copy-source-if-match", "if-match"}, map[string]*s3client.Response{}
		for _, key := range keys {
			f.sendPut(key, "", []byte("shipped"), guestGrant)
		}
		resume := f.failOverWithStalledDrain(func() {
			for _, key := range keys {
				uploads[key] = f.sendPut(key, "", []byte("unshipped"), publicACLHeader)
			}
		})
		for key, upload := range uploads {
			headers := makeSelfCopyHeaders(key, "", guestGrant, s3client.Header{Name: key, Value: string(upload.Header.Peek("ETag"))})
			if key == "version-id" {
				headers = makeSelfCopyHeaders(key, "versionId="+string(upload.Header.Peek("x-amz-version-id")), guestGrant)
			}
			f.sendPut(key, "", nil, headers...)
		}
		resume()
		for _, key := range keys {
			f.requireOtherUserStatus(key, "", http.StatusForbidden)
		}
	})
}

func TestHeaderEditFailsIfItsPullReplacesTheNamedVersion(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		sources := map[string]string{}
		for _, key := range []string{"overwritten", "deleted"} {
			sources[key] = f.putWithACL(topology.ClusterA, s3client.Request{Key: key, Body: []byte("shipped")}, "private")
		}
		resume := f.failOverWithStalledDrain(func() {
			f.sendPut("overwritten", "", []byte("unshipped"))
			f.deleteVersion(topology.ClusterA, "deleted", "")
		})
		for key, source := range sources {
			request := s3client.Request{Method: http.MethodPut, Key: key, Headers: makeSelfCopyHeaders(key, source)}
			f.requireStatus(topology.ClusterB, request, http.StatusPreconditionFailed, "the header edit of "+key)
		}
		f.sendPut("deleted", "", nil, makeSelfCopyHeaders("deleted", sources["deleted"], s3client.Header{Name: "if-none-match", Value: "*"})...) // A restoration.
		resume()
		f.requireBodies(topology.ClusterB, map[string]string{"overwritten": "unshipped", "deleted": "shipped"})
	})
}

func TestSelfCopyOfAGranteeDoesNotPublishAnUnshippedUpload(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		guest, guestID := owner.createUser("guest")
		otherUser, _ := owner.createUser("stranger")
		owner.sendPut("", "acl=", nil, s3client.Header{Name: "x-amz-grant-write", Value: "id=" + string(guestID)})
		guest.putResource("photo", "", "the guest's upload")
		heal := owner.failOverWithUnshippedUpload("photo")
		guest.sendPut("photo", "", nil, publicACLHeader,
			s3client.Header{Name: "x-amz-copy-source", Value: "simulation/photo"}, s3client.Header{Name: "x-amz-metadata-directive", Value: "REPLACE"})
		read := s3client.Request{Method: http.MethodGet, Key: "photo"}
		otherUser.requireStatus(topology.ClusterB, read, http.StatusOK, "the guest's own content")
		heal()
		require.NoError(t, owner.waitForStatus(chaos.CheckDrained))
		if body := owner.requireStatus(topology.ClusterB, read, http.StatusOK, "the owner's read").Body; string(body) != "unshipped" {
			owner.t.Errorf("the content is %q, expected the owner's upload", body)
		}
		otherUser.requireObjectStatus("photo", http.StatusForbidden, "a stranger's read of the owner's upload")
		guest.requireObjectStatus("photo", http.StatusForbidden, "the guest's read of the owner's upload")
	})
}

func TestVersionedSelfCopyRefusesTheDateOfAnUnshippedUpload(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		f.putResource("photo", "", "stale content")
		staleDate := string(f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: "photo"}, http.StatusOK, "a read").Header.Peek("Last-Modified"))
		time.Sleep(5 * time.Second)
		unshippedDate := time.Now().UTC().Format(http.TimeFormat)
		f.failOverWithUnshippedUpload("photo")
		makeSelfCopy := func(date string) s3client.Request {
			return s3client.Request{Method: http.MethodPut, Key: "photo", Headers: []s3client.Header{
				publicACLHeader, {Name: "x-amz-copy-source", Value: "simulation/photo"},
				{Name: "x-amz-copy-source-if-unmodified-since", Value: date}, {Name: "x-amz-metadata-directive", Value: "REPLACE"},
			}}
		}
		f.requireStatus(topology.ClusterB, makeSelfCopy(unshippedDate), http.StatusPreconditionFailed, "a self-copy with the date of the unshipped upload")
		f.requireStatus(topology.ClusterB, makeSelfCopy(staleDate), http.StatusOK, "a self-copy with the object's own date")
	})
}

func TestEditRefusesASharedDate(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		f.putResource("photo", "", "draft")
		f.putResource("photo", "", "reviewed")
		date := string(f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: "photo"}, http.StatusOK, "a read").Header.Peek("Last-Modified"))
		f.putResource("photo", "", "unreviewed")
		share := s3client.Request{Method: http.MethodPut, Key: "photo", Query: "acl=", Headers: []s3client.Header{publicACLHeader, {Name: "if-unmodified-since", Value: date}}}
		f.requireStatus(topology.ClusterA, share, http.StatusPreconditionFailed, "an ACL edit with the date of the replaced content")
	})
}
