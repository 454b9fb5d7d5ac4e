package replication

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/shard"
)

func TestWindowAdmitsUrgentContentFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := newContentWindow()
		canceled, cancel := context.WithCancel(t.Context())
		var order []string
		for _, transfer := range []struct {
			name     string
			ctx      context.Context
			priority shard.Priority
		}{
			{"first", t.Context(), shard.PriorityNormal},
			{"normal", t.Context(), shard.PriorityNormal},
			{"canceled", canceled, shard.PriorityUrgent},
			{"urgent", t.Context(), shard.PriorityUrgent},
		} {
			go func() {
				if window.acquire(transfer.ctx, transfer.priority, maxWindowSize) == nil {
					order = append(order, transfer.name)
					time.Sleep(time.Second)
					window.release(maxWindowSize)
				}
			}()
			synctest.Wait()
		}
		cancel()
		time.Sleep(time.Minute)
		synctest.Wait()
		if expected := []string{"first", "urgent", "normal"}; !slices.Equal(order, expected) {
			t.Errorf("order = %v, expected %v", order, expected)
		}
	})
}

func TestWindowFillsLinkWithShortQueue(t *testing.T) {
	const base = 40 * time.Millisecond
	for _, bytesPerSecond := range []float64{3e6, 20e6, 100e6} {
		window := newContentWindow()
		window.observeRoundTrip(base)
		window.inFlight = maxWindowSize // Content is always waiting.
		var roundTrip time.Duration
		for range 100 {
			roundTrip = max(base, time.Duration(window.size/bytesPerSecond*float64(time.Second)))
			window.observeRoundTrip(roundTrip)
		}
		if delay := roundTrip - base; delay <= 0 || delay > targetQueueDelay*11/10 {
			t.Errorf("queue delay at %.0f bytes/s = %v, expected above 0 and about %v", bytesPerSecond, delay, targetQueueDelay)
		}
	}
}

func TestWindowRecoversOnLongerRoute(t *testing.T) {
	window := newContentWindow()
	window.observeRoundTrip(time.Millisecond)
	window.inFlight = maxWindowSize
	for range 300 {
		window.observeRoundTrip(120 * time.Millisecond)
	}
	if window.size < 10*minWindowSize {
		t.Errorf("size = %.0f on an uncongested link, expected at least %d", window.size, 10*minWindowSize)
	}
}
