package replication

import (
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

func TestBodiesShipWhileCorrectionsAreUnanswered(t *testing.T) {
	runHarness(t, func(h *harness) {
		const photoCount, deleteCount = 2 * maxEarlyBodiesInFlight, 4 * maxElasticCorrectionBatches * batchLength
		h.writeVersion = release.MaxClusterVersion
		resumeOffers, deletes := h.suspendOffers(clusterA), map[string]object.Version{}
		h.uploadObjects("photo", photoCount, photoSize)
		for index := range deleteCount {
			name := strconv.Itoa(index)
			deletes[name] = h.deleteObject(name)
		}
		h.failOver()
		h.setRoundTrip(200 * time.Millisecond)
		h.network.Heal()
		resumeOffers()
		h.waitUntil("a body has shipped", func() bool { return h.getWorker(clusterA).counters.bodyBytesSent.Load() > 0 })
		if count := h.countShipped(deletes); count == deleteCount {
			t.Errorf("all %d deletes have shipped before the first body, expected fewer", count)
		}
		h.finishDrain()
		if sent := h.getWorker(clusterA).counters.bodyBytesSent.Load(); sent > photoCount*photoSize*21/20 {
			t.Errorf("%d bytes of bodies were sent, expected %d", sent, photoCount*photoSize)
		}
	})
}
