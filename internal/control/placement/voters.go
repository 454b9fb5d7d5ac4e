package placement

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// VoterCount is the size of a control group in which every voter has one vote.
	VoterCount = 5
	// MinVoterCount is the least size that tolerates a loss.
	MinVoterCount = 3
	// weightedVoterCount is the size of a control group with a weighted witness: that node and three of each cluster.
	weightedVoterCount = 7
	// minWeightedClusterSize is the least number of voters in each cluster with which they outvote a weighted witness.
	minWeightedClusterSize = 2
)

// ChooseVoters returns the control voters for the available nodes, sorted: the
// witness and two nodes of each cluster. The votes of a site without enough
// available nodes go to the primary, or else to the standby, so that the group
// tolerates a further loss. Members of current keep their votes where possible, and the
// voters of a cluster are in distinct failure domains where possible.
func ChooseVoters(available []topology.Node, current []topology.NodeID, primary topology.Site) []topology.NodeID {
	return chooseVoters(available, current, primary, VoterCount)
}

// ChooseWeightedVoters is ChooseVoters for a weighted witness and three nodes of each cluster. It
// reports false if a site is unavailable, because the loss of the witness must not take the quorum with it.
func ChooseWeightedVoters(available []topology.Node, current []topology.NodeID, primary topology.Site) ([]topology.NodeID, bool) {
	nodeCounts := map[topology.Site]int{}
	for _, node := range available {
		nodeCounts[node.ID.GetSite()]++
	}
	if nodeCounts[topology.Witness] == 0 || min(nodeCounts[topology.ClusterA], nodeCounts[topology.ClusterB]) < minWeightedClusterSize {
		return nil, false
	}
	return chooseVoters(available, current, primary, weightedVoterCount), true
}

func chooseVoters(available []topology.Node, current []topology.NodeID, primary topology.Site, voterCount int) []topology.NodeID {
	var chosen []topology.Node
	add := func(site topology.Site) bool {
		node, found := findVoter(available, chosen, current, site)
		if found && len(chosen) < voterCount {
			chosen = append(chosen, node)
			return true
		}
		return false
	}
	add(topology.Witness)
	for range voterCount / 2 {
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
