package control

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestShardIsNewOnlyUntilAQuorumHasWatermarks(t *testing.T) {
	getNodeID := func(index int) topology.NodeID { return topology.NewNodeID(topology.ClusterA, index) }
	committed, initial := multiraft.Watermarks{0: multiraft.GetLowestWatermark()}, multiraft.Watermarks{0: {Term: 1, Index: 1}}
	for name, test := range map[string]struct {
		watermarks NodeWatermarks
		modify     func(*Configuration)
		isNew      bool
	}{
		"no watermark":    {isNew: true},
		"initial entry":   {watermarks: NodeWatermarks{getNodeID(0): committed, getNodeID(1): initial, getNodeID(2): initial}, isNew: true},
		"other cluster":   {watermarks: NodeWatermarks{getNodeID(0): committed, topology.NewNodeID(topology.ClusterB, 0): committed}, isNew: true},
		"quorum":          {watermarks: NodeWatermarks{getNodeID(0): committed, getNodeID(2): committed}},
		"moved replicas":  {watermarks: NodeWatermarks{getNodeID(3): committed, getNodeID(4): committed}},
		"earlier version": {modify: func(c *Configuration) { c.ClusterVersion = release.VersionKeyUnits - 1 }},
		"forced failover": {modify: func(c *Configuration) { c.Forks = []uint64{1} }},
		"restored shard":  {modify: func(c *Configuration) { c.Clusters[topology.ClusterA].setRestore(0, ShardRestore{Incarnation: 2}) }},
		"rebuilt cluster": {
			watermarks: NodeWatermarks{getNodeID(3): committed, getNodeID(4): committed}, isNew: true,
			modify: func(c *Configuration) {
				c.Clusters[topology.ClusterA].Incarnation, c.Retired = 2, []topology.NodeID{getNodeID(3), getNodeID(4)}
			},
		},
		"rebuild after a forced failover": {modify: func(c *Configuration) { c.Forks, c.Clusters[topology.ClusterA].Rebuilding = []uint64{1}, true }, isNew: true},
	} {
		cluster := &Cluster{Incarnation: 1, InitialPlacement: [][]topology.NodeID{{getNodeID(0), getNodeID(1), getNodeID(2)}}}
		configuration := &Configuration{ClusterVersion: release.VersionKeyUnits, Clusters: map[topology.Site]*Cluster{topology.ClusterA: cluster}}
		if test.modify != nil {
			test.modify(configuration)
		}
		state := MachineState{Configuration: configuration, Watermarks: test.watermarks}
		if shards := state.ListNewShards(topology.ClusterA); slices.Contains(shards, 0) != test.isNew {
			t.Errorf("%s: ListNewShards returned %v, expected isNew=%t for shard 0", name, shards, test.isNew)
		}
	}
}
