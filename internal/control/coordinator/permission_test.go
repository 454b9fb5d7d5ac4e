package coordinator

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestPermissionChangeFencesNodesThatLackIt(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		writer, resume := d.getNode(a, 0), make(chan struct{})
		defer close(resume)
		for _, site := range topology.Clusters {
			d.getNode(site, 3).Subscribe(func(c *control.Configuration) {
				if c.GetBucket("photos") != nil {
					<-resume // Blocks every later adoption.
				}
			})
		}
		require.NoError(t, writer.CreateBucket(t.Context(), control.CreateBucket{Name: "photos", Owner: d.initial.FindUser(control.RootUserName).ID}))
		require.NoError(t, writer.SetObjectOwnership(t.Context(), writer.GetConfiguration().GetBucket("photos"), control.BucketOwnerEnforced))
		for _, site := range topology.Clusters {
			node := d.getNode(site, 3)
			if isPrimary, err := node.IsPrimary(), node.WaitForCatalog(t.Context()); isPrimary || !errors.Is(err, control.ErrUnavailable) {
				t.Errorf("node %s3 lacks the change, but IsPrimary is %t and WaitForCatalog returned %v", site, isPrimary, err)
			}
		}
	})
}

func TestRevocationIsOrderedWithBucketChanges(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		key := require.Value(d.CreateUser(t.Context(), "ann", nil))
		revokeKey := func(*control.Configuration) error { // Runs after the submitter's own check of the key.
			_, err := d.Revoke(t.Context(), control.RevokeAccessKey{ID: key.ID})
			return err
		}
		ctx := controlrpc.WithRequester(t.Context(), controlrpc.Requester{Actor: control.Actor{AccessKeyID: key.ID}, AuthorizeChange: revokeKey})
		if err := d.getNode(a, 3).CreateBucket(ctx, control.CreateBucket{Name: "photos", Owner: key.User}); !errors.Is(err, control.ErrKeyRevoked) {
			t.Errorf("CreateBucket returned %v, expected %v", err, control.ErrKeyRevoked)
		}
	})
}
