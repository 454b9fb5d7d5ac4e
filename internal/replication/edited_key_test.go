package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func (h *harness) hasNamedVersion(name string, id object.VersionID) bool {
	record := require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey(name).MakeVersionKey(id)))
	return record != nil && record.HasContent()
}

// Each version is later than the edit, or than a version that the edit would reach first.
func TestVersionsOfAnEditedKeyDrainWhileTheKeyIsWritten(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		oldest := h.uploadVersion("key")
		h.uploadVersion("key")
		h.failOver()
		h.revokeCurrentVersion("key")
		h.failOver()
		h.setRoundTrip(200 * time.Millisecond)
		h.network.Heal()
		for deadline := time.Now().Add(30 * time.Second); !h.hasNamedVersion("key", oldest); time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("the oldest version has not shipped")
			}
			h.uploadVersion("key")
		}
		h.finishDrain()
	})
}

func TestRemovalOfManyVersionsOvertakesQueuedBodies(t *testing.T) {
	runHarness(t, func(h *harness) {
		var ids []object.VersionID
		for range 2 * maxOfferedUnitRows {
			ids = append(ids, h.uploadPublicVersion("key"))
		}
		h.requireConvergence()
		h.linkRate.SetLimit(10 * deferredBodySize)
		h.cutLink()
		h.uploadObjects("queued", 2*maxShipmentsInFlight, deferredBodySize)
		for _, id := range ids {
			h.deleteVersion("key", id)
		}
		h.network.Heal()
		h.waitUntil("the versions are removed", func() bool {
			return require.Value(h.getWorker(clusterB).Shard.GetRecord(makeKey("key").MakeVersionKey(object.CurrentVersionID))) == nil
		})
		if backlog := h.getBacklog(clusterA); backlog < 3*maxShipmentsInFlight/2 {
			t.Errorf("the removal shipped with a backlog of %d, expected it to precede most of the %d bodies", backlog, 2*maxShipmentsInFlight)
		}
	})
}

func TestWaitingVersionsLeaveSlotsForOtherKeys(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		time.Sleep(2 * heartbeatTimeout)
		h.uploadEmptyVersions("key", maxShipmentsInFlight+1)
		h.uploadObject("key", videoSize)
		other := h.uploadObject("other", deferredBodySize)
		// While the test holds the locks of its blobs, the current version cannot ship.
		sender := h.getWorker(clusterA)
		unlock := require.Value(sender.blobLocks.lockBlobs(h.t.Context(), require.Value(sender.Shard.GetRecord(makeKey("key"))).Content.Parts))
		h.failOver()
		h.network.Heal()
		h.requireShippedWithin(15*time.Second, "other", other)
		unlock()
		h.requireConvergence()
	})
}
