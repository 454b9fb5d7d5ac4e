package multiraft

import "github.com/epochstore/epochstore/internal/topology"

// VoterProgress is what a leader knows about the logs of its group.
type VoterProgress struct {
	CommitIndex, AppliedIndex uint64
	// MatchIndexes holds the last entry that each other voter has synced. It is zero until the voter answers this leader.
	MatchIndexes map[topology.NodeID]uint64
}

// GetVoterProgress waits for the Raft loop. It fails with ErrNotLeader unless the replica leads.
func (g *Group) GetVoterProgress() (*VoterProgress, error) {
	var progress *VoterProgress
	err := g.host.runOnLoop(func() {
		r := g.host.loop.replicasByID[g.id]
		if r == nil || r.group != g || !r.isLeading() {
			return
		}
		r.refreshProgress()
		progress = &VoterProgress{CommitIndex: r.node.BasicStatus().Commit, AppliedIndex: r.applied.entry.Index, MatchIndexes: map[topology.NodeID]uint64{}}
		for _, node := range r.applied.membership.voters {
			if node != r.self {
				progress.MatchIndexes[node] = r.leader.getFollower(node).progress.Match
			}
		}
	})
	if err != nil || progress == nil {
		return nil, ErrNotLeader
	}
	return progress, nil
}
