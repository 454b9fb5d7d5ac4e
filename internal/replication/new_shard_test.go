package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
)

func TestBacklogIsKeptUntilTheReceiverHasItsFirstWatermarks(t *testing.T) {
	runHarness(t, func(h *harness) {
		leader, receiver := h.findLeader(clusterB)
		leader.host.SetNewShards([]multiraft.GroupID{receiver.Group.GetID()})
		h.uploadObject("photo", 1024)
		time.Sleep(5 * firstWatermarksTimeout)
		if backlog := h.getBacklog(clusterA); backlog != 1 {
			h.t.Errorf("the backlog is %d while the receiver is new, expected 1", backlog)
		}
		leader.host.SetNewShards(nil)
		h.requireConvergence()
	})
}
