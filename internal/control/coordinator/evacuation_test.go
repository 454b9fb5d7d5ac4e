package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// A replica is moving from node 0 to node 3, which is then removed.
func TestMoveToARemovedNodeIsRedirectedOnceThatNodeIsDown(t *testing.T) {
	const site = topology.ClusterA
	for name, test := range map[string]struct{ leaving, running, expected []int }{
		"replacement":    {leaving: []int{0, 3}, running: []int{1, 2, 4}, expected: []int{4, 1, 2}},
		"addition":       {leaving: []int{3}, running: []int{0, 1, 2}, expected: []int{0, 1, 2}},
		"running target": {leaving: []int{0, 3}, running: []int{1, 2, 3, 4}},
		"staying target": {leaving: []int{0}, running: []int{1, 2, 4}},
	} {
		listIDs := func(indexes ...int) (ids []topology.NodeID) {
			for _, index := range indexes {
				ids = append(ids, topology.NewNodeID(site, index))
			}
			return ids
		}
		cluster := &control.Cluster{Placement: [][]topology.NodeID{listIDs(3, 1, 2)}, Departing: map[topology.ShardID][]topology.NodeID{0: listIDs(0)}}
		configuration := &control.Configuration{
			ShardCount: 1, Settings: control.Settings{RepairDelay: time.Hour}, Leaving: listIDs(test.leaving...),
			Clusters: map[topology.Site]*control.Cluster{site: cluster},
		}
		for index, domain := range []string{"rack0", "rack1", "rack2", "rack0", "rack0"} {
			configuration.Nodes = append(configuration.Nodes, topology.Node{ID: topology.NewNodeID(site, index), FailureDomain: domain})
		}
		now, reports := time.Now(), map[topology.NodeID]controlrpc.ReceivedReport{}
		for _, id := range listIDs(test.running...) {
			reports[id] = controlrpc.ReceivedReport{ReceivedAt: now}
		}
		leaderReport := controlrpc.NodeReport{Shards: []controlrpc.ShardReport{{Voters: listIDs(0, 1, 2), TargetVoters: cluster.Placement[0]}}}
		reports[topology.NewNodeID(site, 1)] = controlrpc.ReceivedReport{NodeReport: leaderReport, ReceivedAt: now}

		command := planShards(&view{observation: observation{configuration: configuration}, now: now, leaderSince: now.Add(-time.Minute), reports: reports}, site)
		if move, _ := command.(control.SetReplicas); !slices.Equal(move.Move.Replicas, listIDs(test.expected...)) {
			t.Errorf("%s: the command is %+v, expected replicas %v", name, command, listIDs(test.expected...))
		}
	}
}
