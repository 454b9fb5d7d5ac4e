package simulation

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const albumTagging = "<Tagging><TagSet><Tag><Key>album</Key><Value>summer</Value></Tag></TagSet></Tagging>"

// makeCaptionEdit returns a self-copy of key. sourceQuery may name a version.
func makeCaptionEdit(key, sourceQuery string, caption int, headers ...s3client.Header) s3client.Request {
	headers = append(headers, s3client.Header{Name: "x-amz-meta-caption", Value: strconv.Itoa(caption)})
	return s3client.Request{Method: http.MethodPut, Key: key, Headers: makeSelfCopyHeaders(key, sourceQuery, headers...)}
}

// requireAccepted returns the query that selects the version in the primary's response, which must be a success.
func (f bucketFixture) requireAccepted(request s3client.Request) string {
	f.t.Helper()
	expected := http.StatusOK
	if request.Method == http.MethodDelete {
		expected = http.StatusNoContent
	}
	response := f.requireStatus(f.findPrimary(), request, expected, fmt.Sprintf("%s %s?%s", request.Method, request.Key, request.Query))
	return "versionId=" + string(response.Header.Peek("x-amz-version-id"))
}

func TestOwnerIsNeverBlockedDuringAnOutage(t *testing.T) {
	runInEachVersioning(t, func(f versionFixture, versioning control.VersioningStatus) {
		// With this statement, the tags authorize even the owner's reads.
		policy := `{"Version": "2012-10-17", "Statement": [{"Effect": "Deny", "Principal": "*", "Action": ["s3:GetObject", "s3:PutObjectAcl", "s3:PutObjectTagging"],
			"Resource": "arn:aws:s3:::simulation/guarded-*", "Condition": {"StringEquals": {"s3:ExistingObjectTag/album": "hidden"}}}]}`
		f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(policy)}, http.StatusNoContent, "the policy")
		digest := s3client.Header{Name: "x-amz-meta-md5chksum", Value: "digest"}
		keys := []string{"overwritten", "revoked", "deleted", "unchanged", "guarded-overwritten", "guarded-unchanged"}
		for _, key := range keys {
			f.sendPut(key, "", []byte("shipped"), publicACLHeader, digest)
		}
		editMetadata := func(key string, round int) {
			for _, acl := range []s3client.Header{publicACLHeader, privateACLHeader} {
				f.sendPut(key, "acl=", nil, publicACLHeader)
				version := f.requireAccepted(makeCaptionEdit(key, "", 2*round, acl, digest))
				if versioning == control.VersioningEnabled { // As mc does.
					f.requireAccepted(makeCaptionEdit(key, version, 2*round+1))
				}
				f.sendPut(key, "acl=", nil, acl)
			}
			f.sendPut(key, "tagging=", []byte(albumTagging))
			f.requireAccepted(s3client.Request{Method: http.MethodDelete, Key: key, Query: "tagging="})
			f.sendPut(key, "acl=", nil, publicACLHeader)
		}
		f.runFailback(func(topology.Site) {
			f.sendPut("overwritten", "", []byte("unshipped"))
			f.sendPut("guarded-overwritten", "", []byte("unshipped"))
			f.sendPut("revoked", "acl=", nil, privateACLHeader)
			f.deleteVersion(topology.ClusterA, "deleted", "")
		}, func(topology.Site) {
			const roundCount = 8 // Each has 4 versioned self-copies.
			for round := range roundCount {
				for _, key := range keys {
					editMetadata(key, round)
				}
				time.Sleep(5 * time.Second)
			}
			for _, key := range keys {
				f.requireAccepted(s3client.Request{Method: http.MethodDelete, Key: key})
				f.sendPut(key, "", []byte("latest"))
				for round := range roundCount + 1 { // An upload settles the key, so no limit applies.
					editMetadata(key, round)
				}
			}
		})
		for _, key := range keys {
			f.requireBodies(topology.ClusterB, map[string]string{key: "latest"})
			f.requireOtherUserStatus(key, "", http.StatusOK)
		}
	})
}

func TestGranteeOnlyRevokesUntilTheKeyIsSettled(t *testing.T) {
	runInEachVersioning(t, func(owner versionFixture, _ control.VersioningStatus) {
		guest, guestID := owner.createUser("guest")
		guestGrant := s3client.Header{Name: "x-amz-grant-full-control", Value: "id=" + string(guestID)}
		publicGrant := s3client.Header{Name: "x-amz-grant-read", Value: "uri=http://acs.amazonaws.com/groups/global/AllUsers"}
		owner.sendPut("", "acl=", nil, s3client.Header{Name: "x-amz-grant-write", Value: "id=" + string(guestID)})
		for _, key := range []string{"revoked", "unchanged", "narrowed"} {
			owner.sendPut(key, "", []byte("shipped"), guestGrant, publicGrant)
		}
		guest.sendPut("owned", "", []byte("shipped"))
		listRequests := func(key string) []s3client.Request {
			return []s3client.Request{
				{Method: http.MethodPut, Key: key, Query: "tagging=", Body: []byte(albumTagging)},
				{Method: http.MethodPut, Key: key, Query: "acl=", Headers: []s3client.Header{guestGrant, {Name: "x-amz-grant-write-acp", Value: publicGrant.Value}}},
				makeCaptionEdit(key, "", 1, publicACLHeader),
			}
		}
		requireAllAccepted := func(key string) {
			for _, request := range listRequests(key) {
				guest.requireAccepted(request)
			}
		}
		owner.runFailback(func(topology.Site) { owner.sendPut("revoked", "acl=", nil, privateACLHeader) }, func(topology.Site) {
			for _, request := range append(listRequests("revoked"), listRequests("unchanged")...) {
				owner.requireRefusal(guest, request)
			}
			guest.sendPut("narrowed", "acl=", nil, guestGrant)
			guest.requireAccepted(s3client.Request{Method: http.MethodDelete, Key: "narrowed", Query: "tagging="})
			requireAllAccepted("owned")
			owner.sendPut("uploaded", "", []byte("latest"), guestGrant)
			requireAllAccepted("uploaded")
		})
		owner.requireOtherUserStatus("revoked", "", http.StatusForbidden)
		owner.requireOtherUserStatus("narrowed", "", http.StatusForbidden)
		for _, request := range listRequests("revoked") {
			guest.requireStatus(topology.ClusterB, request, http.StatusForbidden, "the former grantee's write")
		}
		requireAllAccepted("unchanged")
	})
}

func TestUnsettledKeyAdmitsALimitedNumberOfSelfCopies(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.enableVersioning()
		f.sendPut("photo", "", []byte("shipped"))
		copyAndRemove := func() {
			for caption := range shard.MaxStaleSelfCopyCount {
				f.deleteVersion(f.findPrimary(), "photo", f.requireAccepted(makeCaptionEdit("photo", "", caption)))
			}
			f.requireRefusal(f.bucketFixture, makeCaptionEdit("photo", "", 0))
		}
		f.runFailback(func(topology.Site) { f.sendPut("photo", "tagging=", []byte(albumTagging)) }, func(topology.Site) {
			copyAndRemove()
			require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
			copyAndRemove() // Each epoch has its own limit.
		})
		f.requireAccepted(makeCaptionEdit("photo", "", 0))
	})
}

func TestCopiedNullVersionStaysUntilItsKeyIsSettled(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		keys := []string{"copied", "not-copied"}
		for _, key := range keys {
			f.sendPut(key, "", []byte("shipped"))
		}
		f.enableVersioning()
		removal := s3client.Request{Method: http.MethodDelete, Key: "copied", Query: "versionId=null"}
		f.runFailback(func(topology.Site) { f.sendPut("copied", "", []byte("unshipped")) }, func(b topology.Site) {
			f.requireAccepted(makeCaptionEdit("copied", "", 1))
			f.requireRefusal(f.bucketFixture, removal)
			f.deleteVersion(b, "copied", "")
			f.sendPut("copied", "", []byte("latest")) // It settles only the current version.
			f.requireRefusal(f.bucketFixture, removal)

			const entry = "<Object><Key>%s</Key><VersionId>null</VersionId></Object>"
			batch := f.requireStatus(b, s3client.Request{Method: http.MethodPost, Query: "delete=", Body: fmt.Appendf(nil, "<Delete>"+entry+entry+"</Delete>", keys[0], keys[1])}, http.StatusOK, "the batch")
			if body := string(batch.Body); !strings.Contains(body, "<Deleted><Key>not-copied<") || string(batch.FindElement("Code")) != "SlowDown" {
				f.t.Errorf("the result of the batch is %s, expected one deletion and one SlowDown", body)
			}
			f.readSubresource("copied", "versionId=null")
		})
		f.requireAccepted(removal)
	})
}

func TestPullEndsTheRefusalsOfItsKey(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.sendPut("photo", "", []byte("shipped"))
		f.enableVersioning()
		resume := f.failOverWithStalledDrain(func() { f.sendPut("photo", "tagging=", []byte(albumTagging)) })
		for caption := range shard.MaxStaleSelfCopyCount + 1 {
			const ordinaryQueryLength = len("versionId=") + 32
			if query := f.requireAccepted(makeCaptionEdit("photo", "", caption)); len(query) != ordinaryQueryLength {
				f.t.Fatalf("the self-copy of a settled key has %s, expected the ID of an ordinary version", query)
			}
		}
		f.deleteVersion(topology.ClusterB, "photo", "versionId=null")
		if tags := string(f.readSubresource("photo", "tagging=").Body); !strings.Contains(tags, "summer") {
			f.t.Errorf("the copy has the tags %s, expected the unshipped ones", tags)
		}
		resume()
	})
}

func TestAlternatingBoundAndGranteeEditsAreLimited(t *testing.T) {
	runVersionTest(t, func(owner versionFixture) {
		guest, guestID := owner.createUser("guest")
		guestGrant := s3client.Header{Name: "x-amz-grant-full-control", Value: "id=" + string(guestID)}
		etag := s3client.Header{Name: "if-match", Value: string(owner.sendPut("photo", "", []byte("shipped"), guestGrant).Header.Peek("ETag"))}
		granteeEdit := s3client.Request{Method: http.MethodPut, Key: "photo", Query: "acl=", Headers: []s3client.Header{guestGrant}}
		owner.runFailback(func(topology.Site) { owner.sendPut("other", "", nil) }, func(topology.Site) {
			const maxPairCount = 8
			for range 2 {
				for range maxPairCount {
					owner.sendPut("photo", "acl=", nil, guestGrant, etag)
					guest.requireAccepted(granteeEdit)
				}
				owner.sendPut("photo", "acl=", nil, guestGrant, etag)
				owner.requireRefusal(guest, granteeEdit)
				guest.sendPut("photo", "acl=", nil, privateACLHeader) // A complete revocation proceeds, and ends the nesting.
			}
		})
	})
}
