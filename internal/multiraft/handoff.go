package multiraft

import (
	"context"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

// HandOffLeadership prepares the host for Close, so that its groups need no election. It transfers every leadership to another
// voter, and returns when the node leads no group and no shard's leader is shutting down too, or when ctx ends.
// Afterwards the node's replicas keep voting, but no leader transfers its leadership to them.
func (h *Host) HandOffLeadership(ctx context.Context) error {
	h.AnnounceShutdown()
	h.isHandingOff.Store(true)
	for slices.ContainsFunc(h.ListGroups(), func(group *Group) bool { return group.GetStatus().IsLeader }) {
		if err := wait.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	for h.hasStoppingShard.Load() {
		if wait.Sleep(ctx, tickInterval) != nil {
			break
		}
	}
	return nil
}

// YieldControlLeadership starts a handoff that applies only to control groups, and ends after duration.
func (h *Host) YieldControlLeadership(duration time.Duration) {
	h.controlHandoffExpiry.Store(int64(h.getUptime() + duration))
}

func (r *replica) isHandingOff() bool {
	host := r.group.host
	return host.isHandingOff.Load() || (r.group.id.IsControl() && host.getUptime() < time.Duration(host.controlHandoffExpiry.Load()))
}

// getAdvertisedIndex returns the applied index that the replica reports to its leader. During a
// handoff it is zero, so that the leader does not count the replica as caught up.
func (r *replica) getAdvertisedIndex() uint64 {
	if r.isHandingOff() {
		return 0
	}
	return r.applied.entry.Index
}
