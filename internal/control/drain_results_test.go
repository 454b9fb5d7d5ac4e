package control

import (
	"errors"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRebuildGivesUpRetainedCopiesOnlyWithAWriteOff(t *testing.T) {
	const site = topology.ClusterA
	c := &Configuration{
		FormatVersion: FormatVersion, ClusterVersion: release.VersionKeyUnits, ShardCount: 2, Epoch: 2, DrainedThrough: 1,
		Epochs:   []EpochRecord{{Epoch: 1, State: EpochDrained}, {Epoch: 2}},
		Clusters: map[topology.Site]*Cluster{site: {Incarnation: 1}, site.GetPeer(): {Incarnation: 1}},
	}
	c = require.Value(c.Apply(RecordRetainedCopies{Cluster: site, Shards: []ShardCopyCount{{Shard: 1, Incarnation: 1, CopyCount: 12}}}, time.Time{}))
	rebuild := RebuildCluster{Cluster: site, Incarnation: 1, Nodes: newNodes(site, 3, 3)}
	if _, err := c.Apply(rebuild, time.Time{}); !errors.Is(err, ErrRetainedCopies) {
		t.Fatalf("the rebuild returned %v, expected ErrRetainedCopies", err)
	}
	rebuild.WriteOff = true
	if rebuilt := require.Value(c.Apply(rebuild, time.Time{})).Clusters[site]; len(rebuilt.CopyCounts) > 0 || !rebuilt.LostResults[0].Contains(1) {
		t.Errorf("the cluster has CopyCounts %v and LostResults %v, expected none and epoch 1", rebuilt.CopyCounts, rebuilt.LostResults)
	}
}

func TestRebuildLosesTheResultsOfAWrittenOffEpoch(t *testing.T) {
	const site = topology.ClusterA
	for _, state := range []EpochState{EpochUndrained, EpochAbandoned} {
		c := &Configuration{
			FormatVersion: FormatVersion, ClusterVersion: release.VersionKeyUnits, ShardCount: 2, Epoch: 2,
			Epochs:   []EpochRecord{{Epoch: 1, State: state, WrittenOffShards: []topology.ShardID{1}}, {Epoch: 2}},
			Clusters: map[topology.Site]*Cluster{site: {Incarnation: 1}, site.GetPeer(): {Incarnation: 1}},
		}
		rebuild := RebuildCluster{Cluster: site, Incarnation: 1, Nodes: newNodes(site, 3, 3), WriteOff: true}
		if lost := require.Value(c.Apply(rebuild, time.Time{})).Clusters[site].LostResults; !lost[0].Contains(1) || !lost[1].Contains(1) {
			t.Errorf("with an %s epoch, LostResults is %v, expected epoch 1 on both shards", state, lost)
		}
	}
}
