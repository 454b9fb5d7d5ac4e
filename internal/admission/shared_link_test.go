package admission

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// startNodes saturates l from nodeCount nodes, which start one after another, until the test ends.
func (l *duplexLink) startNodes(t *testing.T, nodeCount int, interval time.Duration) {
	var nodes sync.WaitGroup
	t.Cleanup(l.receipts.Wait)
	t.Cleanup(nodes.Wait)
	for range nodeCount {
		nodes.Go(func() {
			for resource := New().NewResource(); t.Context().Err() == nil; {
				l.sendMessage(WithClass(context.Background(), ClassDrain), resource, 0, 256<<10)
			}
		})
		time.Sleep(interval)
	}
}

// measureQueue sets the rate of l. It returns the share of it that is used during duration, and the longest queue.
func (l *duplexLink) measureQueue(bytesPerSecond float64, duration time.Duration) (utilization float64, maxDelay time.Duration) {
	l.mutex.Lock()
	l.bytesPerSecond, l.sentBytes[0], l.maxDelay = bytesPerSecond, 0, 0
	l.mutex.Unlock()
	time.Sleep(duration)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return float64(l.sentBytes[0]) / duration.Seconds() / bytesPerSecond, l.maxDelay
}

func (l *duplexLink) requireShortQueue(t *testing.T, bytesPerSecond float64, duration, limit time.Duration) {
	t.Helper()
	if utilization, delay := l.measureQueue(bytesPerSecond, duration); utilization < 0.95 || delay > limit {
		t.Errorf("the link was %.0f%% busy with a queue of up to %v, expected 95%% and at most %v", 100*utilization, delay, limit)
	}
}

func TestNodesThatShareALinkKeepItsQueueShort(t *testing.T) {
	for _, test := range []struct {
		nodeCount        int
		rate             float64
		roundTrip, limit time.Duration
	}{
		{3, 700e3, time.Millisecond, 200 * time.Millisecond},
		{3, 700e3, 40 * time.Millisecond, 200 * time.Millisecond},
		{5, 10e6, 40 * time.Millisecond, 120 * time.Millisecond},
		{40, 2e6, 40 * time.Millisecond, 500 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.nodeCount, test.rate, test.roundTrip), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := &duplexLink{simulatedLink: simulatedLink{bytesPerSecond: test.rate, roundTrip: test.roundTrip}}
				link.startNodes(t, test.nodeCount, 30*time.Millisecond)
				link.requireShortQueue(t, test.rate, 3*time.Minute, test.limit)
			})
		})
	}
}

func TestQueueEndsSoonAfterTheRateOfALinkHasDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const highRate, lowRate = 50e6, 1e6
		link := &duplexLink{simulatedLink: simulatedLink{bytesPerSecond: highRate, roundTrip: 40 * time.Millisecond}}
		link.startNodes(t, 3, time.Second)
		link.measureQueue(lowRate, 10*time.Second) // The windows alone take 4 s.
		link.requireShortQueue(t, lowRate, time.Minute, 200*time.Millisecond)
	})
}

func TestLinkIsLimitedSoonAfterItsRateHasDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		s.ownCluster.Store(uint32(topology.ClusterA))
		link, resource := &duplexLink{simulatedLink: simulatedLink{roundTrip: 40 * time.Millisecond}}, s.NewPath(topology.ClusterB)
		for _, link.bytesPerSecond = range []float64{1e9, 100e3} {
			for start := time.Now(); time.Since(start) < 5*time.Second; link.receipts.Wait() {
				link.sendMessage(WithClass(t.Context(), ClassIngest), resource, 0, min(int(link.bytesPerSecond), 8<<20))
			}
			if expected := link.bytesPerSecond < fastLinkRate; s.IsLinkLimited() != expected {
				t.Errorf("at %.0f bytes a second, expected IsLinkLimited to return %t", link.bytesPerSecond, expected)
			}
		}
	})
}
