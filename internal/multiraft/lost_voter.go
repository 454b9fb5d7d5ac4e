package multiraft

import "github.com/epochstore/epochstore/internal/topology"

// The nodes of a cluster that loses power stop at different times, so a shard's last commands may be on two replicas only. If one of
// those never returns, nothing can prove that the disk of the other was not rolled back, and its confirmation would wait forever.
// An operator can vouch for that disk. Raft's own argument then applies: every commit is on a member of any quorum.

// ConfirmWithoutVoter lets the waiting shard replicas be confirmed by all their voters except lost. It holds until the
// host stops, because the caller vouches only for the disks in use. A disk that is known to be old or damaged keeps waiting.
func (h *Host) ConfirmWithoutVoter(lost topology.NodeID) error {
	return h.runOnLoop(func() {
		for _, replica := range h.loop.replicas {
			if !replica.group.id.IsControl() && !replica.confirmation.isConfirmed {
				replica.confirmation.lostVoter = lost
			}
		}
	})
}

// lacksOnlyLostVoter reports whether every voter has replied except the one of ConfirmWithoutVoter, and they form a quorum.
func (r *replica) lacksOnlyLostVoter(voters membership) bool {
	isPresent := func(voter topology.NodeID) bool { return voter == r.self || r.hasReplied(voter) }
	others := removeNode(voters.voters, r.confirmation.lostVoter)
	return voters.isVoter(r.confirmation.lostVoter) && countNodes(others, isPresent) == len(others) && voters.hasQuorum(isPresent)
}
