package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/topology"
)

// countControlVotes returns the votes of node, which is zero unless it is a control voter.
func (d *deployment) countControlVotes(node topology.NodeID) int {
	voters := multiraft.VoterSet{Nodes: d.Voters, IsWitnessWeighted: d.IsWitnessWeighted}
	return voters.CountVotes(func(voter topology.NodeID) bool { return voter == node })
}

// countReachableVotes returns the votes of the control voters that answer, and those of all voters.
func (s *Status) countReachableVotes() (reachableCount, totalCount int) {
	for _, node := range s.Nodes {
		totalCount += node.ControlVotes
		if node.IsReachable {
			reachableCount += node.ControlVotes
		}
	}
	return reachableCount, totalCount
}

// describeVotersToStart returns sentences, with a leading space, that name the silent control voters. It is empty if there are none.
func (s *Status) describeVotersToStart() string {
	reachableCount, totalCount := s.countReachableVotes()
	var choices []string // Each completes a quorum.
	var silent []string
	for _, site := range []topology.Site{topology.Witness, topology.ClusterA, topology.ClusterB} {
		var names []string
		voteCount := reachableCount
		for _, node := range s.listNodes(site) {
			if node.IsControlVoter && !node.IsReachable {
				names, voteCount = append(names, node.ID.String()), voteCount+node.ControlVotes
			}
		}
		if silent = slices.Concat(silent, names); len(names) > 0 && 2*voteCount > totalCount {
			choices = append(choices, strings.Join(names, " and "))
		}
	}
	switch {
	case len(silent) == 0:
		return ""
	case len(choices) == 0 || 2*reachableCount > totalCount: // A restarted voter can need more replies than a quorum.
		choices = []string{strings.Join(silent, " and ")}
	}
	return fmt.Sprintf(" The control voters that answer have %d of %d votes. If the others are down, start %s.", reachableCount, totalCount, strings.Join(choices, ", or "))
}
