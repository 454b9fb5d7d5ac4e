package replication

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// waitUntilSettled returns the record that cluster b has for key at the first moment at which it reports key as settled in epoch 2.
func (h *harness) waitUntilSettled(key object.Key) *object.Record {
	w := h.getWorker(clusterB)
	for deadline := time.Now().Add(time.Minute); w.findSettledEpoch(w.ID, key) < 2; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			h.t.Fatalf("key %v is not settled after a minute", key)
		}
	}
	return require.Value(w.Shard.GetRecord(key))
}

func TestUnitThatWithholdsAPinnedRemovalSettlesNoKey(t *testing.T) {
	runHarness(t, func(h *harness) {
		removed := h.uploadInlineVersion("key", 1)
		h.requireConvergence()
		h.cutLink()
		h.uploadObjects("claimed", 1, thumbnailSize)
		time.Sleep(time.Second) // Its round cannot end, so the later changes are read after the failover.
		h.replaceVersion("key", removed, 1)
		removedKey, pins := makeKey("key").MakeVersionKey(removed), h.getWorker(clusterA).pins
		pins.markInterrupted(makeKey("key"))
		pins.pinVersion(removedKey) // As a transfer does that outlasts the epoch.
		h.failOver()
		h.network.Heal()
		if record := h.waitUntilSettled(removedKey); record != nil && record.IsVisible() {
			h.t.Error("the key is settled, but still has the version that the old primary removed")
		}
	})
}

func TestKeyIsNotSettledBeforeTheFilterHasArrived(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		h.uploadObjects("photo", 1, thumbnailSize)
		h.failOver()
		w, key := h.getWorker(clusterB), makeKey("key")
		w.updatePuller().keys.settleKey(makeSettledHash(key)) // As an offer does that precedes an unshipped purge.
		if epoch := w.findSettledEpoch(w.ID, key); epoch >= 2 {
			h.t.Errorf("the settled epoch is %d without a filter, expected less than 2", epoch)
		}
		h.network.Heal()
		h.waitUntilSettled(key)
	})
}

// The leader stalls after it has confirmed a read, and its successor completes the drain. When it resumes, it does not know
// the new term yet, and a request of the peer reports that the old epoch has shipped.
func TestDeposedLeaderReportsNoStaleRecordAsSettled(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadObject("photo", thumbnailSize)
		h.requireConvergence()
		h.cutLink()
		overwrite := h.uploadObject("photo", thumbnailSize)
		h.failOver()
		leader, deposed := h.findLeader(clusterB)
		leader.options.Server.SetSettlementLookup(func(topology.ShardID, object.Key) object.Epoch {
			followers := slices.DeleteFunc(listReplicas(clusterB), func(id topology.NodeID) bool { return id == leader.id })
			client := topology.NewNodeID(clusterB, replicaCount)
			h.network.Heal()
			h.network.Partition([]topology.NodeID{leader.id, client}, slices.Concat(listReplicas(clusterA), followers))
			h.waitUntil("the successor has drained epoch 1", func() bool {
				successor := h.getWorker(clusterB)
				return successor.Term > deposed.Term && successor.getPeerShippedVersion().GetLastEndedEpoch() >= 1
			})
			time.AfterFunc(time.Second, h.network.Heal)
			return 2
		})
		ctx, cancel := context.WithTimeout(h.t.Context(), waitTimeout)
		defer cancel()
		reply := require.Value(h.clients[clusterB].ReadObject(ctx, shardrpc.Address{Cluster: clusterB}, makeKey("photo"), 0))
		if version := reply.Record.Content.Version; version != overwrite {
			h.t.Errorf("the read returned version %v with settled epoch %d, expected version %v", version, reply.SettledEpoch, overwrite)
		}
	})
}
