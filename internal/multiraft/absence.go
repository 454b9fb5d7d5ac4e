package multiraft

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A replica that starts beside a bare quorum may have been rolled back. That loses nothing if its peers in that quorum
// have every committed entry, so it needs evidence that the group did not commit without them. The leader creates
// the evidence when a voter stops answering: an entry that the voter lacks, and in a control group an absenceReport.

// absenceReport lists the voters that a leader with an active quorum had not heard from for absentVoterTicks.
type absenceReport struct {
	term   uint64 // Zero if there is no report.
	tick   uint64 // Of the leader's Raft loop.
	voters []topology.NodeID
}

func (a absenceReport) isAfter(other absenceReport) bool {
	return a.term > other.term || (a.term == other.term && a.tick > other.tick)
}

// maxReportAge is how long after an absenceReport its receiver counts as following a leader.
const maxReportAge = time.Duration(controlElectionTicks) * tickInterval

// receivedAbsence is the latest absenceReport that a replica has seen. The times are the host's uptime.
type receivedAbsence struct {
	report     absenceReport
	receivedAt time.Duration
	// resumedAt is the end of the latest interruption, or zero. The reports that arrive then may have been queued for its whole length.
	resumedAt time.Duration
}

func (a *receivedAbsence) isRecent(now time.Duration) bool {
	return a.report.term != 0 && now-a.receivedAt <= maxReportAge && (a.resumedAt == 0 || a.receivedAt-a.resumedAt > maxReportAge)
}

func (w *partWriter) writeAbsenceFields(report absenceReport) {
	w.writeUvarints(report.term, report.tick)
	w.scratch = appendNodes(w.scratch, report.voters)
}

func (d *decoder) readAbsenceReport() absenceReport {
	return absenceReport{term: d.readUvarint(), tick: d.readUvarint(), voters: d.readNodes()}
}

func (h *Host) hasExtendedFormats() bool {
	return h.options.GetClusterVersion() >= release.VersionKeyUnits
}

// inheritAbsences sends the first report of a term. The voters in the latest known report stay absent until they answer,
// because the leader may lose its quorum before absentVoterTicks have passed, as it does after a handoff.
func (r *replica) inheritAbsences() {
	latest := r.absence.report
	for _, reply := range r.confirmation.replies {
		if reply.absence.isAfter(latest) {
			latest = reply.absence
		}
	}
	var absent []topology.NodeID
	for _, voter := range removeNode(r.applied.membership.voters, r.self) {
		if slices.Contains(latest.voters, voter) {
			r.leader.getFollower(voter).wasAbsent = true
			absent = append(absent, voter)
		}
	}
	r.sendAbsenceReport(absent)
}

// recordAbsences runs on the leader in every tick.
func (r *replica) recordAbsences() {
	current := r.applied.membership
	wasQuorumInactive := r.leader.wasQuorumInactive
	if r.leader.wasQuorumInactive = !current.hasQuorum(r.isActive); r.leader.wasQuorumInactive {
		return
	}
	var absent []topology.NodeID
	for _, voter := range removeNode(current.voters, r.self) {
		peer := r.leader.getFollower(voter)
		if !peer.wasAbsent && r.loop.tick-max(peer.heartbeatTick, r.leader.startTick) <= absentVoterTicks {
			continue
		}
		// After an inactive quorum a follower may have restarted. Its watermark must then pass the log that it stopped with.
		if peer.progress.Match == r.leader.lastIndex || (wasQuorumInactive && !r.group.id.IsControl()) {
			r.proposeEmptyEntry() // It raises the other replicas' watermarks above the voter's log, even if the group is idle.
		}
		absent = append(absent, voter)
	}
	r.sendAbsenceReport(absent)
}

func (r *replica) sendAbsenceReport(absent []topology.NodeID) {
	if !r.group.id.IsControl() || !r.group.host.hasExtendedFormats() {
		return
	}
	report := absenceReport{term: r.leader.term, tick: uint64(r.loop.tick), voters: absent}
	r.handleAbsenceReport(report)
	for _, peer := range removeNode(r.applied.membership.voters, r.self) {
		r.loop.outbox.getFrame(r.group.id, peer).writeAbsenceReport(r.group.id, report)
	}
}

func (r *replica) handleAbsenceReport(report absenceReport) {
	latest, now := &r.absence, r.group.host.getUptime()
	if getIncarnation(report.term) != r.getIncarnation() || !report.isAfter(latest.report) {
		return
	}
	if latest.report.term != 0 && now-latest.receivedAt > maxReportAge {
		latest.resumedAt = now
	}
	latest.report, latest.receivedAt = report, now
}

// hasCurrentQuorum reports whether this replica and the peers that replied form a quorum without a voter that
// lacks committed. The group went on without such a voter, so later entries may exist on an absent one alone.
func (r *replica) hasCurrentQuorum(voters membership, committed EntryID) bool {
	return voters.hasQuorum(func(voter topology.NodeID) bool {
		reply, hasReplied := r.confirmation.replies[voter]
		return voter == r.self || (hasReplied && (findLater(reply.last, reply.detachedLast).reaches(committed) || r.hasStoppedIdleWith(reply, committed)))
	})
}

// hasControlEvidence stands in for the watermark that a control voter lacks. It requires a peer that has kept running. Unless that peer has just
// followed a leader, the voters that were active under its last one must have been unable to commit without a peer that replied.
func (r *replica) hasControlEvidence(voters membership) bool {
	var latest probeReply
	for _, peer := range voters.voters {
		if reply := r.confirmation.replies[peer]; reply.isConfirmed && (!latest.isConfirmed || reply.absence.isAfter(latest.absence)) {
			latest = reply
		}
	}
	if !latest.isExtended || latest.isAbsenceRecent {
		return latest.isConfirmed
	}
	wasActive := func(voter topology.NodeID) bool { return !slices.Contains(latest.absence.voters, voter) }
	wasBypassed := voters.hasQuorum(func(voter topology.NodeID) bool {
		_, hasReplied := r.confirmation.replies[voter]
		return !hasReplied && wasActive(voter)
	})
	// If every quorum included this replica, its disk is old unless it has what the peer applied.
	wasRequired := !voters.hasQuorum(func(voter topology.NodeID) bool { return voter != r.self && wasActive(voter) })
	return !wasBypassed && (!wasRequired || r.confirmation.lastAtOpen.Index >= latest.appliedIndex)
}
