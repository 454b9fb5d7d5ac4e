package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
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
