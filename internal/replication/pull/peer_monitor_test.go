package pull

import (
	"testing"

	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRequestsDoNotWaitForPeerShardWithoutLeader(t *testing.T) {
	monitor, replicas := newPeerMonitor(), []topology.NodeID{1, 2, 3}
	runRounds := func(roundCount int, reachable []topology.NodeID, isExpectedAvailable bool) {
		t.Helper()
		for range roundCount {
			monitor.beginRound(func(topology.NodeID) uint64 { return 0 })
			for _, node := range reachable {
				monitor.recordReply(node, peer.ProbeReply{})
			}
		}
		if monitor.isAvailable(0, replicas) != isExpectedAvailable {
			t.Errorf("after %d rounds in which %v replied, expected availability %t", roundCount, reachable, isExpectedAvailable)
		}
	}
	runRounds(1, replicas, false) // The cluster is starting.
	monitor.recordReply(replicas[0], peer.ProbeReply{LedShards: []topology.ShardID{0}})
	runRounds(silentRoundCount, replicas[2:], false)
	runRounds(1, replicas[1:], true)
	runRounds(electionRoundCount, replicas, false)
}

func TestPeerIsAvailableWhileItsBytesArrive(t *testing.T) {
	const lastReadRound = 2 * electionRoundCount
	monitor := newPeerMonitor()
	monitor.recordReply(1, peer.ProbeReply{LedShards: []topology.ShardID{0}})
	for round := range uint64(2 * lastReadRound) {
		monitor.beginRound(func(topology.NodeID) uint64 { return min(round, lastReadRound) })
		if expected := round+1 < lastReadRound+silentRoundCount; monitor.isAvailable(0, []topology.NodeID{1, 2, 3}) != expected {
			t.Errorf("after round %d, expected availability %t", round, expected)
		}
	}
}
