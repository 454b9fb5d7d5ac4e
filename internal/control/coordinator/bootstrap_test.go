package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestEmptyNodeGetsTheConfigurationFromAnAddedNode(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		added := []topology.NodeID{topology.NewNodeID(a, testNodeCount), topology.NewNodeID(b, testNodeCount)}
		d.startNodes(added...)
		require.NoError(t, d.ChangeNodes(t.Context(), d.describeNodes(added...), nil))
		expected := d.waitUntilSettled().Revision
		d.waitUntil("the surviving node has the settled configuration", func(*control.Configuration) bool {
			return d.getNode(b, testNodeCount).GetConfiguration().Revision >= expected
		})
		d.stopNodes(slices.Concat(listNodes(a, testNodeCount+1), listNodes(b, testNodeCount), listNodes(witness, 1))...)
		delete(d.disks, added[0])
		d.startNodes(added[0])
		time.Sleep(10 * time.Second)
		if revision := d.getNode(a, testNodeCount).GetConfiguration().Revision; revision < expected {
			t.Errorf("node %s has revision %d, expected at least %d", added[0], revision, expected)
		}
	})
}

func TestNodeFetchesTheCatalogFromANodeThatItDoesNotKnow(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		outdated, added := topology.NewNodeID(witness, 0), topology.NewNodeID(a, testNodeCount)
		d.stopNodes(outdated)
		d.startNodes(added)
		require.NoError(t, d.ChangeNodes(t.Context(), d.describeNodes(added), nil))
		expected, err := d.Submit(t.Context(), control.CreateUser{Name: "ann", Key: control.GenerateAccessKey()})
		require.NoError(t, err)
		source := d.getNode(a, testNodeCount)
		d.waitUntil("the added node has the user", func(*control.Configuration) bool { return source.GetConfiguration().Revision >= expected.Revision })
		d.stopNodes(slices.Concat(listNodes(a, testNodeCount), listNodes(b, testNodeCount))...)
		d.startNodes(outdated)
		// A control leader makes this offer to each silent node.
		for deadline := time.Now().Add(time.Minute); d.getNode(witness, 0).GetConfiguration().FindUser("ann") == nil; time.Sleep(time.Second) {
			if time.Now().After(deadline) {
				t.Fatalf("node %s has not adopted the configuration that node %s offers", outdated, added)
			}
			source.Exchange(t.Context(), []topology.NodeID{outdated}, source.GetConfiguration())
		}
	})
}
