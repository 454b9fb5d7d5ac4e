package gateway

import (
	"errors"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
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
			if (g.AdmitRequest() != nil || g.admission.beginRequest() != nil) && firstRefusal == 0 {
				firstRefusal = time.Since(start)
			}
		}
		if time.Since(start) >= m.stall {
			for range min(int64(m.serviceRate/1000), g.admission.pendingCount.Load()) {
				g.admission.endRequest()
			}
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

		g.admission.pendingCount.Store(maxSustainedRequests - 3)
		if firstRefusal, _ := (loadModel{arrivalRate: 3000, serviceRate: 3000}).runFor(g, 10*time.Second); firstRefusal != 0 {
			t.Errorf("one of %d closed-loop clients was refused after %v", maxSustainedRequests, firstRefusal)
		}
	})
}

func TestQueueOfSlowNodeIsBoundedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := loadModel{arrivalRate: 2000, serviceRate: 1000}
		_, pendingCount := slow.runFor(&Gateway{admission: newAdmission()}, 10*time.Second)
		if delay := time.Duration(pendingCount) * time.Second / time.Duration(slow.serviceRate); delay > maxQueueDelay*11/10 {
			t.Errorf("the queue takes %v, expected about %v", delay, maxQueueDelay)
		}
	})
}

func TestUploadsThatTheDiskKeepsUpWithAreNotRefused(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.writeDelay.Store(int64(4 * time.Millisecond))
		data := makeData(object.ChunkSize)
		var uploads sync.WaitGroup
		for range 64 { // More than the shard's leader queues.
			uploads.Go(func() {
				if _, err := h.putData("key", data, Condition{}); err != nil {
					h.t.Errorf("upload failed: %v", err)
				}
			})
		}
		uploads.Wait()
	})
}

func TestSlowDiskRefusesNoPartOfADefaultClient(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.writeDelay.Store(int64(8 * time.Millisecond)) // About 8 MB/s of packs.
		data := makeData(maxUploadPackSize)
		var connections sync.WaitGroup
		for range 10 {
			connections.Go(func() {
				for range 2 {
					if _, err := h.putData("key", data, Condition{}); err != nil {
						h.t.Errorf("upload failed: %v", err)
					}
				}
			})
		}
		connections.Wait()
	})
}

func TestSlowDiskRefusesLargeUploadsAtOnceAndServesSmallOnes(t *testing.T) {
	const uploadCount, rampCount, maxSmallWriteLatency = 1500, 1000, 2 * time.Second
	runHarness(t, func(h *harness) {
		h.writeDelay.Store(int64(50 * time.Millisecond)) // About 5 MB/s, against 20 MB/s of uploads.
		data := makeData(200 << 10)
		var requests sync.WaitGroup
		var successCount, successNanoseconds, refusalCount, lateRefusalCount atomic.Int64
		uploadObject := func(name string) {
			start := time.Now()
			_, err := h.putData(name, data, Condition{})
			_, headError := h.HeadObject(h.ctx, h.bucket, name)
			switch elapsed := time.Since(start); {
			case err == nil && headError == nil:
				successCount.Add(1)
				successNanoseconds.Add(int64(elapsed))
			case errors.Is(err, ErrOverloaded) && errors.Is(headError, ErrNoSuchKey):
				if refusalCount.Add(1); elapsed >= memoryTimeout {
					lateRefusalCount.Add(1)
				}
			default:
				h.t.Errorf("upload %s returned %v and HeadObject %v after %v, expected success or a refusal without effect", name, err, headError, elapsed)
			}
		}
		for index := range uploadCount {
			time.Sleep(10 * time.Millisecond)
			if name := strconv.Itoa(index); index < rampCount {
				requests.Go(func() { _, _ = h.putData(name, data, Condition{}) })
			} else if index%10 != 0 {
				requests.Go(func() { uploadObject(name) })
			} else {
				requests.Go(func() {
					start := time.Now()
					if _, err := h.putData(name, data[:100], Condition{}); err != nil || time.Since(start) > maxSmallWriteLatency {
						h.t.Errorf("small write %s returned %v after %v, expected success within %v", name, err, time.Since(start), maxSmallWriteLatency)
					}
				})
			}
		}
		if requests.Wait(); successCount.Load() == 0 || refusalCount.Load() == 0 {
			h.t.Fatalf("%d uploads succeeded and %d were refused, expected some of each", successCount.Load(), refusalCount.Load())
		}
		if lateRefusalCount.Load() > refusalCount.Load()/20 {
			h.t.Errorf("%d of %d refusals took %v or more, expected at most 5%%", lateRefusalCount.Load(), refusalCount.Load(), memoryTimeout)
		}
		if mean := time.Duration(successNanoseconds.Load() / successCount.Load()); mean > maxUploadDelay*3/2 {
			h.t.Errorf("an admitted upload took %v on average, expected about %v", mean, maxUploadDelay)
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
			if _, err := a.reserveBuffer(t.Context(), object.ChunkSize); !errors.Is(err, ErrOverloaded) || time.Since(start) != expectedDelay {
				t.Fatalf("reserveBuffer returned %v after %v, expected ErrOverloaded after %v", err, time.Since(start), expectedDelay)
			}
		}
		expectRefusal(memoryTimeout)
		expectRefusal(0)
		time.Sleep(uploadRefusalPeriod)
		expectRefusal(memoryTimeout)

		a.largeUploads.Release(object.ChunkSize)
		require.Value(a.reserveBuffer(t.Context(), object.ChunkSize))
	})
}

func TestExcessListingsAreRefusedWithoutOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gateway{admission: newAdmission()}
		a := g.admission
		for start := time.Now(); time.Since(start) < 5*time.Second; time.Sleep(time.Millisecond) {
			for range 2 { // Twice the rate at which they complete.
				if g.AdmitRequest() == nil && a.beginListing() == nil {
					require.NoError(t, a.beginRequest())
				} else if time.Since(start) < time.Second {
					t.Fatalf("a listing was refused after %v, expected none within 1 s", time.Since(start))
				}
			}
			require.NoError(t, g.AdmitRequest())
			if pendingCount := a.listings.pendingCount.Load(); pendingCount > maxPendingListings {
				t.Fatalf("%d listings are pending, expected at most %d", pendingCount, maxPendingListings)
			}
			if time.Since(start) > 4*time.Second {
				if pendingCount := a.listings.pendingCount.Load(); pendingCount != minSustainedRequests {
					t.Fatalf("%d listings are pending after %v, expected %d", pendingCount, time.Since(start), minSustainedRequests)
				}
			}
			a.endRequest()
			a.endListing()
		}
	})
}
