package replication

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// Silence is counted in rounds of probes, not in time, so that a stall of this node does not make its peers look silent.
const (
	probeInterval = 100 * time.Millisecond
	// silentRoundCount is the number of rounds without a reply after which a node is unreachable.
	silentRoundCount = 4
	// electionRoundCount is the number of rounds in which a reachable quorum is expected to replace its leader.
	electionRoundCount = 15
)

// peerMonitor tracks which shards of the other cluster can serve pulls. It distinguishes a leader that
// is busy or being replaced, for which requests wait, from a cluster that is down or cut off.
type peerMonitor struct {
	mutex        sync.RWMutex
	round        int
	nodes        map[topology.NodeID]peerContact
	leaderRounds map[topology.ShardID]int // The last round in which any node reported that it leads the shard.
}

type peerContact struct {
	round int
	probeReply
}

func newPeerMonitor() *peerMonitor {
	return &peerMonitor{round: electionRoundCount, nodes: map[topology.NodeID]peerContact{}, leaderRounds: map[topology.ShardID]int{}}
}

func (m *peerMonitor) beginRound() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.round++
}

// forgetPeers ends the monitoring of a drain.
func (m *peerMonitor) forgetPeers() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clear(m.nodes)
	clear(m.leaderRounds)
}

// hasReturned reports whether shard id has had a leader at any time during the drain.
func (m *peerMonitor) hasReturned(id topology.ShardID) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.leaderRounds[id] > 0
}

// recordReply returns the shards that node leads now and did not lead at its previous reply.
func (m *peerMonitor) recordReply(node topology.NodeID, reply probeReply) (acquired []topology.ShardID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range reply.LedShards {
		if m.leaderRounds[id] = m.round; !slices.Contains(m.nodes[node].LedShards, id) {
			acquired = append(acquired, id)
		}
	}
	m.nodes[node] = peerContact{m.round, reply}
	return acquired
}

// isAvailable reports whether shard id has a reachable leader, or had one recently and a majority of replicas is reachable.
func (m *peerMonitor) isAvailable(id topology.ShardID, replicas []topology.NodeID) bool {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	leaderlessRounds, reachableCount := m.round-m.leaderRounds[id], 0
	for _, node := range replicas {
		if m.round-m.nodes[node].round < silentRoundCount {
			reachableCount++
		}
	}
	return leaderlessRounds < silentRoundCount || (leaderlessRounds < electionRoundCount && 2*reachableCount > len(replicas))
}

func (s *Service) runPeerMonitor() {
	for wait.Sleep(s.context, probeInterval) == nil {
		s.peers.beginRound()
		configuration := s.options.GetConfiguration()
		if configuration.HasUndrainedEpoch() {
			s.connectToPeers(configuration)
		}
		if s.mayPull(configuration) {
			s.options.Scheduler.SetLeadershipRatio(s.computeLeadershipRatio(configuration))
			s.sendProbes(configuration)
		} else {
			s.peers.forgetPeers()
		}
	}
}

// listPeerNodes returns the peer's replicas of every shard that this node replicates.
func (s *Service) listPeerNodes(configuration *control.Configuration) (nodes []topology.NodeID) {
	for _, group := range s.options.Host.ListGroups() {
		if id := group.GetID(); !id.IsControl() {
			nodes = append(nodes, configuration.ListPossibleReplicas(s.cluster.GetPeer(), topology.ShardID(id))...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// connectToPeers runs the handshakes during the elections of a cluster that has returned. So the first
// offers, filters and pulls do not wait for three round trips, nor do those after a change of leader.
func (s *Service) connectToPeers(configuration *control.Configuration) {
	for _, node := range s.listPeerNodes(configuration) {
		s.options.Transport.Connect(node, transport.LaneReplication)
		if s.mayPull(configuration) {
			s.options.Transport.Connect(node, pullLane)
		}
	}
}

func (s *Service) sendProbes(configuration *control.Configuration) {
	query := codec.Encode(&pullRequest{Epoch: configuration.Epoch, Slowdown: s.options.Scheduler.GetReportedSlowdown()})
	for _, node := range s.listPeerNodes(configuration) {
		s.options.Transport.CallAsync(node, probeLane, methodProbe, PeerSilenceLimit, func(payload []byte, err error) {
			if err == nil {
				s.handleProbeReply(node, payload)
			}
		}, query)
	}
}

func (s *Service) handleProbeReply(node topology.NodeID, payload []byte) {
	var reply probeReply
	if _, err := reply.UnmarshalMsg(payload); err != nil {
		s.options.Logger.Error("discarding a probe reply", "from", node, "error", err)
		return
	}
	s.options.Scheduler.ObserveMedianSlowdown(reply.Slowdown)
	for _, id := range s.peers.recordReply(node, reply) {
		s.options.Router.RecordLeader(id, node)
	}
}

// serveProbe also reports a leader that still replays its log. A pull then waits for that, where a read without one would be stale.
func (s *Service) serveProbe(call *transport.Request) {
	var query pullRequest
	if _, err := query.UnmarshalMsg(call.Payload); err != nil {
		call.ReplyError(fmt.Errorf("decode probe: %w", err))
		return
	}
	s.options.Scheduler.ObservePrimarySlowdown(call.From, query.Slowdown)
	reply := probeReply{Slowdown: s.options.Scheduler.GetPrimarySlowdown()}
	for _, group := range s.options.Host.ListGroups() {
		if group.GetID().IsControl() || !group.GetStatus().IsLeader {
			continue
		}
		if w := s.runner.GetOrStartWorker(topology.ShardID(group.GetID())); w != nil && w.mayOffer() {
			reply.LedShards = append(reply.LedShards, w.ID)
		}
	}
	call.Reply(codec.Encode(&reply))
}
