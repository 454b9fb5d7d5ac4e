package simulation

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// getStatusOnClusterB sends request, and accepts any status.
func (f bucketFixture) getStatusOnClusterB(request s3client.Request) int {
	client := require.Value(s3client.New(f.config.GetEndpoints(topology.ClusterB)[0], f.client))
	defer client.CloseIdleConnections()
	var response s3client.Response
	request.Bucket = "simulation"
	require.NoError(f.t, client.Do(&request, &response))
	return response.Header.StatusCode()
}

// checkReadIsDenied returns an error unless another user's GET of key on cluster b has status 403.
func (f versionFixture) checkReadIsDenied(key string) error {
	if status := f.otherUser.getStatusOnClusterB(s3client.Request{Method: http.MethodGet, Key: key}); status != http.StatusForbidden {
		return fmt.Errorf("another user's read of key %q has status %d, expected 403", key, status)
	}
	return nil
}

// Each subtest sends one request for two keys. They differ only in that a purge preceded the unshipped upload of one.
func TestWriteDoesNotRestateTheStateOfAPurgedObject(t *testing.T) {
	const checksumName = "x-amz-meta-md5chksum"
	staleChecksum := s3client.Header{Name: checksumName, Value: "shipped"}
	requestBuilders := map[string]func(f versionFixture, key string, staleACL []byte) s3client.Request{
		"ACL of the null version": func(_ versionFixture, key string, _ []byte) s3client.Request {
			return s3client.Request{Method: http.MethodPut, Key: key, Query: "acl=&versionId=null", Headers: []s3client.Header{publicACLHeader}}
		},
		"ACL document of s3cmd": func(f versionFixture, key string, staleACL []byte) s3client.Request {
			f.sendPut(key, "", nil, makeSelfCopyHeaders(key, "", noCacheHeader)...)
			return s3client.Request{Method: http.MethodPut, Key: key, Query: "acl=", Body: staleACL}
		},
		"checksum header": func(_ versionFixture, key string, _ []byte) s3client.Request {
			return s3client.Request{Method: http.MethodPut, Key: key, Headers: makeSelfCopyHeaders(key, "", staleChecksum)}
		},
	}
	for name, buildRequest := range requestBuilders {
		t.Run(name, func(t *testing.T) {
			runVersionTest(t, func(f versionFixture) {
				_, granteeID := f.createUser("grantee")
				keys := []string{"overwritten", "purged"}
				for _, key := range keys {
					f.sendPut(key, "", []byte("shipped"), publicACLHeader, staleChecksum)
				}
				staleACL := f.readSubresource("purged", "acl=").Body
				f.drainChanges(func() {
					f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodDelete, Key: "purged", Query: "purge="}, http.StatusOK, "the purge")
					for _, key := range keys {
						f.sendPut(key, "", []byte("unshipped"), s3client.Header{Name: "x-amz-grant-read", Value: "id=" + string(granteeID)}, s3client.Header{Name: checksumName, Value: "unshipped"})
					}
				})
				for _, key := range keys {
					f.requirePreconditionFailure(buildRequest(f, key, staleACL))
					require.NoError(f.t, f.checkReadIsDenied(key))
				}
			})
		})
	}
}

func TestMultipartSelfCopyKeepsATagEditThatDrainsBeforeItsCompletion(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		f.setAudiencePolicy()
		publicTag := s3client.Header{Name: "x-amz-tagging", Value: "audience=public"}
		keys := []string{"before-drain", "after-drain"}
		for _, key := range keys {
			f.sendPut(key, "", []byte("shipped"), publicTag)
		}
		copies := map[string]*multipartCopy{}
		f.runFailback(func(a topology.Site) {
			for _, key := range keys {
				f.setAudience(a, key, "family")
			}
		}, func(topology.Site) {
			for _, key := range keys {
				copies[key] = f.startMultipartCopy(key, noCacheHeader, publicTag).copyPart("", "bytes=0-6")
			}
			copies["before-drain"].requireCompletionStatus(http.StatusOK)
		})
		for _, key := range keys {
			f.requireOtherUserStatus(key, "", http.StatusForbidden)
		}
		copies["after-drain"].requireCompletionStatus(http.StatusOK)
		f.requireReplicatedStatus("after-drain", http.StatusForbidden)
		f.requireHeader("after-drain", noCacheHeader)
	})
}

// The keys differ only in that the old primary has an unshipped upload of one.
func TestUndoKeepsATagEditThatWasMadeOnOlderContent(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.setFamilyDenyPolicy()
		keys := []string{"bound", "bound-above-unbound", "overwritten", "unchanged"}
		for _, key := range keys {
			f.putResource(key, "", "shipped")
		}
		f.runFailback(func(topology.Site) {
			for _, key := range keys[:3] {
				f.putResource(key, "", "unshipped")
			}
		}, func(b topology.Site) {
			for _, key := range keys[1:] {
				f.setAudience(b, key, "family")
				require.NoError(f.t, f.checkReadIsDenied(key))
			}
			for key, audience := range map[string]string{"bound": "family", "bound-above-unbound": "public"} {
				f.sendPut(key, "tagging=&versionId=null", []byte("<Tagging><TagSet><Tag><Key>audience</Key><Value>"+audience+"</Value></Tag></TagSet></Tagging>"))
			}
			for _, key := range keys {
				f.deleteVersion(b, key, "")
			}
		})
		f.requireUndo(firstEpochUndo, keys...)
		for _, key := range keys {
			f.requireFamilyTag(key, key != "bound") // The drain would have cancelled the edit of "bound".
			require.NoError(f.t, f.checkReadIsDenied(key))
		}
	})
}
