package multiraft

// The nodes of a cluster never stop at the same instant. The later ones commit empty entries, for absences and elections, and their
// watermarks pass the log of the first. A snapshot taken before further writes looks the same, but lacks the record of a graceful stop.

// recordGracefulStop runs after the Raft loop has ended. It skips the replicas whose disks may be old.
func (l *loop) recordGracefulStop() {
	for _, r := range l.replicas {
		if c := &r.confirmation; c.isConfirmed && !r.isRecovering() && !r.state.isDamaged && !r.log.getLast().isBefore(c.voteFloor) {
			r.state.hasStoppedGracefully = true
			l.records.writeState(r)
		}
	}
	l.recordLastEntries()
	_ = l.records.log.WaitDurable() // The log reports its own failure, and the next start then assumes a crash.
}

// hasStoppedIdleWith reports whether this replica and the sender of reply both stopped gracefully, and the sender lacks
// no command through committed. A reply that is not extended cannot say how its sender stopped.
func (r *replica) hasStoppedIdleWith(reply probeReply, committed EntryID) bool {
	return r.confirmation.followsGracefulStop && (reply.followsGracefulStop || !reply.isExtended) &&
		r.log.contains(reply.last) && !r.mayHoldCommands(reply.last.Index+1, committed.Index)
}
