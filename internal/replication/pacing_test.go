package replication

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/replication/sender"
)

func TestShipmentThatBeganBeforeAFailoverIsPacedAfterIt(t *testing.T) {
	const grantedRate, totalBytes = 2 << 20, 5 * sender.MinContentWindow
	for name, size := range map[string]int{"photos": object.ChunkSize, "one video": totalBytes} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				h.grantedRate.Store(grantedRate)
				h.linkRate.SetLimit(object.ChunkSize)
				h.uploadObjects("key", totalBytes/size, size)
				h.waitUntil("the transfer runs", func() bool { return h.linkByteCount.Load() > object.ChunkSize })
				h.failOver()
				h.waitUntil("a has logged the epoch", func() bool { return h.getWorker(clusterA).Shard.GetEpoch() == 2 })
				h.linkRate.SetLimit(rate.Inf)
				start := time.Now()
				h.waitUntil("a has drained", func() bool { return h.getBacklog(clusterA) == 0 })
				// Each replica has a flow, and the content in the window keeps its class.
				if elapsed, expected := time.Since(start), totalBytes/2*time.Second/(replicaCount*grantedRate); elapsed < expected {
					t.Errorf("the drain took %v, expected at least %v", elapsed, expected)
				}
			})
		})
	}
}

func TestSenderOfABacklogIsDraining(t *testing.T) {
	runHarness(t, func(h *harness) {
		scheduler := h.getService(clusterA).Options.Scheduler
		h.uploadObjects("steady", 4, mediumBodySize)
		h.waitUntil("a has shipped", func() bool { return h.getBacklog(clusterA) == 0 })
		if scheduler.IsDraining() {
			t.Error("steady replication counts as a drain")
		}
		h.cutLink()
		h.uploadObjects("backlog", 4, mediumBodySize)
		h.failOver()
		h.network.Heal()
		h.waitUntil("the sender is draining", scheduler.IsDraining)
		h.waitUntil("the drain has ended", func() bool { return !scheduler.IsDraining() })
	})
}

func TestDrainWaitsForASlowFlushBeforeUsersMust(t *testing.T) {
	runHarness(t, func(h *harness) {
		const flushDelay, maxLatency = 2 * time.Second, 100 * time.Millisecond
		h.grantedRate.Store(2 << 20)
		h.buildBacklog(func() {
			for index := range 6000 { // Their rows exceed the size at which commits stall.
				h.deleteObject(fmt.Sprint(strings.Repeat("k", 100), index))
			}
			h.flushDelay.Store(int64(flushDelay))
		})
		h.waitUntil("a has drained", func() bool {
			start := time.Now()
			if h.deleteObject("user"); time.Since(start) > maxLatency {
				t.Fatalf("a write took %v, expected at most %v", time.Since(start), maxLatency)
			}
			return h.getBacklog(clusterA) == 0
		})
	})
}
