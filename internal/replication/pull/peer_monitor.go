package pull

import (
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/replication/peer"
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
	round     int
	readCount uint64 // See transport.Transport.CountReads.
	peer.ProbeReply
}

func newPeerMonitor() *peerMonitor {
	return &peerMonitor{round: electionRoundCount, nodes: map[topology.NodeID]peerContact{}, leaderRounds: map[topology.ShardID]int{}}
}

// beginRound takes any bytes from a reachable node for a repetition of its last reply, because a saturated link delays the next.
func (m *peerMonitor) beginRound(countReads func(topology.NodeID) uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for node, contact := range m.nodes {
		if count := countReads(node); count != contact.readCount && m.round-contact.round < silentRoundCount {
			m.nodes[node] = peerContact{m.round, count, contact.ProbeReply}
			for _, id := range contact.LedShards {
				m.leaderRounds[id] = m.round
			}
		}
	}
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
func (m *peerMonitor) recordReply(node topology.NodeID, reply peer.ProbeReply) (acquired []topology.ShardID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range reply.LedShards {
		if m.leaderRounds[id] = m.round; !slices.Contains(m.nodes[node].LedShards, id) {
			acquired = append(acquired, id)
		}
	}
	m.nodes[node] = peerContact{m.round, m.nodes[node].readCount, reply}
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
	return leaderlessRounds < silentRoundCount || leaderlessRounds < electionRoundCount && 2*reachableCount > len(replicas)
}

func (s *Service) runPeerMonitor() {
	for wait.Sleep(s.node.Context, probeInterval) == nil {
		s.peers.beginRound(s.node.Options.Transport.CountReads)
		if configuration := s.node.Options.GetConfiguration(); s.MayPull(configuration) {
			s.sendProbes(configuration)
		} else {
			s.peers.forgetPeers()
		}
	}
}

// sendProbes probes the peer's replicas of every shard that this node replicates. It also keeps the
// connections of peer.PullLane open, so a pull needs no handshake after a change of leader in either cluster.
func (s *Service) sendProbes(configuration *control.Configuration) {
	var nodes []topology.NodeID
	for _, group := range s.node.Options.Host.ListGroups() {
		if id := group.GetID(); !id.IsControl() {
			nodes = append(nodes, configuration.ListPossibleReplicas(s.node.Cluster.GetPeer(), topology.ShardID(id))...)
		}
	}
	slices.Sort(nodes)
	query := codec.Encode(&peer.PullRequest{Epoch: configuration.Epoch})
	for _, node := range slices.Compact(nodes) {
		s.node.Options.Transport.Send(node, peer.PullLane, peer.MethodProbe, query)
		s.node.Options.Transport.CallAsync(node, peer.ProbeLane, peer.MethodProbe, peer.SilenceLimit, func(payload []byte, err error) {
			if err == nil {
				s.handleProbeReply(node, payload)
			}
		}, query)
	}
}

func (s *Service) handleProbeReply(node topology.NodeID, payload []byte) {
	var reply peer.ProbeReply
	if _, err := reply.UnmarshalMsg(payload); err != nil {
		s.node.Options.Logger.Error("discarding a probe reply", "from", node, "error", err)
		return
	}
	for _, id := range s.peers.recordReply(node, reply) {
		s.node.Options.ShardClient.RecordLeader(id, node)
	}
}
