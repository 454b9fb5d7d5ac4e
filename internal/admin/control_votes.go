package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// controlGroupReport is the membership that one replica of the control group has applied.
type controlGroupReport struct {
	Generation    uint32
	Revision      uint64 // Of the Configuration that it has applied.
	Term          uint64
	IsLeader      bool
	Voters        multiraft.VoterSet
	LaggingVoters []topology.NodeID `json:",omitempty"`
}

// describeControlGroup returns nil if group is nil or has no Configuration yet.
func describeControlGroup(group *multiraft.Group) *controlGroupReport {
	if group == nil {
		return nil
	}
	applied, status := control.GetState(group).Configuration, group.GetStatus()
	if applied == nil {
		return nil
	}
	voters := multiraft.VoterSet{Nodes: status.Voters, IsWitnessWeighted: status.IsWitnessWeighted}
	return &controlGroupReport{
		Generation: applied.GetGeneration(), Revision: applied.Revision, Term: status.Term, IsLeader: status.IsLeader, Voters: voters, LaggingVoters: status.LaggingVoters,
	}
}

// findControlGroup returns the report of the control leader, or else of the replica that has applied the
// most. If no replica of the present group answers, it returns the desired voters.
func (s *snapshot) findControlGroup() controlGroupReport {
	latest := controlGroupReport{Voters: multiraft.VoterSet{Nodes: s.deployment.Voters, IsWitnessWeighted: s.deployment.IsWitnessWeighted}}
	for _, node := range s.deployment.Nodes {
		received := s.responses[node.ID]
		if received.err != nil || received.report.ControlGroup == nil || received.report.ControlGroup.Generation != s.deployment.Revision.Generation {
			continue
		}
		group := *received.report.ControlGroup
		isNewer := group.Revision > latest.Revision
		if group.IsLeader || latest.IsLeader {
			isNewer = group.Term > latest.Term || (group.Term == latest.Term && group.IsLeader)
		}
		if isNewer {
			latest = group
		}
	}
	return latest
}

// checkControlVotes reports voters that run but cannot vote, and votes that have not returned to a site although every node runs.
func (d *diagnoser) checkControlVotes() {
	if !isRecentContact(d.status.ViewAgeSeconds) {
		return
	}
	var lagging []string
	workingCounts, totalCount, areAllInContact := map[topology.Site]int{}, 0, true
	for _, node := range d.status.Nodes {
		isInContact := isRecentContact(node.ViewAgeSeconds)
		totalCount, areAllInContact = totalCount+node.ControlVotes, areAllInContact && isInContact
		if !node.IsVoterLagging {
			workingCounts[node.ID.GetSite()] += node.ControlVotes
		} else if isInContact {
			lagging = append(lagging, node.ID.String())
		}
	}
	a, b, witness := workingCounts[topology.ClusterA], workingCounts[topology.ClusterB], workingCounts[topology.Witness]
	survivingCount := a + b + witness - max(a, b, witness)
	if d.status.ClusterVersion >= release.VersionSettledKeys {
		survivingCount-- // One further node may fail.
	}
	if 2*survivingCount <= totalCount && (areAllInContact || len(lagging) > 0) {
		d.addProblem(problem.ControlVotesMissing, 0, "Of %d votes, %d work in cluster a, %d in cluster b and %d at the witness.%s",
			totalCount, a, b, witness, formatIf(len(lagging) > 0, " Silent or behind: %s.", strings.Join(lagging, " ")))
	}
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
