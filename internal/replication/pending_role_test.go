package replication

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// advanceEpochOfB starts the next epoch, and logs it in the shard of b.
func (h *harness) advanceEpochOfB() {
	h.failOver()
	h.requireNoError(h.getWorker(clusterB).AdvanceEpoch(h.t.Context(), h.configuration.Load().Epoch))
}

// requirePendingOnB checks whether a read of key on b returns a pending record, which authorization then enforces.
func (h *harness) requirePendingOnB(step string, key object.Key, isExpected bool) {
	h.t.Helper()
	reply := require.Value(h.clients[clusterB].ReadObject(h.t.Context(), shardrpc.Address{Cluster: clusterB}, key, 0))
	if reply.Record == nil || (reply.Pending != nil) != isExpected || (reply.Pull == shardrpc.PullIncomplete) != isExpected {
		h.t.Fatalf("%s: the read returned record %v, pending record %v and pull result %d; a pending record is expected: %t", step, reply.Record, reply.Pending, reply.Pull, isExpected)
	}
}

func TestPulledPendingRecordIsEnforcedAfterFailback(t *testing.T) {
	for name, resolvePending := range map[string]func(*harness){
		"the body arrives": func(h *harness) {
			h.network.Heal()
			h.finishDrain()
		},
		"the sender is rebuilt": func(h *harness) {
			h.requireNoError(h.getWorker(clusterB).Commit(h.t.Context(), &shard.MarkForCopy{PeerIncarnation: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.uploadObject("key", thumbnailSize)
				h.requireConvergence()
				h.startSlowDrain(func() { h.uploadObject("key", videoSize) })
				h.requirePendingOnB("as the primary", makeKey("key"), true)
				h.cutLink()
				h.advanceEpochOfB()
				h.requirePendingOnB("after the failback", makeKey("key"), true)
				resolvePending(h)
				h.requirePendingOnB("at the end", makeKey("key"), false)
			})
		})
	}
}
