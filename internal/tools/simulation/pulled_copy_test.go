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

func TestSelfCopyThatRestatesTheMetadataRestoresItsVersion(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		author, replaceTags := s3client.Header{Name: "x-amz-meta-author", Value: "alice"}, s3client.Header{Name: "x-amz-tagging-directive", Value: "REPLACE"}
		copyHeaders := map[string][]s3client.Header{
			"overwritten":   {author},
			"deleted":       {author},
			"default-type":  {author, {Name: "content-type", Value: "binary/octet-stream"}},
			"same-tags":     {author, replaceTags},
			"other-tags":    {author, replaceTags, {Name: "x-amz-tagging", Value: "state=reviewed"}},
			"other-acl":     {author, publicACLHeader},
			"no-headers":    nil,
			"tag-count":     {author, {Name: "x-amz-meta-x-amz-tagging-count", Value: "1"}},
			"other-expires": {author, {Name: "expires", Value: "Fri, 02 Jan 2037 00:00:00 GMT"}},
		}
		sources, expires := map[string]string{}, s3client.Header{Name: "expires", Value: "Thu, 01 Jan 2037 00:00:00 GMT"} // mc omits Expires from its copy.
		for key := range copyHeaders {
			sources[key] = "versionId=" + string(f.sendPut(key, "", []byte("source"), author, expires).Header.Peek("x-amz-version-id"))
		}
		f.runFailback(func(a topology.Site) {
			for key := range copyHeaders {
				f.putResource(key, "", "unshipped")
			}
			f.deleteVersion(a, "deleted", "")
		}, func(b topology.Site) {
			for key, headers := range copyHeaders {
				f.requireStatus(b, s3client.Request{Method: http.MethodPut, Key: key, Headers: makeSelfCopyHeaders(key, sources[key], headers...)}, http.StatusOK, "the self-copy of "+key)
			}
		})
		for _, site := range topology.Clusters {
			f.requireBodies(site, map[string]string{
				"overwritten": "source", "deleted": "source", "default-type": "source", "same-tags": "source", "tag-count": "source",
				"other-tags": "unshipped", "other-acl": "unshipped", "no-headers": "unshipped", "other-expires": "unshipped",
			})
		}
	})
}
