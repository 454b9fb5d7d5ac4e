package coordinator

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestStandbyThatMissedTheReplacementOfTheWitnessTakesOver(t *testing.T) {
	runTest(t, control.InitialOptions{}, func(t *testing.T, d *deployment) {
		witnesses := listNodes(witness, 2)
		d.stopNodes(listNodes(b, testNodeCount)...)
		d.startNodes(witnesses[1])
		require.NoError(t, d.ChangeNodes(t.Context(), d.describeNodes(witnesses[1]), witnesses[:1]))
		d.waitUntil("the old witness is retired", func(c *control.Configuration) bool { return c.IsRetired(witnesses[0]) })
		d.stopNodes(witnesses[0])
		time.Sleep(5 * time.Second)
		d.stopNodes(listNodes(a, testNodeCount)...)
		d.startNodes(listNodes(b, testNodeCount)...)
		time.Sleep(20 * time.Second) // An operator's command could pass the members on.
		if c := d.getNode(b, 0).GetConfiguration(); c.GetPrimary() != b || c.GetGeneration() != 0 {
			t.Errorf("the primary is %s in generation %d, expected b in generation 0", c.GetPrimary(), c.GetGeneration())
		}
	})
}
