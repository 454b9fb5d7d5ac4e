package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A shard's leader answers reads without a message while it holds a read lease.
//
// A follower that receives a heartbeat neither votes nor campaigns for
// voteSuspension. The heartbeat carries the time at which it was sent and the
// response returns it, so the leader knows until when no other replica can be
// elected. Each side measures on its own monotonic clock, which keeps running
// while a process is paused. (The Raft library's leases count ticks, which do not.)
//
// Control groups have no read lease, because the epoch leases derive from their reads.
const (
	readLeaseDuration = 400 * time.Millisecond
	// voteSuspension tolerates a difference of 12% between clock rates, and is
	// below the shortest election timeout.
	voteSuspension = 450 * time.Millisecond
)

// campaignTransfer is Raft's context of a vote request that a leader has ordered.
const campaignTransfer = "CampaignTransfer"

// receivedHeartbeat is a follower's side of the lease.
type receivedHeartbeat struct {
	term     uint64
	sendTime time.Duration // On the leader's clock.
	progress groupProgress // A leader keeps the value that it sends here.
	// votesSuspendedUntil starts at voteSuspension after the open, because the
	// replica may have received a heartbeat just before it stopped.
	votesSuspendedUntil time.Duration
}

// getUptime reads the host's monotonic clock.
func (h *Host) getUptime() time.Duration { return time.Since(h.startTime) }

// HasReadLease reports whether this replica is the leader, and no other can have been elected yet.
func (g *Group) HasReadLease() bool {
	return g.host.getUptime() < time.Duration(g.readLeaseExpiry.Load())
}

func (r *replica) suspendVotes() {
	if !r.group.id.IsControl() {
		r.heartbeat.votesSuspendedUntil = r.group.host.getUptime() + voteSuspension
	}
}

func (r *replica) areVotesSuspended() bool {
	return r.group.host.getUptime() < r.heartbeat.votesSuspendedUntil
}

// isBlockedByReadLease reports whether message could elect a leader while another holds a lease.
func (r *replica) isBlockedByReadLease(message *raftpb.Message) bool {
	switch message.Type {
	case raftpb.MsgVote:
		// A leader revokes its lease before it orders a campaign.
		return string(message.Context) != campaignTransfer && r.areVotesSuspended()
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return r.areVotesSuspended()
	default:
		return false
	}
}

// renewReadLease extends the lease to the latest heartbeat that a quorum has received.
func (r *replica) renewReadLease() {
	leader := r.leader
	// Until the term's first entry is applied, the state may lack an earlier leader's writes.
	if leader.isReadLeaseRevoked || r.applied.entry.Term != leader.term {
		return
	}
	// In a joint configuration, a majority of all voters includes a majority of each voter set.
	voters := r.applied.membership.voters
	expiries := make([]time.Duration, 0, 8)
	for _, voter := range voters {
		if voter != r.self {
			expiries = append(expiries, leader.getFollower(voter).leaseExpiry)
		}
	}
	if followerCount := getQuorumSize(len(voters)) - 1; followerCount > 0 {
		slices.Sort(expiries)
		r.group.readLeaseExpiry.Store(int64(expiries[len(expiries)-followerCount]))
	}
}

// revokeReadLease ends the lease for the rest of the term, because an order to
// campaign can be delayed without bound.
func (r *replica) revokeReadLease() {
	if r.leader != nil {
		r.leader.isReadLeaseRevoked = true
	}
	r.group.readLeaseExpiry.Store(0)
}
