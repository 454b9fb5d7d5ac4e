package simulation

import (
	"net/http"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSuspendedSelfCopyDoesNotPublishWhatItPulls(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		cases := []struct {
			key, sourceQuery string
			isRevocation     bool
			expectedStatus   int
		}{
			{"revoked", "", true, http.StatusOK},
			{"revoked-by-id", "versionId=null", true, http.StatusOK},
			{"overwritten", "", false, http.StatusOK},
			{"overwritten-by-id", "versionId=null", false, http.StatusPreconditionFailed},
		}
		for _, c := range cases {
			f.sendPut(c.key, "", []byte("shipped"), publicACLHeader)
		}
		resume := f.failOverWithStalledDrain(func() {
			for _, c := range cases {
				if c.isRevocation {
					f.sendPut(c.key, "acl=", nil, s3client.Header{Name: "x-amz-acl", Value: "private"})
				} else {
					f.sendPut(c.key, "", []byte("unshipped"))
				}
			}
		})
		for _, c := range cases {
			request := s3client.Request{Method: http.MethodPut, Key: c.key, Headers: makeSelfCopyHeaders(c.key, c.sourceQuery, publicACLHeader)}
			f.requireStatus(topology.ClusterB, request, c.expectedStatus, "the self-copy of "+c.key)
		}
		resume()
		for _, c := range cases {
			f.requireOtherUserStatus(c.key, "", http.StatusForbidden)
		}
	})
}

func TestVersionedSelfCopyFailsIfItsPullReplacesTheNullVersion(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.sendPut("photo", "", []byte("shipped"))
		f.sendPut("unchanged", "", []byte("shipped"))
		resume := f.failOverWithStalledDrain(func() { f.sendPut("photo", "", []byte("unshipped")) })
		f.enableVersioning()
		request := s3client.Request{Method: http.MethodPut, Key: "photo", Headers: makeSelfCopyHeaders("photo", "versionId=null", publicACLHeader)}
		f.requireStatus(topology.ClusterB, request, http.StatusPreconditionFailed, "the self-copy that pulls other content")
		f.sendPut("unchanged", "", nil, makeSelfCopyHeaders("unchanged", "versionId=null", publicACLHeader)...)
		resume()
		f.requireOtherUserStatus("photo", "", http.StatusForbidden)
		f.requireOtherUserStatus("unchanged", "", http.StatusOK)
	})
}

func TestSelfCopyThatRejectsTheUnpulledVersionHasItsOwnACL(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		_, guestID := f.createUser("guest")
		guestGrant := s3client.Header{Name: "x-amz-grant-read", Value: "id=" + string(guestID)}
		conditions := map[string]string{} // Each key is named after the condition of its copy.
		for key, validator := range map[string]string{"x-amz-copy-source-if-none-match": "ETag", "x-amz-copy-source-if-modified-since": "Last-Modified"} {
			f.sendPut(key, "", []byte("shipped"), guestGrant)
			conditions[key] = string(f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodHead, Key: key}, http.StatusOK, "the read").Header.Peek(validator))
		}
		time.Sleep(2 * time.Second) // The unshipped uploads need a later Last-Modified.
		resume := f.failOverWithStalledDrain(func() {
			for key := range conditions {
				f.sendPut(key, "", []byte("unshipped"), publicACLHeader)
			}
		})
		for key, value := range conditions {
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", guestGrant, s3client.Header{Name: key, Value: value})...)
		}
		resume()
		for key := range conditions {
			f.requireOtherUserStatus(key, "", http.StatusForbidden)
		}
	})
}

func TestSelfCopyOfANoncurrentNullVersionFailsOnlyIfItsPullReplacesIt(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		suspendVersioning := func() {
			f.putResource("", "versioning=", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		}
		keys := []string{"replaced", "replaced-with-etag", "unchanged", "uncovered"}
		for _, key := range keys {
			f.sendPut(key, "", []byte("shipped"))
		}
		f.enableVersioning()
		currentQueries := map[string]string{}
		for _, key := range keys {
			currentQueries[key] = "versionId=" + string(f.sendPut(key, "", []byte("current")).Header.Peek("x-amz-version-id"))
		}
		suspendVersioning()
		var etag string
		resume := f.failOverWithStalledDrain(func() {
			f.sendPut("replaced", "", []byte("unshipped"))
			etag = string(f.sendPut("replaced-with-etag", "", []byte("unshipped")).Header.Peek("ETag"))
			f.sendPut("unchanged", "acl=&"+currentQueries["unchanged"], nil, publicACLHeader)
			f.deleteVersion(topology.ClusterA, "uncovered", currentQueries["uncovered"])
		})
		copyNullVersion := func(key string, expectedStatus int, conditions ...s3client.Header) {
			request := s3client.Request{Method: http.MethodPut, Key: key, Headers: makeSelfCopyHeaders(key, "versionId=null", append(conditions, publicACLHeader)...)}
			f.requireStatus(topology.ClusterB, request, expectedStatus, "the self-copy of "+key)
		}
		copyNullVersion("uncovered", http.StatusOK)
		f.enableVersioning()
		copyNullVersion("replaced", http.StatusPreconditionFailed)
		copyNullVersion("replaced-with-etag", http.StatusOK, s3client.Header{Name: "if-match", Value: etag})
		f.sendPut("unchanged", "", []byte("later"))
		copyNullVersion("unchanged", http.StatusOK)
		resume()
		f.requireOtherUserStatus("replaced", "", http.StatusForbidden)
	})
}

func TestSelfCopyOfANullVersionBeneathAMarkerFailsIfItsPullReplacesIt(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.sendPut("photo", "", []byte("shipped"))
		f.enableVersioning()
		f.deleteVersion(topology.ClusterA, "photo", "")
		f.putResource("", "versioning=", "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>")
		resume := f.failOverWithStalledDrain(func() { f.sendPut("photo", "", []byte("unshipped")) })
		f.enableVersioning()
		request := s3client.Request{Method: http.MethodPut, Key: "photo", Headers: makeSelfCopyHeaders("photo", "versionId=null", publicACLHeader)}
		f.requireStatus(topology.ClusterB, request, http.StatusPreconditionFailed, "the self-copy that pulls other content")
		resume()
		f.requireOtherUserStatus("photo", "", http.StatusForbidden)
	})
}

func TestHeaderEditThatRemovesExpiresStaysBeneathAnUnshippedUpload(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		expires := s3client.Header{Name: "expires", Value: "Thu, 01 Jan 2037 00:00:00 GMT"}
		source := "versionId=" + string(f.sendPut("photo", "", []byte("source"), expires).Header.Peek("x-amz-version-id"))
		f.runFailback(func(topology.Site) { f.putResource("photo", "", "unshipped") }, func(b topology.Site) {
			f.requireRefusal(f.bucketFixture, s3client.Request{Method: http.MethodPut, Key: "photo", Headers: makeSelfCopyHeaders("photo", source)}) // mc's restoration drops Expires too.
			f.requireStatus(b, s3client.Request{Method: http.MethodPut, Key: "photo", Headers: makeSelfCopyHeaders("photo", "")}, http.StatusOK, "the self-copy without a version ID")
		})
		f.requireBodies(topology.ClusterB, map[string]string{"photo": "unshipped"})
	})
}
