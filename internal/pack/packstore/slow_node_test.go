package packstore

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSlowNodeIsUsedOnlyWhenTheOthersDoNotSuffice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, data := startCluster(t, 5, 5), newData(1<<20)
		layout, user, slow := c.writePack(data, pack.FullStrength), c.nodes[0], c.nodes[1]
		c.members.Slow = []topology.NodeID{slow.id}
		user.SetMembers(c.members)

		later := c.writePack(data, pack.FullStrength)
		if slices.ContainsFunc(later.Fragments, func(fragment pack.Fragment) bool { return fragment.Disk.GetNode() == slow.id }) {
			t.Errorf("%s got one of the new fragments %+v", slow.id, later.Fragments)
		}
		c.nodes[4].stop()
		for range 10 {
			c.requireRange(user, layout, 0, data)
		}
		if count := slow.readCount.Load(); count > 0 {
			t.Errorf("%s served %d reads, expected none", slow.id, count)
		}
		c.nodes[3].stop()
		c.requireRange(user, layout, 0, data)
	})
}
