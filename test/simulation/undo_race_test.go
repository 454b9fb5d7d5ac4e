package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each body is only in cluster a, so its restore takes several round trips. The purges start at different points of that time.
func TestPurgeDuringAnUndoLeavesNoObject(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		const linkDelay = 100 * time.Millisecond
		keys := strings.Split("abcdefgh", "")
		f.runFailback(func(topology.Site) {
			for _, key := range keys {
				f.putResource(key, "", strings.Repeat(key, object.ChunkSize+1))
			}
		}, func(b topology.Site) {
			for _, key := range keys {
				f.deleteVersion(b, key, "")
			}
		})
		f.setLinkDelay(linkDelay)
		for index, key := range keys {
			var undo sync.WaitGroup
			undo.Go(func() {
				request := admin.UndoRequest{Epoch: 1, Bucket: "simulation", Prefix: key}
				if _, err := f.admin.UndoRemovals(f.t.Context(), request, func(admin.UndoneKey) error { return nil }); err != nil {
					f.t.Errorf("the undo of key %q returned %v, expected no error", key, err)
				}
			})
			time.Sleep(time.Duration(index) * linkDelay)
			f.requireStatus(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: key, Query: "purge="}, http.StatusOK, "the purge")
			undo.Wait()
			f.requireBody(key, "")
		}
	})
}

func makeTagging(audience string) string {
	return fmt.Sprintf("<Tagging><TagSet><Tag><Key>audience</Key><Value>%s</Value></Tag></TagSet></Tagging>", audience)
}

// setAudiencePolicy lets everyone read the objects with the tag audience=public.
func (f versionFixture) setAudiencePolicy() {
	policy := `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject",
		"Resource": "arn:aws:s3:::simulation/*", "Condition": {"StringEquals": {"s3:ExistingObjectTag/audience": "public"}}}]}`
	f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(policy)}, http.StatusNoContent, "the policy")
}

func (f versionFixture) setAudience(site topology.Site, key, audience string) {
	f.t.Helper()
	f.requireStatus(site, s3client.Request{Method: http.MethodPut, Key: key, Query: "tagging=", Body: []byte(makeTagging(audience))}, http.StatusOK, "the tags of "+key)
}

// Each cluster's copy of one key lacks the edit that the other cluster made.
func TestUndoRestoresTheNewestTagsOfBothClusters(t *testing.T) {
	for _, primary := range topology.Clusters {
		t.Run("primary "+primary.String(), func(t *testing.T) {
			runWithAndWithoutVersioning(t, func(f versionFixture) {
				keys := []string{"edited-on-a", "edited-on-b"}
				for _, key := range keys {
					f.putResource(key, "", "content")
					f.setAudience(topology.ClusterA, key, "public")
				}
				f.runFailback(func(a topology.Site) { f.setAudience(a, keys[0], "family") }, func(b topology.Site) {
					f.setAudience(b, keys[1], "family")
					for _, key := range keys {
						f.deleteVersion(b, key, "")
					}
				})
				if primary == topology.ClusterA {
					require.Value(f.operator.Switchover(f.t.Context(), primary))
				}
				f.requireUndo(firstEpochUndo, keys...)
				for _, key := range keys {
					tags := f.requireStatus(primary, s3client.Request{Method: http.MethodGet, Key: key, Query: "tagging="}, http.StatusOK, "the tags").Body
					if !strings.Contains(string(tags), "family") {
						f.t.Errorf("key %q has the tags %s, expected audience=family", key, tags)
					}
				}
			})
		})
	}
}

// The revocation on cluster b is in no copy of the unshipped content, which is the one that the undo restores.
func TestUndoPublishesNothingThroughATag(t *testing.T) {
	runWithAndWithoutVersioning(t, func(f versionFixture) {
		f.setAudiencePolicy()
		for _, key := range []string{"deleted", "revoked"} {
			f.putResource(key, "", "shipped")
			f.setAudience(topology.ClusterA, key, "public")
		}
		f.runFailback(func(a topology.Site) {
			f.putResource("revoked", "", "unshipped")
			f.setAudience(a, "revoked", "public")
		}, func(b topology.Site) {
			f.setAudience(b, "revoked", "family")
			f.deleteVersion(b, "revoked", "")
			f.deleteVersion(b, "deleted", "")
		})
		f.requireUndo(firstEpochUndo, "deleted", "revoked")
		f.requireBody("revoked", "unshipped")
		for _, key := range []string{"deleted", "revoked"} {
			f.requireOtherUserStatus(key, "", http.StatusForbidden)
			f.setAudience(topology.ClusterB, key, "public")
			f.requireReplicatedStatus(key, http.StatusOK)
		}
	})
}
