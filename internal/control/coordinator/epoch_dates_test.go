package coordinator

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDrainRecordsTheLatestDateOfAnEpoch(t *testing.T) {
	owner, peer := topology.NewNodeID(topology.ClusterA, 0), topology.NewNodeID(topology.ClusterB, 0)
	for name, test := range map[string]struct {
		reason       control.Reason
		peerEpoch    object.Epoch // Zero for a peer without a report.
		expectedDate int64        // Zero if the drain must not be recorded.
	}{
		"intact shard":                       {control.ReasonAborted, 0, 100},
		"restored shard":                     {control.ReasonRestore, 3, 300},
		"restored shard, peer in old epoch":  {control.ReasonRestore, 1, 400},
		"restored shard, peer has no report": {control.ReasonRestore, 0, 0},
	} {
		configuration := &control.Configuration{
			ClusterVersion: release.VersionKeyUnits, ShardCount: 1, HasServed: true, Epoch: 3, Nodes: []topology.Node{{ID: owner}, {ID: peer}},
			Epochs:  []control.EpochRecord{{Epoch: 1, State: control.EpochUndrained}, {Epoch: 3, State: control.EpochActive, Reason: test.reason}},
			Catalog: control.NewCatalog(),
			Clusters: map[topology.Site]*control.Cluster{
				topology.ClusterA: {Restores: map[topology.ShardID]control.ShardRestore{0: {Incarnation: 2}}}, topology.ClusterB: {},
			},
		}
		now, reports := time.Now(), map[topology.NodeID]controlrpc.ReceivedReport{}
		addReport := func(node topology.NodeID, report controlrpc.ShardReport) {
			reports[node] = controlrpc.ReceivedReport{NodeReport: controlrpc.NodeReport{Shards: []controlrpc.ShardReport{report}}, ReceivedAt: now}
		}
		addReport(owner, controlrpc.ShardReport{Version: object.Version{Epoch: 3}, Shipped: object.Version{Epoch: 3}, LatestDateBeforeEpoch: 100, LatestDate: 200})
		if test.peerEpoch != 0 {
			addReport(peer, controlrpc.ShardReport{Version: object.Version{Epoch: test.peerEpoch}, LatestDateBeforeEpoch: 300, LatestDate: 400})
		}
		command := planBookkeeping(&view{observation: observation{configuration: configuration}, now: now, leaderSince: now, reports: reports})
		if shipped, isShipped := command.(control.RecordShipped); isShipped != (test.expectedDate != 0) || shipped.LatestDate != test.expectedDate {
			t.Errorf("%s: the command is %#v, expected LatestDate %d", name, command, test.expectedDate)
		}
	}
}
