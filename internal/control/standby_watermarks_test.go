package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestStandbyGetsImpliedWatermarksUnlessItsShardsMayBeNew(t *testing.T) {
	for name, test := range map[string]struct {
		modify                        func(*Configuration)
		areWatermarksLost, isExpected bool
	}{
		"lost watermarks":    {func(*Configuration) {}, true, true},
		"never started":      {func(*Configuration) {}, false, false},
		"earlier version":    {func(c *Configuration) { c.ClusterVersion-- }, true, false},
		"new deployment":     {func(c *Configuration) { c.HasServed = false }, true, false},
		"unfinished rebuild": {func(c *Configuration) { c.Clusters[b].Incarnation, c.Clusters[b].Rebuilding = 2, true }, true, false},
		"finished rebuild":   {func(c *Configuration) { c.Clusters[b].Incarnation = 2 }, false, true},
	} {
		s := newTestState(t)
		s.ClusterVersion, s.HasServed = release.VersionKeyUnits, true
		first := require.Value(s.RecoverGroup(0, nil))
		test.modify(first)
		first.AddStandbyWatermarks(test.areWatermarksLost)
		for shard, replicas := range first.Clusters[b].InitialPlacement {
			for _, node := range replicas {
				if watermark := first.SeedWatermarks[node][multiraft.GroupID(shard)]; (watermark == multiraft.GetLowestWatermark()) != test.isExpected {
					t.Errorf("%s: node %s has the watermark %v for shard %d, expected an implied one: %t", name, node, watermark, shard, test.isExpected)
				}
			}
		}
	}
}
