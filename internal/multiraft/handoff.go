package multiraft

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/scheduler/wait"
)

// HandOffLeadership prepares the host for Close, so that its groups need no election. It transfers
// every leadership to another voter, and returns when the node leads no group or ctx ends.
// Afterwards the node's replicas keep voting, but no leader transfers its leadership to them.
func (h *Host) HandOffLeadership(ctx context.Context) error {
	h.isHandingOff.Store(true)
	for slices.ContainsFunc(h.ListGroups(), func(group *Group) bool { return group.GetStatus().IsLeader }) {
		if err := wait.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	return nil
}

// getAdvertisedIndex returns the applied index that the replica reports to its leader. During a
// handoff it is zero, so that the leader does not count the replica as caught up.
func (r *replica) getAdvertisedIndex() uint64 {
	if r.group.host.isHandingOff.Load() {
		return 0
	}
	return r.applied.entry.Index
}
