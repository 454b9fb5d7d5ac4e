package admin

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// listFailedLinks returns NodeStatus.FailedLinks. Both ends must report a failure, because one alone does so for a moment after the other's start.
func (s *snapshot) listFailedLinks(node topology.NodeID) (peers []topology.NodeID) {
	for _, peer := range s.responses[node].report.FailedLinks {
		if received, found := s.responses[peer]; found && received.err == nil && slices.Contains(received.report.FailedLinks, node) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// checkLinks names each failed link once, at the end that has more of them. It omits the links that another problem explains.
func (d *diagnoser) checkLinks(site topology.Site) {
	failureCounts, hasControlContact := map[topology.NodeID]int{}, map[topology.NodeID]bool{}
	for _, node := range d.status.Nodes {
		failureCounts[node.ID], hasControlContact[node.ID] = len(node.FailedLinks), isRecentContact(node.ViewAgeSeconds)
	}
	d.addNodeProblem(problem.NodeLinksDown, site, func(node *NodeStatus) string {
		var names []string
		for _, peer := range node.FailedLinks {
			isExplained := !hasControlContact[node.ID] || !hasControlContact[peer] || (d.status.IsLinkDown && transport.AreInOppositeClusters(node.ID, peer))
			if excess := failureCounts[node.ID] - failureCounts[peer]; !isExplained && (excess > 0 || (excess == 0 && node.ID < peer)) {
				names = append(names, peer.String())
			}
		}
		return formatIf(len(names) > 0, "No link to %s", strings.Join(names, ", "))
	})
}
