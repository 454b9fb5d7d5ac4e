package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestMoveEndsOnlyOnTheReportOfALeaderThatKnowsThePlacement(t *testing.T) {
	const site = topology.ClusterA
	var ids []topology.NodeID
	configuration := &control.Configuration{ShardCount: 1, Settings: control.Settings{RepairDelay: time.Hour}}
	for index := range 4 {
		ids = append(ids, topology.NewNodeID(site, index))
		configuration.Nodes = append(configuration.Nodes, topology.Node{ID: ids[index]})
	}
	restored, canceled := ids[:3], ids[1:]
	configuration.Clusters = map[topology.Site]*control.Cluster{site: {
		Placement: [][]topology.NodeID{restored},
		Departing: map[topology.ShardID][]topology.NodeID{0: ids[3:]},
	}}
	for _, target := range [][]topology.NodeID{nil, canceled, restored} {
		now := time.Now()
		report := controlrpc.NodeReport{Shards: []controlrpc.ShardReport{{Voters: restored, TargetVoters: target}}}
		command := planShards(&view{
			observation: observation{configuration: configuration}, now: now, leaderSince: now,
			reports: map[topology.NodeID]controlrpc.ReceivedReport{ids[1]: {NodeReport: report, ReceivedAt: now}},
		}, site)
		if _, isFinished := command.(control.FinishMove); isFinished != slices.Equal(target, restored) {
			t.Errorf("with target voters %v the command is %#v, expected FinishMove only for %v", target, command, restored)
		}
	}
}

func TestVoterChangeEndsOnlyWhenTheLeaderConvergesToTheVoters(t *testing.T) {
	var ids []topology.NodeID
	for index := range 4 {
		ids = append(ids, topology.NewNodeID(topology.ClusterA, index))
	}
	restored, canceled := ids[:3], ids[1:]
	configuration := &control.Configuration{Epoch: 1, Voters: restored, DepartingVoters: ids[3:]}
	for _, target := range [][]topology.NodeID{nil, canceled, restored} {
		command := planVoters(&view{observation: observation{configuration: configuration}, controlVoters: restored, controlTargetVoters: target})
		if _, isFinished := command.(control.FinishVoterChange); isFinished != slices.Equal(target, restored) {
			t.Errorf("with target voters %v the command is %#v, expected FinishVoterChange only for %v", target, command, restored)
		}
	}
}
