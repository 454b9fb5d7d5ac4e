package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// requireSummary waits for cluster a's summary of the epochs up to through, and compares its keys with names.
func (h *harness) requireSummary(through object.Epoch, names ...string) (summary *object.BacklogSummary) {
	h.t.Helper()
	h.waitUntil("cluster a has a backlog summary", func() bool {
		summary = h.getWorker(clusterA).Shard.GetBacklogSummary()
		return summary != nil && summary.Through == through
	})
	var expected object.KeySummary
	for _, name := range names {
		expected.AddKey(makeKey(name))
	}
	if bucket := makeKey("").Bucket; !slices.Equal(summary.Keys.Buckets[bucket], expected.Buckets[bucket]) {
		h.t.Errorf("the summary has the hashes %v, expected %v of the keys %q", summary.Keys.Buckets, expected.Buckets, names)
	}
	return summary
}

func (h *harness) requireNoSummary() {
	h.t.Helper()
	time.Sleep(5 * backlogSummaryInterval)
	if summary := h.getWorker(clusterA).Shard.GetBacklogSummary(); summary != nil {
		h.t.Fatalf("cluster a has the summary %+v, expected none", summary)
	}
}

func TestBacklogSummaryHasTheKeysOfEveryEndedEpoch(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		h.uploadObject("epoch-1", thumbnailSize)
		h.failOver()
		h.failOver()
		h.uploadObject("epoch-3", thumbnailSize)
		h.requireSummary(2, "epoch-1")
		h.failOver()
		h.requireSummary(3, "epoch-1", "epoch-3")
	})
}

func TestBacklogSummaryWaitsForTheScanOfACopyAndHasItsKeys(t *testing.T) {
	runHarness(t, func(h *harness) {
		const peerIncarnation = 7 // Above the configured one, so that only the test advances the scan.
		h.uploadObject("shipped", thumbnailSize)
		h.requireConvergence()
		h.cutLink()
		h.uploadObject("unshipped", thumbnailSize)
		advanceScan := func() {
			w := h.getWorker(clusterA)
			h.requireNoError(w.Commit(h.t.Context(), require.Value(w.Shard.PlanCopy(peerIncarnation, copyBatchLength))))
		}
		advanceScan()
		h.failOver()
		h.requireNoSummary()
		advanceScan()
		if summary := h.requireSummary(1, "shipped", "unshipped"); summary.PeerIncarnation != peerIncarnation {
			h.t.Errorf("PeerIncarnation is %d, expected %d", summary.PeerIncarnation, peerIncarnation)
		}
	})
}

func TestBacklogSummaryWaitsForTheReconciliationOfARestoredShard(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		h.uploadObject("unshipped", thumbnailSize)
		leader, _ := h.findLeader(clusterA)
		replicas, seed := listReplicas(clusterA), multiraft.Seed{Node: leader.id, StartID: require.Value(leader.options.Host.GetInventory()).StartID}
		for _, node := range h.nodes {
			if node.id.GetSite() == clusterA {
				node.options.Host.SetGroups([]multiraft.Assignment{{Replicas: replicas, InitialReplicas: replicas, Incarnation: 1, Seed: seed}})
			}
		}
		h.waitUntil("the restored shard has every voter", func() bool {
			status := h.getWorker(clusterA).Group.GetStatus()
			return status.GetIncarnation() == 1 && len(status.Voters) == replicaCount
		})
		h.failOver()
		h.requireNoSummary()
		h.requireNoError(h.getWorker(clusterA).Commit(h.t.Context(), &shard.FinishRestore{Incarnation: 1}))
		h.requireSummary(1, "unshipped")
	})
}
