package congestion

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var testOptions = Options{InitialSize: 1 << 20, MaxSize: 12 << 20, InitialRoundTrip: time.Minute, TargetQueueDelay: 50 * time.Millisecond}

func TestWindowAdmitsUrgentContentFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow(testOptions)
		canceled, cancel := context.WithCancel(t.Context())
		var order []string
		for _, transfer := range []struct {
			name     string
			ctx      context.Context
			priority Priority
		}{
			{"first", t.Context(), PriorityNormal},
			{"normal", t.Context(), PriorityNormal},
			{"canceled", canceled, PriorityUrgent},
			{"urgent", t.Context(), PriorityUrgent},
		} {
			go func() {
				if window.Acquire(transfer.ctx, transfer.priority, testOptions.MaxSize) == nil {
					order = append(order, transfer.name)
					time.Sleep(time.Second)
					window.Release(testOptions.MaxSize)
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
		window := NewWindow(testOptions)
		window.ObserveProbe(base)
		window.inFlight = testOptions.MaxSize // Content is always waiting.
		var roundTrip time.Duration
		for range 100 {
			roundTrip = max(base, time.Duration(window.size/bytesPerSecond*float64(time.Second)))
			window.ObserveProbe(roundTrip)
		}
		if delay := roundTrip - base; delay <= 0 || delay > testOptions.TargetQueueDelay*11/10 {
			t.Errorf("queue delay at %.0f bytes/s = %v, expected above 0 and about %v", bytesPerSecond, delay, testOptions.TargetQueueDelay)
		}
	}
}

func TestWindowRecoversOnLongerRoute(t *testing.T) {
	window := NewWindow(testOptions)
	window.ObserveProbe(time.Millisecond)
	window.inFlight = testOptions.MaxSize
	for range 300 {
		window.ObserveProbe(120 * time.Millisecond)
	}
	if window.size < 10*minWindowSize {
		t.Errorf("size = %.0f on an uncongested link, expected at least %d", window.size, 10*minWindowSize)
	}
}

func TestSmallestWindowPausesOnlyAboveTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const base, target = 2 * time.Millisecond, 10 * time.Millisecond
		window := NewWindow(Options{InitialSize: minWindowSize, MaxSize: minWindowSize, InitialRoundTrip: base, TargetQueueDelay: target, MaxPause: time.Second})
		_ = window.Acquire(t.Context(), PriorityNormal, minWindowSize)
		for roundTrip, expectedPause := range map[time.Duration]time.Duration{
			base + target:                    0,
			base + target + time.Millisecond: pauseFactor * time.Millisecond,
			time.Minute:                      time.Second,
		} {
			start := time.Now()
			window.releaseWithRoundTrip(minWindowSize, roundTrip)
			if err := window.Acquire(t.Context(), PriorityNormal, minWindowSize); err != nil || time.Since(start) != expectedPause {
				t.Errorf("after a round trip of %v, Acquire returned %v in %v, expected a pause of %v", roundTrip, err, time.Since(start), expectedPause)
			}
		}
	})
}

// simulatedDisk serves writes in order at a fixed rate.
type simulatedDisk struct {
	mutex          sync.Mutex
	bytesPerSecond int64
	idleAt         time.Time
	writtenBytes   int64
}

func (d *simulatedDisk) writeBytes(byteCount int64) time.Duration {
	const syncLatency = 2 * time.Millisecond
	d.mutex.Lock()
	d.idleAt = time.Now().Add(max(time.Until(d.idleAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(d.bytesPerSecond))
	d.writtenBytes += byteCount
	latency := time.Until(d.idleAt) + syncLatency
	d.mutex.Unlock()
	time.Sleep(latency)
	return latency
}

// setRate returns the bytes written since the previous call.
func (d *simulatedDisk) setRate(bytesPerSecond int64) (writtenBytes int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	writtenBytes, d.writtenBytes, d.bytesPerSecond = d.writtenBytes, 0, bytesPerSecond
	return writtenBytes
}

func TestWindowsShareDiskWithShortQueue(t *testing.T) {
	const windowCount, writersPerWindow, writeSize, phaseSeconds = 4, 64, 150 << 10, 10
	synctest.Test(t, func(t *testing.T) {
		disk := &simulatedDisk{bytesPerSecond: 1e9}
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer cancel()
		for range windowCount {
			window := NewWindow(testOptions)
			for range writersPerWindow {
				writers.Go(func() {
					for ctx.Err() == nil && window.Acquire(ctx, PriorityNormal, writeSize) == nil {
						window.releaseWithRoundTrip(writeSize, disk.writeBytes(writeSize))
					}
				})
			}
		}
		for _, bytesPerSecond := range []int64{400e6, 30e6, 200e6} {
			disk.setRate(bytesPerSecond)
			time.Sleep(phaseSeconds * time.Second)
			latency, maxLatency := disk.writeBytes(1), 2*testOptions.TargetQueueDelay
			if utilization := float64(disk.setRate(bytesPerSecond)) / float64(phaseSeconds*bytesPerSecond); utilization < 0.85 || latency > maxLatency {
				t.Errorf("at %d bytes/s, utilization is %.2f and a small write takes %v, expected at least 0.85 and at most %v",
					bytesPerSecond, utilization, latency, maxLatency)
			}
		}
	})
}
