package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/replication/sender"
)

// The sender's window exceeds the bytes that the receiver's shard queues for its log.
func TestBacklogShipsToAPeerWhoseLogIsSlowerThanTheLink(t *testing.T) {
	runHarness(t, func(h *harness) {
		const objectCount, size = 5000, sender.MaxAttachedBodySize
		h.setRoundTrip(time.Millisecond)
		h.requireShippedWithin(time.Minute, "warm", h.uploadObject("warm", sender.MinContentWindow))
		h.cutLink()
		h.uploadObjects("key", objectCount, size)
		for _, from := range listReplicas(clusterB) {
			for _, to := range listReplicas(clusterB) {
				h.network.SetDelay(from, to, 200*time.Millisecond)
			}
		}
		h.linkByteCount.Store(0)
		h.network.Heal()
		h.waitUntil("a has shipped", func() bool {
			if byteCount := h.linkByteCount.Load(); byteCount > 2*objectCount*size {
				t.Fatalf("%d of %d objects are unshipped after %d bytes on the link", h.getBacklog(clusterA), objectCount, byteCount)
			}
			return h.getBacklog(clusterA) == 0
		})
		if h.getService(clusterB).Options.Host.GetStatistics().OverloadRefusals == 0 {
			t.Error("b refused no command, so the test did not overload it")
		}
		h.requireConvergence()
	})
}
