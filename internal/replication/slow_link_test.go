package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// uploadDeferredVersions adds count versions whose bodies are too large to travel with their first offers.
func (h *harness) uploadDeferredVersions(name string, count int) (ids []object.VersionID) {
	body := make([]byte, deferredBodySize)
	for range count {
		record := &object.Record{Content: object.Content{Size: deferredBodySize, InlineCRC: object.ComputeCRC(body)}}
		ids = append(ids, object.VersionID{Version: h.applyWrite(name, shard.Write{Operation: shard.OperationPut, Versioning: shard.VersioningEnabled, Record: record}, body)})
	}
	return ids
}

func TestManyVersionsOfOneKeyDrainOnASlowLink(t *testing.T) {
	// removedCount exceeds maxOfferedUnitRows, so the peer asks for lower versions at each offer of a remaining one.
	const versionCount, removedCount, linkRate = 200, 900, 100 << 10
	for name, isLinkCut := range map[string]bool{"failover during an outage": true, "failover during the transfers": false} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.uploadVersion("key")
				h.requireConvergence()
				h.linkRate.SetLimit(linkRate)
				if isLinkCut {
					h.cutLink()
					time.Sleep(2 * heartbeatTimeout)
				}
				for _, id := range h.uploadDeferredVersions("key", versionCount+removedCount)[versionCount:] {
					h.deleteVersion("key", id)
				}
				h.failOver()
				h.network.Heal()
				h.requireConvergence()
			})
		})
	}
}

// startBlockedDrain fails over with versionCount unshipped versions beneath a current one that cannot ship until unlock is called.
func (h *harness) startBlockedDrain(name string, versionCount int) (ids []object.VersionID, unlock func()) {
	h.cutLink()
	time.Sleep(2 * heartbeatTimeout)
	ids = h.uploadDeferredVersions(name, versionCount)
	h.uploadObject(name, videoSize)
	sender := h.getWorker(clusterA)
	unlock = require.Value(sender.blobLocks.lockBlobs(h.t.Context(), require.Value(sender.Shard.GetRecord(makeKey(name))).Content.Parts))
	h.failOver()
	h.network.Heal()
	time.Sleep(waitingProbeInterval)
	return ids, unlock
}

func TestWaitingVersionsShareOneOffer(t *testing.T) {
	runHarness(t, func(h *harness) {
		const intervalCount = 3
		_, unlock := h.startBlockedDrain("key", 2*maxOfferedUnitRows)
		sender := h.getWorker(clusterA)
		initialCount := sender.counters.offersSent.Load()
		time.Sleep(intervalCount * waitingProbeInterval)
		if count, limit := sender.counters.offersSent.Load()-initialCount, uint64(2*intervalCount*maxOfferedUnitRows); count > limit {
			t.Errorf("a has offered %d records while the current version was blocked, expected at most %d", count, limit)
		}
		unlock()
		h.requireConvergence()
	})
}

func TestWaitingVersionsShipOnceThePeerHasAHigherOne(t *testing.T) {
	runHarness(t, func(h *harness) {
		ids, unlock := h.startBlockedDrain("key", 3)
		h.uploadVersion("key")
		for _, id := range ids {
			h.waitUntil("the version has shipped", func() bool { return h.hasNamedVersion("key", id) })
		}
		unlock()
		h.requireConvergence()
	})
}
