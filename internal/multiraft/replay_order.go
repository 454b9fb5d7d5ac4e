package multiraft

// A restarted shard serves nothing until its leader has applied the committed entries that its table lacks. A follower votes and
// acknowledges without them. So a node replays the shards that it will lead first, and then one other shard in each tick.

const (
	// maxReplayDelayTicks is the uptime from which no replay waits for another.
	maxReplayDelayTicks = 15
	// While the node's threads wait for cores, followed shards start contendedReplayTicks apart, until an uptime of maxContendedReplayDelayTicks.
	contendedReplayTicks, maxContendedReplayDelayTicks = 8, 60
)

// isReplaying reports whether the replica has yet to apply an entry that was committed when it was opened.
func (r *replica) isReplaying() bool { return r.applied.entry.Index < r.commitIndexAtOpen }

// isReplayUrgent reports whether an election or a request may wait for the replica's replay.
func (r *replica) isReplayUrgent() bool {
	return r.group.id.IsControl() || r.isPreferredLeader() || r.campaign.term != 0 || r.leader != nil || r.isReplayingMembership()
}

// orderReplays resumes the suspended appliers that are due.
func (l *loop) orderReplays(isTick bool) {
	if l.tick > maxContendedReplayDelayTicks {
		return
	}
	var next *replica
	isContended := l.host.options.Scheduler.IsContended()
	isOverdue := l.tick == maxContendedReplayDelayTicks || l.tick >= maxReplayDelayTicks && !isContended
	mayResumeFollower := isTick && (!isContended || l.tick%contendedReplayTicks == 0)
	for _, r := range l.replicas {
		if r.isReplayUrgent() || isOverdue {
			r.applier.resume()
		}
		switch {
		case !r.applier.isSuspended.Load():
			mayResumeFollower = mayResumeFollower && !r.isReplaying()
		case next == nil:
			next = r
		}
	}
	if next != nil && mayResumeFollower {
		next.applier.resume()
	}
}
