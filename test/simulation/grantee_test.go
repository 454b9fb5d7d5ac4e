package simulation

import (
	"net/http"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// createUser returns a fixture whose requests a new user signs.
func (f bucketFixture) createUser(name string) (bucketFixture, object.UserID) {
	key := require.Value(f.operator.CreateUser(f.t.Context(), name, nil))
	f.client.Credentials = s3client.Credentials{AccessKeyID: key.ID, SecretAccessKey: string(key.Secret)}
	return f, key.User
}

func TestFormerGranteeCannotPublish(t *testing.T) {
	runBucketTest(t, func(owner bucketFixture) {
		guest, guestID := owner.createUser("guest")
		otherUser, _ := owner.createUser("stranger")
		put := func(user bucketFixture, key, query string, headers ...s3client.Header) {
			user.requireStatus(owner.findPrimary(), s3client.Request{Method: http.MethodPut, Key: key, Query: query, Headers: headers}, http.StatusOK, "a PUT of "+key)
		}
		expectedStatuses := map[string]int{"overwritten": http.StatusForbidden, "revoked": http.StatusForbidden, "unchanged": http.StatusOK}
		guestGrant := s3client.Header{Name: "x-amz-grant-full-control", Value: "id=" + string(guestID)}
		put(owner, "private", "", guestGrant)
		for key := range expectedStatuses {
			put(owner, key, "", guestGrant, s3client.Header{Name: "x-amz-grant-read", Value: "uri=http://acs.amazonaws.com/groups/global/AllUsers"})
		}
		require.NoError(t, owner.waitForStatus(chaos.CheckDrained))
		heal := owner.cutRoutes(isBetweenClusters)
		put(owner, "overwritten", "")
		put(owner, "revoked", "acl=", s3client.Header{Name: "x-amz-acl", Value: "private"})
		require.Value(owner.operator.Failover(owner.t.Context(), topology.ClusterB))
		owner.requireRefusal(guest, s3client.Request{Method: http.MethodPut, Key: "private", Query: "acl=", Headers: []s3client.Header{publicACLHeader}})
		for key := range expectedStatuses { // These edits add no grant, but would undo the unshipped changes.
			put(guest, key, "acl=", s3client.Header{Name: "x-amz-acl", Value: "public-read"})
		}
		heal()
		require.NoError(t, owner.waitForStatus(chaos.CheckDrained))
		for key, expected := range expectedStatuses {
			for _, site := range topology.Clusters {
				otherUser.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: key}, expected, key)
			}
		}
		var cancelledKeys []string
		require.Value(owner.admin.ListDrainedKeys(owner.t.Context(), admin.DrainQuery{Epoch: 2, OnlySuperseded: true}, func(key admin.DrainedKey) error {
			cancelledKeys = append(cancelledKeys, key.Key)
			return nil
		}))
		if len(cancelledKeys) != 2 {
			t.Errorf("epoch 2 reports %v as superseded, expected the two cancelled edits", cancelledKeys)
		}
	})
}
