package gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// loadModel is an open-loop load on a node that completes no request during an initial stall.
type loadModel struct {
	arrivalRate, serviceRate int // Per second, in multiples of 1,000.
	stall                    time.Duration
}

// runFor returns the time of the first refusal, or zero, and the final length of the queue.
func (m loadModel) runFor(g *Gateway, duration time.Duration) (firstRefusal time.Duration, pendingCount int64) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(time.Millisecond) {
		for range m.arrivalRate / 1000 {
			if (g.CheckLoad() != nil || g.admission.beginRequest() != nil) && firstRefusal == 0 {
				firstRefusal = time.Since(start)
			}
		}
		if time.Since(start) >= m.stall {
			g.admission.pendingCount.Add(-min(int64(m.serviceRate/1000), g.admission.pendingCount.Load()))
		}
	}
	return firstRefusal, g.admission.pendingCount.Load()
}

func TestOnlySustainedOverloadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{admission: newAdmission()}
		overload := loadModel{arrivalRate: 7000, serviceRate: 6000}
		if firstRefusal, pendingCount := overload.runFor(g, 10*time.Second); firstRefusal == 0 || pendingCount > maxSustainedRequests {
			t.Errorf("overload left %d pending requests, expected refusals and at most %d", pendingCount, maxSustainedRequests)
		}
		loadModel{serviceRate: 6000}.runFor(g, time.Second)

		// 3,000 writes and 1,000 reads a second, with repeated stalls.
		peak := loadModel{arrivalRate: 4000, serviceRate: 6000, stall: time.Second}
		for range 3 {
			if firstRefusal, _ := peak.runFor(g, 4*time.Second); firstRefusal != 0 {
				t.Fatalf("a request was refused %v after the start of a stall of %v", firstRefusal, peak.stall)
			}
		}

		g.admission.pendingCount.Store(maxSustainedRequests - 1)
		if firstRefusal, _ := (loadModel{arrivalRate: 1000, serviceRate: 1000}).runFor(g, 10*time.Second); firstRefusal != 0 {
			t.Errorf("one of %d closed-loop clients was refused after %v", maxSustainedRequests, firstRefusal)
		}
	})
}

func TestLargeUploadsDoNotWaitAfterOneTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission()
		a.largeUploads.TryAcquire(largeUploadBudget)
		expectRefusal := func(expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			if _, err := a.allocateBuffer(t.Context(), object.ChunkSize); !errors.Is(err, ErrOverloaded) || time.Since(start) != expectedDelay {
				t.Fatalf("allocateBuffer returned %v after %v, expected ErrOverloaded after %v", err, time.Since(start), expectedDelay)
			}
		}
		expectRefusal(memoryTimeout)
		expectRefusal(0)
		time.Sleep(uploadRefusalPeriod)
		expectRefusal(memoryTimeout)

		a.largeUploads.Release(object.ChunkSize)
		requireValue(a.allocateBuffer(t.Context(), object.ChunkSize))
	})
}
