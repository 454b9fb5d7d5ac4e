package control

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRebuildSpreadsReplicasOnlyFromClusterVersion5(t *testing.T) {
	const site = topology.ClusterA
	for _, version := range []release.ClusterVersion{release.VersionSettledKeys, release.VersionRecoveryRules} {
		c := &Configuration{
			FormatVersion: FormatVersion, ClusterVersion: version, ShardCount: 10, Epoch: 2, DrainedThrough: 1,
			Epochs:   []EpochRecord{{Epoch: 1, State: EpochDrained}, {Epoch: 2}},
			Clusters: map[topology.Site]*Cluster{site: {Incarnation: 1}, site.GetPeer(): {Incarnation: 1}},
		}
		nodes, stride := newNodes(site, 0, 10), 1
		if version == release.VersionRecoveryRules {
			stride = 3
		}
		actual := require.Value(c.Apply(RebuildCluster{Cluster: site, Incarnation: 1, Nodes: nodes}, time.Time{})).Clusters[site].Placement[0]
		if expected := []topology.NodeID{nodes[0].ID, nodes[stride].ID, nodes[2*stride].ID}; !slices.Equal(actual, expected) {
			t.Errorf("at cluster version %d, shard 0 has the replicas %v, expected %v", version, actual, expected)
		}
	}
}
