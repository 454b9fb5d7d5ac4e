package coordinator

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func expectReadResult(t *testing.T, node *testNode, situation string, expected error) {
	t.Helper()
	if _, err := node.BeginRead(t.Context()); !errors.Is(err, expected) {
		t.Errorf("BeginRead %s returned %v, expected %v", situation, err, expected)
	}
}

func TestIsolatedNodeServesReadsForMaxCatalogAge(t *testing.T) {
	runTest(t, control.InitialOptions{DisableAutomaticFailover: true}, func(t *testing.T, d *deployment) {
		id := topology.NewNodeID(a, 3)
		node := d.getNode(a, 3)
		d.cutSites(a, b, witness)
		time.Sleep(controlrpc.MaxCatalogAge - time.Second)
		expectReadResult(t, node, "before the limit", nil)
		time.Sleep(3 * time.Second)
		expectReadResult(t, node, "after the limit", control.ErrUnavailable)
		expectReadResult(t, d.getNode(b, 3), "on the connected standby", nil)
		node = d.restartNode(id)
		expectReadResult(t, node, "after a restart", control.ErrUnavailable)

		_, err := d.AllowClusterStaleReads(t.Context(), a)
		require.NoError(t, err)
		expectReadResult(t, node, "with the operator's exemption", nil)
		expectRefusal(t, node)

		d.network.Heal()
		time.Sleep(10 * time.Second)
		d.cutSites(a, b, witness)
		time.Sleep(controlrpc.RevocationDelay)
		expectReadResult(t, node, "in the next isolation", control.ErrUnavailable)
	})
}

func TestRevokeOutlastsTheLeaseOfAnUnreachableNode(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		key, err := d.CreateUser(t.Context(), "ann", nil)
		require.NoError(t, err)
		id := topology.NewNodeID(a, 3)
		for _, other := range append(d.initial.ListNodeIDs(a, b, witness), 0) {
			d.network.Cut(id, other)
			d.network.Cut(other, id)
		}
		revocation, err := d.Revoke(t.Context(), control.RevokeAccessKey{ID: key.ID})
		require.NoError(t, err)
		node := d.getNode(a, 3)
		if role := node.GetRole().Role; role != controlrpc.RoleFenced || !slices.Equal(revocation.UnreachableNodes, []topology.NodeID{id}) {
			t.Errorf("Revoke returned %+v while node %s is %s, expected it to be unreachable and fenced", revocation, id, role)
		}
		time.Sleep(time.Until(revocation.ReadsEndAt))
		expectReadResult(t, node, "at ReadsEndAt", control.ErrUnavailable)
	})
}

func TestLeaseOutlastsASlowAdoptionButNotARevocation(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		key, err := d.CreateUser(t.Context(), "ann", nil)
		require.NoError(t, err)
		slow, resume := d.getNode(a, 3), make(chan struct{})
		defer close(resume)
		slow.Subscribe(func(c *control.Configuration) {
			if c.GetBucket("first") != nil {
				<-resume
			}
		})
		stopWrites := d.watchWrites(a, 3)
		for _, name := range []string{"first", "second"} {
			require.NoError(t, d.getNode(a, 0).CreateBucket(t.Context(), control.CreateBucket{Name: name, Owner: key.User}))
		}
		time.Sleep(controlrpc.MaxCatalogAge / 2)
		stopWrites()
		if slow.GetConfiguration().GetBucket("second") != nil {
			t.Fatal("the listener did not block the adoption")
		}
		_, err = d.Revoke(t.Context(), control.RevokeAccessKey{ID: key.ID})
		require.NoError(t, err)
		if role := slow.GetRole().Role; role != controlrpc.RoleFenced {
			t.Errorf("the node that lacks the revocation is %s, expected %s", role, controlrpc.RoleFenced)
		}
	})
}

func TestDamagedCatalogIsFetchedAgain(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		id := topology.NewNodeID(a, 3)
		require.NoError(t, d.getNode(a, 0).CreateBucket(t.Context(), control.CreateBucket{Name: "photos", Owner: d.initial.FindUser(control.RootUserName).ID}))
		for _, name := range []string{"/catalog-0.jsonl", "/catalog-1.jsonl"} {
			require.NoError(t, atomicfile.Write(d.disks[id], name, []byte("damage")))
		}
		node := d.restartNode(id)
		expectReadResult(t, node, "after the repair", nil)
		if node.GetConfiguration().GetBucket("photos") == nil {
			t.Error("the node serves without the bucket")
		}
		d.stopNodes(d.initial.ListNodeIDs(a, b, witness)...)
		if d.startNodes(id); d.getNode(a, 3).GetConfiguration().GetBucket("photos") == nil {
			t.Error("the fetched catalog was not saved")
		}
	})
}

// The catalog spans several pages, and only one node that is no voter has all of it.
func TestForcedFailoverKeepsALargeCatalog(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		const bucketCount = 12
		lagging, writer := listNodes(b, testNodeCount-1), d.getNode(a, 0)
		d.stopNodes(lagging...)
		for index := range bucketCount {
			name := fmt.Sprint("bucket", index)
			require.NoError(t, writer.CreateBucket(t.Context(), control.CreateBucket{Name: name, Owner: d.initial.FindUser(control.RootUserName).ID}))
			require.NoError(t, writer.SetBucketCORS(t.Context(), writer.GetConfiguration().GetBucket(name), []control.CORSRule{{ID: strings.Repeat("x", 60<<10)}}))
		}
		d.stopNodes(slices.Concat(listNodes(a, testNodeCount), listNodes(witness, 1))...)
		d.startNodes(lagging...)
		_, err := d.ForceFailover(t.Context(), b)
		require.NoError(t, err)
		for _, id := range listNodes(b, testNodeCount) {
			buckets := slices.Collect(d.restartNode(id).GetConfiguration().IterateBuckets())
			if len(buckets) != bucketCount || slices.ContainsFunc(buckets, func(bucket *control.Bucket) bool { return len(bucket.CORS) == 0 }) {
				t.Errorf("node %s has %d buckets, expected %d with CORS rules", id, len(buckets), bucketCount)
			}
		}
	})
}
