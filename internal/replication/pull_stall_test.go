package replication

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// stallPulls occupies the primary's pull slots, as a peer does that answers probes but has a hung disk.
func (h *harness) stallPulls() (resume func()) {
	slots := h.getWorker(clusterB).puller.Load().slots
	for range cap(slots) {
		slots <- struct{}{}
	}
	return func() {
		for range cap(slots) {
			<-slots
		}
	}
}

func TestRequestsStopWaitingForPeerThatAnswersOnlyProbes(t *testing.T) {
	const interval, readCount = 10 * time.Millisecond, 300
	runHarness(t, func(h *harness) {
		var names []string
		h.startSlowDrain(func() { names = h.uploadObjects("photo", 20, deferredBodySize) })
		resume := h.stallPulls()
		var reads sync.WaitGroup
		var delayedCount atomic.Int64
		for index := range readCount {
			reads.Go(func() {
				start := time.Now()
				if reply := h.readObject(clusterB, names[index%len(names)]); reply.Record == nil && reply.Pull != shardrpc.PullIncomplete {
					h.t.Errorf("read %d is stale with pull result %d, expected PullIncomplete", index, reply.Pull)
				}
				if time.Since(start) > interval && time.Duration(index)*interval > time.Second {
					delayedCount.Add(1)
				}
			})
			time.Sleep(interval)
		}
		resume()
		if reads.Wait(); delayedCount.Load() > readCount/100 {
			h.t.Errorf("%d of %d reads waited although no pull had completed for a second, expected at most 1%%", delayedCount.Load(), readCount)
		}
		time.Sleep(maxPullDuration)
		for _, name := range names {
			if h.readObject(clusterB, name).Record == nil {
				h.t.Errorf("the read of %q is stale after the peer has recovered", name)
			}
		}
	})
}
