package controlrpc

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// methodProbeLink needs release.VersionRecoveryRules. A payload that is not empty asks for a probe in return.
const methodProbeLink transport.Method = 930

// Silence is counted in rounds of probes, so that a stall of this node does not make its links look failed.
const (
	linkProbeInterval = time.Second
	// failedLinkRoundCount is the number of rounds after which a silent link has failed.
	failedLinkRoundCount = 3
	// lastingFailureRoundCount is the same for a failure that operators see.
	lastingFailureRoundCount = 6
)

// linkMonitor tracks the direct link to every other member. A link works only if each
// end can call the other, because Raft and replication need connections in both directions.
type linkMonitor struct {
	mutex sync.Mutex
	round int
	links map[topology.NodeID]*linkState
}

// linkState holds the last rounds in which the peer answered a probe and sent one. Each is zero before the first.
type linkState struct {
	firstRound, replyRound, requestRound int
}

// beginRound forgets the nodes that are not in peers, and returns those of peers whose own probes are overdue.
func (m *linkMonitor) beginRound(peers []topology.NodeID) (overdue []topology.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.round++
	links := make(map[topology.NodeID]*linkState, len(peers))
	for _, peer := range peers {
		if links[peer] = m.links[peer]; links[peer] == nil {
			links[peer] = &linkState{firstRound: m.round}
		}
		if link := links[peer]; link.requestRound == 0 || m.round-link.requestRound > 1 {
			overdue = append(overdue, peer)
		}
	}
	m.links = links
	return overdue
}

// recordProbe records a probe from peer, or its reply to one.
func (m *linkMonitor) recordProbe(peer topology.NodeID, isReply bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch link := m.links[peer]; {
	case link == nil: // The next round probes a new member.
	case isReply:
		link.replyRound = m.round
	default:
		link.requestRound = m.round
	}
}

// listPeers returns, in ascending order, the peers for whose link isSelected is true.
func (m *linkMonitor) listPeers(isSelected func(round int, link *linkState) bool) (peers []topology.NodeID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for peer, link := range m.links {
		if isSelected(m.round, link) {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return peers
}

// ListFailedLinks returns the members to which this node has no working direct link, including those that it has yet to
// reach since its start. A member that has joined since gets the usual time. It is empty below release.VersionRecoveryRules.
func (c *Client) ListFailedLinks() []topology.NodeID {
	return c.links.listPeers(func(round int, link *linkState) bool {
		lastRound := min(link.replyRound, link.requestRound)
		return (lastRound == 0 && link.firstRound == 1) || round-max(lastRound, link.firstRound) >= failedLinkRoundCount
	})
}

// ListLastingLinkFailures returns those of ListFailedLinks that neither a start nor a short stall explains.
func (c *Client) ListLastingLinkFailures() []topology.NodeID {
	return c.links.listPeers(func(round int, link *linkState) bool {
		return round-max(min(link.replyRound, link.requestRound), link.firstRound) >= lastingFailureRoundCount
	})
}

func (c *Client) monitorLinks(ctx context.Context) {
	for ctx.Err() == nil {
		if known := c.GetConfiguration(); known.ClusterVersion >= release.VersionRecoveryRules {
			peers := slices.DeleteFunc(known.ListMemberIDs(), func(node topology.NodeID) bool { return node == c.self })
			overdue := c.links.beginRound(peers)
			for _, peer := range peers {
				c.probeLink(peer, slices.Contains(overdue, peer))
			}
		}
		_ = wait.Sleep(ctx, linkProbeInterval)
	}
}

// probeLink uses a lane that carries no users' data and has no relay.
func (c *Client) probeLink(peer topology.NodeID, needsProbeInReturn bool) {
	lane := transport.LaneControl
	if transport.AreInOppositeClusters(c.self, peer) {
		lane = transport.LaneRaft
	}
	var payload []byte
	if needsProbeInReturn {
		payload = []byte{1}
	}
	c.transport.CallAsync(peer, lane, methodProbeLink, failedLinkRoundCount*linkProbeInterval, func(_ []byte, err error) {
		if err == nil {
			c.links.recordProbe(peer, true)
		}
	}, payload)
}

// handleProbeLink probes a link that is recovering at once, so that both ends see that within two round trips.
func (c *Client) handleProbeLink(request *transport.Request) {
	request.Reply()
	if c.links.recordProbe(request.From, false); len(request.Payload) > 0 {
		c.probeLink(request.From, false)
	}
}
