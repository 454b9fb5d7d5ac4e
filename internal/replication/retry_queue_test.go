package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	testRetrySlotCount = 8
	// overflowCount entries need more than all retry slots and all slots of a pipeline.
	overflowCount, overflowBodySize = 2*maxShipmentsInFlight + testRetrySlotCount, maxAttachedBodySize + 8
)

// shrinkRetrySlots leaves each node testRetrySlotCount free retry slots.
func (h *harness) shrinkRetrySlots() {
	for _, node := range h.nodes {
		for range maxRetryingEntries - testRetrySlotCount {
			node.retrySlots <- struct{}{}
		}
	}
}

func (h *harness) countRetryingObjects() int {
	return h.getWorker(clusterA).GetStatistics().RetryingObjects - (maxRetryingEntries - testRetrySlotCount)
}

func TestRefusedBacklogShipsAfterTheRetrySlotsRanOut(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.shrinkRetrySlots()
		h.setDisksFull(clusterB, true)
		h.uploadObjects("photo", overflowCount, overflowBodySize)
		time.Sleep(20 * time.Second)
		h.linkByteCount.Store(0)
		time.Sleep(20 * time.Second)
		h.requireLinkBytesBelow(overflowCount * overflowBodySize / 5)
		if count := h.countRetryingObjects(); count <= testRetrySlotCount {
			t.Errorf("%d objects are reported as retrying, expected more than the %d retry slots", count, testRetrySlotCount)
		}
		h.setDisksFull(clusterB, false)
		h.requireConvergence()
		if count := h.countRetryingObjects(); count != 0 {
			t.Errorf("%d objects are reported as retrying without a backlog", count)
		}
	})
}

func TestWaitingVersionsBeyondTheRetrySlotsBlockNoOtherKey(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.shrinkRetrySlots()
		h.cutLink()
		for range overflowCount {
			h.uploadWithVersioning("key", overflowBodySize, shard.VersioningEnabled)
		}
		h.uploadWithVersioning("key", 30*object.ChunkSize, shard.VersioningEnabled)
		other := h.uploadObject("other", overflowBodySize)
		h.failOver()
		h.linkRate.SetLimit(object.ChunkSize / 4) // The current version takes two minutes.
		h.network.Heal()
		h.requireShippedWithin(time.Minute, "other", other)
		h.linkRate.SetLimit(64 * object.ChunkSize)
		h.requireConvergence()
	})
}
