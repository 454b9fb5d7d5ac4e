package placement

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// The size of the control group, and the least size that tolerates a loss.
const (
	VoterCount    = 5
	MinVoterCount = 3
)

// ChooseVoters returns the control voters for the available nodes, sorted: the
// witness and two nodes of each cluster. The votes of a site without enough
// available nodes go to the primary, or else to the standby, so that the group
// tolerates a further loss. Members of current keep their votes where possible, and the
// voters of a cluster are in distinct failure domains where possible.
func ChooseVoters(available []topology.Node, current []topology.NodeID, primary topology.Site) []topology.NodeID {
	var chosen []topology.Node
	add := func(site topology.Site) bool {
		node, found := findVoter(available, chosen, current, site)
		if found && len(chosen) < VoterCount {
			chosen = append(chosen, node)
			return true
		}
		return false
	}
	add(topology.Witness)
	for range 2 {
		add(topology.ClusterA)
		add(topology.ClusterB)
	}
	for add(primary) || add(primary.GetPeer()) {
		continue
	}
	return slices.Sorted(slices.Values(listIDs(chosen)))
}

// findVoter returns the best node at site that is not chosen yet.
func findVoter(available, chosen []topology.Node, current []topology.NodeID, site topology.Site) (best topology.Node, found bool) {
	bestCost := 0
	for _, node := range available {
		if node.ID.GetSite() != site || slices.Contains(chosen, node) {
			continue
		}
		cost := 0
		if !slices.Contains(current, node.ID) {
			cost++
		}
		for _, voter := range chosen {
			if voter.ID.GetSite() == site && voter.FailureDomain == node.FailureDomain {
				cost += 2
			}
		}
		if !found || cost < bestCost {
			best, bestCost, found = node, cost, true
		}
	}
	return best, found
}
