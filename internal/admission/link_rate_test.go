package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestTransfersFillBothDirectionsOfALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Minute
		link := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: 10e6, roundTrip: 40 * time.Millisecond}, reportsReplyDelay: true}
		var senders sync.WaitGroup
		for direction, site := range topology.Clusters {
			senders.Go(func() {
				s := New()
				s.ownCluster.Store(uint32(site))
				s.link.localDelay = time.Duration(direction) * 14 * time.Millisecond
				for start, resource := time.Now(), s.NewPath(site.GetPeer()); time.Since(start) < duration; {
					link.sendMessage(WithClass(t.Context(), ClassIngest), resource, direction, 300<<10)
				}
			})
		}
		senders.Wait()
		link.receipts.Wait()
		if rate := float64(min(link.sentBytes[0], link.sentBytes[1])) / duration.Seconds(); rate < 0.96*link.bytesPerSecond {
			t.Errorf("one direction carried %.0f bytes a second, expected 96%% of %.0f", rate, link.bytesPerSecond)
		}
	})
}

func TestSmallUrgentTransfersGetMostOfALink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, batchSize = 10 << 20, 8 << 10
		link, resource := duplexLink{simulatedLink: simulatedLink{bytesPerSecond: rate, roundTrip: 40 * time.Millisecond}}, New().NewResource()
		for range 4 {
			link.receipts.Go(func() { link.sendMessage(WithClass(t.Context(), ClassDrain), resource, 0, 2*rate) })
		}
		time.Sleep(time.Second)
		var batches sync.WaitGroup
		start := time.Now()
		for range rate / batchSize {
			batches.Go(func() { link.sendMessage(WithClass(t.Context(), ClassUrgent), resource, 0, batchSize) })
		}
		if batches.Wait(); time.Since(start) > 1200*time.Millisecond {
			t.Errorf("batches that need the link for one second took %v, expected at most 1.2s", time.Since(start))
		}
		link.receipts.Wait()
	})
}

func TestSaturatedLinkRecoversFromOtherTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate = 10e6
		s, link := New(), &duplexLink{simulatedLink: simulatedLink{bytesPerSecond: rate, roundTrip: 40 * time.Millisecond}}
		s.ownCluster.Store(uint32(topology.ClusterA))
		link.receipts.Go(func() {
			for start, resource := time.Now(), s.NewPath(topology.ClusterB); time.Since(start) < 20*time.Second; {
				if link.sendMessage(WithClass(t.Context(), ClassIngest), resource, 0, 256<<10); time.Since(start) > 5*time.Second && !s.IsLinkLimited() {
					t.Errorf("the link has spare capacity after %v, expected it to stay limited", time.Since(start))
					return
				}
			}
		})
		link.measureQueue(rate, 5*time.Second)
		link.measureQueue(rate/3, 5*time.Second)
		link.measureQueue(rate, 1500*time.Millisecond)
		link.requireShortQueue(t, rate, 5*time.Second, 100*time.Millisecond)
		link.receipts.Wait()
	})
}
