package multiraft

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A restored disk is a copy of any age, so what it lacks proves nothing. Its replicas keep their data, but until they are verified:
//
//   - No bare quorum confirms them.
//   - The reply of a control replica intersects no quorum. Other members may have adopted what only restored voters had stored.
//   - The reply of an empty control voter does not confirm them, because both may have lost the same commit.
//   - A quorum of them and of empty replicas starts no shard whose watermarks may be as old as they are.

// WaitForSync returns when the state with which the replicas were opened is durable.
func (h *Host) WaitForSync(ctx context.Context) error {
	return wait.ForCallback(ctx, func(done func(error)) {
		h.loop.inbox.postTask(func() { h.options.Log.Sync(func() { done(nil) }) })
	})
}

// MarkWatermarksIncomplete states that the node's cluster may have committed beyond the watermarks
// of ConfirmWatermarks, which it must precede. A shard with a quorum of restored replicas is then stale.
func (h *Host) MarkWatermarksIncomplete() {
	h.loop.inbox.postTask(func() { h.loop.areWatermarksIncomplete = true })
}

// AllowMovedDisks exempts from MarkWatermarksIncomplete, which it must precede, a shard whose replicas were all copied after a
// graceful stop. Had the originals run again, their election would have raised the watermarks beyond the copies.
func (h *Host) AllowMovedDisks() {
	h.loop.inbox.postTask(func() { h.loop.allowsMovedDisks = true })
}

func (l *loop) distrustsRestoredQuorum(wasMoved bool) bool {
	return l.areWatermarksIncomplete && (!wasMoved || !l.allowsMovedDisks)
}

// wasShardMoved reports whether every voter starts after a graceful stop.
func (r *replica) wasShardMoved(voters membership) bool {
	return r.confirmation.followsGracefulStop && !slices.ContainsFunc(removeNode(voters.voters, r.self), func(peer topology.NodeID) bool {
		return !r.confirmation.replies[peer].followsGracefulStop
	})
}

// AcceptRestoredQuorums exempts shards from MarkWatermarksIncomplete, because a forced failover has promoted them on
// restored replicas. It resumes the replicas with Status.AwaitsPromotion. One that is stale for any other reason stays so.
func (h *Host) AcceptRestoredQuorums(shards []GroupID) {
	h.loop.inbox.postTask(func() {
		for _, shard := range shards {
			r := h.loop.replicasByID[shard]
			if r == nil || r.snapshot.isInstalling {
				continue
			}
			r.confirmation.isRestoredQuorumAccepted = true
			if r.state.isStaleForRestoredQuorum {
				r.logger.Warn("resuming the replica: a forced failover has accepted its restored quorum")
				r.state.isStale, r.state.isStaleForRestoredQuorum = false, false
				r.checkBaseline()
				r.saveState()
				r.publishStatus()
			}
		}
	})
}

func (r *replica) awaitsPromotion() bool {
	if r.state.isStale {
		return r.state.isStaleForRestoredQuorum
	}
	return r.confirmation.isGroupBehind && r.confirmation.isBlockedByRestoredQuorum
}

// isBaselineBehind reports whether checkBaseline would stop this replica.
func (r *replica) isBaselineBehind() bool {
	watermark, isKnown := r.getStoredWatermark()
	return isKnown && !r.state.baseline.isZero() && !r.state.baseline.reaches(watermark)
}

// ConfirmMembers lets a control replica with Status.AwaitsMembers be confirmed by the replies of all voters, restored or not.
// The caller must have read the control state of every member since Open, and must stop a leader that lacks any of it.
func (g *Group) ConfirmMembers() {
	g.host.loop.inbox.postTask(func() {
		if r := g.host.loop.replicasByID[g.id]; r != nil && r.awaitsMembers() {
			r.confirmation.haveMembersAnswered = true
		}
	})
}

func (r *replica) awaitsMembers() bool {
	if !r.group.id.IsControl() || r.confirmation.isConfirmed {
		return false
	}
	isRestored := func(voter topology.NodeID) bool { return r.confirmation.replies[voter].isRestored }
	return r.state.isRestored || slices.ContainsFunc(r.findLatestMembership().voters, isRestored)
}

// isEmpty reports whether the sender has no entry, and knows of none that it must reach.
func (p probeReply) isEmpty() bool { return p.last == initialEntry }

// isEvidence reports whether the reply of peer counts towards intersecting the quorums.
// A shard's restored replica counts, because the watermarks check a shard that has heard from all its voters.
func (r *replica) isEvidence(peer topology.NodeID) bool {
	reply := r.confirmation.replies[peer]
	haveBothLostEntries := r.state.isRestored && reply.isEmpty()
	isOldControlVoter := r.group.id.IsControl() && (reply.isRestored || haveBothLostEntries)
	return r.hasReplied(peer) && !isOldControlVoter
}

// mayHaveRestoredQuorum reports whether this replica of a shard is restored, and forms a quorum with the peers that are restored, empty or silent.
func (r *replica) mayHaveRestoredQuorum(voters membership) bool {
	isCurrent := func(peer topology.NodeID) bool {
		reply := r.confirmation.replies[peer]
		return r.hasReplied(peer) && !reply.isRestored && !reply.isEmpty()
	}
	return r.state.isRestored && !r.group.id.IsControl() && !voters.intersectsQuorums(r.self, isCurrent)
}

// inheritRestoredState marks a replica that has lost entries as restored, if it is about to catch up from a restored voter without its watermarks.
// It would otherwise count as current afterwards, and form a quorum with the third replica whatever the watermarks show.
func (r *replica) inheritRestoredState(voters membership) {
	_, isWatermarkKnown := r.getStoredWatermark()
	isRestored := func(peer topology.NodeID) bool { return r.confirmation.replies[peer].isRestored }
	if !isWatermarkKnown && slices.ContainsFunc(voters.voters, isRestored) {
		r.state.isRestored = true
		r.saveState()
	}
}

// checkRestoredQuorum stops a replica that was confirmed before its watermarks proved to be incomplete.
func (r *replica) checkRestoredQuorum() {
	if c := &r.confirmation; c.hasRestoredQuorum && !c.isRestoredQuorumAccepted && r.loop.distrustsRestoredQuorum(c.wasMoved) && !r.state.isStale {
		r.logger.Error("stopping the replica: a quorum runs on restored disks, and no watermark can show that they are current")
		r.markStale()
		r.state.isStaleForRestoredQuorum = !r.isBaselineBehind() && r.group.host.options.GetClusterVersion() >= release.VersionRecoveryRules
		r.saveState()
		r.publishStatus()
	}
}

// recheckStaleQuorum ends isStaleForRestoredQuorum if the watermark of a later start shows that the group lacks a committed entry.
func (r *replica) recheckStaleQuorum() {
	if r.state.isStaleForRestoredQuorum && r.isBaselineBehind() {
		r.state.isStaleForRestoredQuorum = false
		r.saveState()
		r.publishStatus()
	}
}

// tickRestored ends isRestored once the replica has every entry that it may have acknowledged before its disk was restored.
func (r *replica) tickRestored() {
	c := &r.confirmation
	_, isWatermarkKnown := r.getStoredWatermark()
	isVerified := c.isConfirmed && isWatermarkKnown && !r.isRecovering() && !r.log.getLast().isBefore(c.voteFloor)
	switch {
	case r.state.isRestored && isVerified:
		r.logger.Info("the restored replica is verified", "last", r.log.getLast())
		r.state.isRestored = false
		r.saveState()
		r.publishStatus()
	case r.awaitsMembers() != r.group.GetStatus().AwaitsMembers:
		r.publishStatus()
	}
}
