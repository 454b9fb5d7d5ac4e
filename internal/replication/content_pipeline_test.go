package replication

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

func TestSupersededContentStaysOffTheLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.cutLink()
		names := append(h.uploadObjects("photo", 4, photoSize), h.uploadObjects("video", 2, videoSize)...)
		h.failOver()
		for index, name := range names {
			if h.deleteObject(name); index%2 == 0 {
				h.uploadObject(name, photoSize)
			}
		}
		h.network.Heal()
		h.requireConvergence()
		h.requireLinkBytesBelow(photoSize)
	})
}

// The peer has asked for each body before it replaces the object.
func TestContentSupersededInTheQueueStaysOffTheLink(t *testing.T) {
	for name, test := range map[string]struct {
		count, size, maxLinkBytes int
		isReverseBlocked          bool
	}{
		"photos":                   {32, photoSize, 3 * object.ChunkSize, false},
		"videos":                   {3, 6 * object.ChunkSize, 4 * object.ChunkSize, false},
		"a lacks the later writes": {maxContentBytesInFlight/object.ChunkSize + 8, object.ChunkSize, maxContentBytesInFlight + 3*object.ChunkSize, true},
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.cutLink()
				h.uploadObjects("key", test.count, test.size)
				if test.isReverseBlocked {
					h.setDisksFull(clusterA, true)
				}
				h.failOver()
				h.linkRate.SetLimit(object.ChunkSize)
				h.network.Heal()
				h.waitUntil("the transfer runs", func() bool { return h.linkByteCount.Load() > object.ChunkSize })
				h.uploadObjects("key", test.count, photoSize)
				h.waitUntil("a has drained", func() bool { return h.getBacklog(clusterA) == 0 })
				h.setDisksFull(clusterA, false)
				h.requireConvergence()
				h.requireLinkBytesBelow(test.maxLinkBytes)
			})
		})
	}
}

func TestDeletesAndRevocationsOvertakeQueuedBodies(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadObjects("shipped", 2, photoSize)
		h.requireConvergence()
		h.linkRate.SetLimit(2 * photoSize)
		queued := h.uploadObjects("queued", 48, photoSize) // They take 24 s.
		time.Sleep(2 * time.Second)

		h.requireShippedWithin(time.Second, "shipped0", h.deleteObject("shipped0"))
		h.requireShippedWithin(time.Second, "shipped1", h.revokeGrants("shipped1"))
		h.requireShippedWithin(time.Second, queued[47], h.deleteObject(queued[47]))
		// These revocations can be merged only with their content.
		h.uploadObject("new", photoSize)
		for _, name := range append(queued[44:47:47], "new") {
			h.requireShippedWithin(3*time.Second, name, h.revokeGrants(name))
		}
		if h.getBacklog(clusterA) < 10 {
			h.t.Errorf("only %d bodies are still queued", h.getBacklog(clusterA))
		}
		h.requireConvergence()
	})
}

func TestDeletesAndRevocationsOvertakeUrgentBodies(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.uploadObjects("shipped", 2, photoSize)
		h.requireConvergence()
		h.linkRate.SetLimit(1 << 20)
		for _, name := range h.uploadObjects("urgent", 12, 4<<20) { // They take 48 s.
			h.revokeGrants(name)
		}
		time.Sleep(5 * time.Second)

		h.requireShippedWithin(time.Second, "shipped0", h.deleteObject("shipped0"))
		h.requireShippedWithin(time.Second, "shipped1", h.revokeGrants("shipped1"))
		h.requireConvergence()
	})
}

func TestHotKeyHasBoundedEntriesAndDelaysNoOther(t *testing.T) {
	runHarness(t, func(h *harness) {
		// One entry is unclaimed, one claimed, one shipping and one waiting. A fifth can await its settlement.
		const maxEntryCount, size = 5, 30 << 10
		h.setRoundTrip(100 * time.Millisecond)
		for second := range 20 {
			other := fmt.Sprint("other", second)
			versions := map[string]object.Version{"hot": h.uploadObject("hot", size), other: h.uploadObject(other, size)}
			for range 20 {
				h.uploadObject("hot", size)
				if time.Sleep(50 * time.Millisecond); h.getBacklog(clusterA) > maxEntryCount+1 {
					h.t.Fatalf("two keys have %d entries after %d s", h.getBacklog(clusterA), second)
				}
			}
			for name, version := range versions {
				if !h.hasVersion(clusterB, name, version) {
					h.t.Fatalf("%q lags by more than a second after %d s", name, second)
				}
			}
		}
		h.requireConvergence()
	})
}

func TestRepairShipsRecordWithoutDirtyEntry(t *testing.T) {
	runHarness(t, func(h *harness) {
		sender, version := h.getWorker(clusterA), object.Version{Epoch: 1, Sequence: 1}
		h.mergeTombstone(clusterA, "key", version)
		h.requireNoError(sender.Repair(h.t.Context(), 0, makeKey("key")))
		h.requireShippedWithin(0, "key", version)
	})
}

func TestPrimaryKeepsSendingWhileAPackOfThePeerIsLate(t *testing.T) {
	runHarness(t, func(h *harness) {
		const bodyCount = 2 * maxContentBytesInFlight / object.ChunkSize
		packLock := h.getWorker(clusterB).packs.lock
		packLock <- struct{}{}
		h.uploadObjects("photo", bodyCount, object.ChunkSize)
		time.Sleep(3 * time.Second)
		sentBytes, backlog := h.linkByteCount.Load(), h.getBacklog(clusterA)
		<-packLock
		if sentBytes < bodyCount*object.ChunkSize || backlog <= bodyCount/2 {
			h.t.Errorf("%d bytes were sent and %d objects await the peer, expected %d and over %d", sentBytes, backlog, bodyCount*object.ChunkSize, bodyCount/2)
		}
		h.requireConvergence()
	})
}

func TestIngestWindowFollowsTheShardsOfANode(t *testing.T) {
	for shardCount, expectedMebibytes := range map[int]int64{5: 48, 10: 48, 20: 24, 256: 16} {
		if window := computeIngestWindow(5, shardCount); window != expectedMebibytes<<20 {
			t.Errorf("%d shards on 5 nodes have windows of %d bytes, expected %d MiB", shardCount, window, expectedMebibytes)
		}
	}
}
