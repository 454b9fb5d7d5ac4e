package multiraft

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// A watermark exposes a group whose disks are all old. Such a group can elect leaders before its
// watermarks arrive, and every election raises its last term and index. So a watermark is compared
// with the baseline: the group's last entry before the first of those elections. Each replica
// stores its baseline, and reports it to its peers, until it has been compared.

// reaches reports whether a group whose latest log ends at e can hold the entry committed.
func (e EntryID) reaches(committed EntryID) bool {
	return !e.isBefore(committed) && (e.Index >= committed.Index || getIncarnation(e.Term) > getIncarnation(committed.Term))
}

// getStoredWatermark returns the watermark that the control group holds for this replica.
// A control group cannot verify its own replicas, which therefore have none.
func (r *replica) getStoredWatermark() (watermark EntryID, isKnown bool) {
	return r.loop.storedWatermarks[r.group.id], r.loop.hasStoredWatermarks || r.group.id.IsControl()
}

func (l *loop) setStoredWatermarks(watermarks Watermarks) {
	if l.hasStoredWatermarks {
		return
	}
	l.storedWatermarks, l.hasStoredWatermarks = watermarks, true
	for _, replica := range l.replicas {
		replica.recheckStaleQuorum()
		replica.checkRestoredQuorum()
		replica.checkBaseline()
		replica.confirmIfPossible()
	}
	l.host.areWatermarksChecked.Store(true)
}

// checkBaseline compares the watermark, once it is known, with the baseline of this or an earlier start.
func (r *replica) checkBaseline() {
	c := &r.confirmation
	watermark, isKnown := r.getStoredWatermark()
	if !isKnown || r.state.baseline.isZero() || r.state.isStale {
		return
	}
	if r.state.baseline.reaches(watermark) {
		r.state.baseline, c.lastUnchecked = EntryID{}, r.log.getLast()
		if c.isConfirmed && c.lastAtOpen.isBefore(watermark) && !r.state.isDamaged {
			r.beginRecovery(c.groupLast)
		}
	} else {
		r.logger.Error("stopping the replica: its group started without a committed entry", "entry", watermark, "baseline", r.state.baseline)
		r.markStale()
	}
	r.saveState()
	r.publishStatus()
}

// markStale ends the replica's part in Raft. The caller saves and publishes the state.
func (r *replica) markStale() {
	r.state.isStale, r.state.isStaleForRestoredQuorum = true, false
	clear(r.confirmation.replies)
	r.revokeReadLease()
	r.raiseTerm(r.node.BasicStatus().Term + 1)
}

// isVerified reports whether the group's disks are known not to be all old: from this node's watermarks, or from those of the peers.
func (g *Group) isVerified() bool {
	return g.id.IsControl() || g.host.AreWatermarksChecked() || g.hasVerifiedPeers.Load()
}

// tickStale replaces a stale replica by an empty one once its peers prove that the group has the watermark's
// entry. The replica may have applied other entries at the lost indexes, so it cannot catch up.
func (r *replica) tickStale() {
	c := &r.confirmation
	watermark, isKnown := r.getStoredWatermark()
	if !isKnown || r.state.hasLostWrites || r.loop.tick%replyExpiryTicks != 0 {
		return
	}
	summary := r.summarizeReplies()
	if summary.hasLeader && summary.last.reaches(watermark) && summary.membership.intersectsQuorums(r.self, r.hasAuthoritativeLog) {
		r.group.host.workers.start(func() { r.group.host.replaceStaleReplica(r.group) })
	}
	r.sendProbes()
	clear(c.replies)
}

// hasAuthoritativeLog reports whether the log of peer is evidence for a replica that has lost entries.
// A peer that is unconfirmed, or has yet to receive its own watermark, may have lost the same ones.
func (r *replica) hasAuthoritativeLog(peer topology.NodeID) bool {
	_, isWatermarkKnown := r.getStoredWatermark()
	reply := r.confirmation.replies[peer]
	return reply.isConfirmed && r.isEvidence(peer) && (reply.baseline.isZero() || !isWatermarkKnown)
}

func (h *Host) replaceStaleReplica(group *Group) {
	if !h.lockGroups() {
		return
	}
	defer h.unlockGroups()
	isAssigned := func(assignment Assignment) bool { // The seed of a later incarnation keeps its state.
		return assignment.ID == group.id && assignment.Incarnation == group.GetStatus().GetIncarnation()
	}
	if h.GetGroup(group.id) != group || !slices.ContainsFunc(h.assignments, isAssigned) {
		return
	}
	h.options.Logger.Warn("replacing a stale replica by a copy of its peers", "group", group.id.String())
	if err := h.discardGroup(group); err != nil {
		h.fail(err)
		return
	}
	h.convergeGroups()
}

// advanceWatermark returns the latest entry that is known to be both committed and on this disk. It
// returns zero while that entry may stem from old disks, because the current ones would lack it.
func (r *replica) advanceWatermark() EntryID {
	c := &r.confirmation
	if c.nextWatermarkSync <= r.loop.completedSyncs.Load() {
		c.watermark, c.nextWatermark, c.nextWatermarkSync = c.nextWatermark, r.applied.entry, r.lastSync
	}
	if r.group.GetStatus().IsCatchingUp {
		r.publishStatus()
	}
	if !c.isConfirmed || r.state.isStale || !r.state.baseline.isZero() || !c.lastUnchecked.isBefore(c.watermark) {
		return EntryID{}
	}
	return c.watermark
}

// advanceNewShards appends an empty entry to each new shard that this node leads. A replica that started
// without its watermark reports none before a further entry, and such a shard accepts no write.
func (l *loop) advanceNewShards() {
	for _, replica := range l.replicas {
		if l.hasStoredWatermarks && replica.group.IsNewShard() && replica.isLeading() {
			replica.proposeEmptyEntry()
		}
	}
}

func (r *replica) isCatchingUp() bool {
	return !r.group.id.IsControl() && (r.snapshot.isRunning || r.confirmation.watermark.isBefore(r.confirmation.groupLast))
}
