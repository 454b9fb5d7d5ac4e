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
	"github.com/epochstore/epochstore/internal/scheduler/fairshare"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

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
		a := newAdmission(newRequestQueue(newUserTracker(nil, nil), time.Now))
		a.largeUploads.TryAcquire("", largeUploadBudget-object.ChunkSize)
		held, _ := a.largeUploads.TryAcquire("", object.ChunkSize)
		expectRefusal := func(expectedDelay time.Duration) {
			t.Helper()
			start := time.Now()
			if _, err := a.reserveBuffer(t.Context(), "", object.ChunkSize); !errors.Is(err, ErrOverloaded) || time.Since(start) != expectedDelay {
				t.Fatalf("reserveBuffer returned %v after %v, expected ErrOverloaded after %v", err, time.Since(start), expectedDelay)
			}
		}
		expectRefusal(memoryTimeout)
		expectRefusal(0)
		time.Sleep(fairshare.RefusalPeriod)
		expectRefusal(memoryTimeout)

		held.Release()
		require.Value(a.reserveBuffer(t.Context(), "", object.ChunkSize))
	})
}

func TestOneUsersTransfersDoNotLockOutAnother(t *testing.T) {
	runHarness(t, func(h *harness) {
		a, data := h.admission, makeData(200<<10)
		for budget, byteCount := range map[*fairshare.Semaphore]int64{
			a.smallUploads: smallUploadBudget, a.largeUploads: largeUploadBudget, a.downloads: downloadBudget, a.inlineFetches: fetchBudget,
		} {
			held, _ := budget.TryAcquire("heavy", byteCount)
			defer held.Release()
		}
		h.bucket.User = "heavy"
		h.requireError(getError(h.putData("key", data, Condition{})), ErrOverloaded)
		h.bucket.User = "light"
		for _, size := range []int{100, len(data)} {
			require.Value(h.putData("key", data[:size], Condition{}))
			h.requireRange("key", data[:size], 0, size)
		}
	})
}
