package admission

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// simulatedLink is a first-in, first-out bottleneck in virtual time.
type simulatedLink struct {
	bytesPerSecond float64
	roundTrip      time.Duration
}

// saturate sends operations through resource for a minute. It returns the rate, and the longest queue delay of the second half.
func (l simulatedLink) saturate(ctx context.Context, resource *Resource, byteCount int64) (bytesPerSecond float64, maxDelay time.Duration) {
	var operations sync.WaitGroup
	defer operations.Wait()
	start, idleAt, sentBytes := time.Now(), time.Now(), int64(0)
	for ; time.Since(start) < time.Minute; sentBytes += byteCount {
		credit, _ := resource.Acquire(ctx, byteCount)
		delay := max(time.Until(idleAt), 0)
		if time.Since(start) > time.Minute/2 {
			maxDelay = max(maxDelay, delay)
		}
		idleAt = time.Now().Add(delay + time.Duration(float64(byteCount)/l.bytesPerSecond*float64(time.Second)))
		operations.Add(1)
		time.AfterFunc(time.Until(idleAt)+l.roundTrip, func() {
			credit.Release(nil)
			operations.Done()
		})
	}
	return float64(sentBytes) / idleAt.Sub(start).Seconds(), maxDelay
}

func TestCreditsFillALinkWithAShortQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 150 * time.Millisecond} {
		for _, rate := range []float64{2e6, 10e6, 50e6} {
			for _, byteCount := range []int64{64 << 10, 1 << 20} {
				t.Run(fmt.Sprint(roundTrip, rate, byteCount), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						link := simulatedLink{bytesPerSecond: rate, roundTrip: roundTrip}
						achieved, delay := link.saturate(WithClass(t.Context(), ClassDrain), New().NewResource(), byteCount)
						if achieved < 0.95*rate {
							t.Errorf("the link carried %.0f bytes a second, expected at least 95%% of %.0f", achieved, rate)
						}
						// Two operations can be ahead of one, besides the smallest window.
						transmissionTime := time.Duration(float64(2*byteCount+minWindow) / rate * float64(time.Second))
						if limit := roundTrip + transmissionTime; delay > limit {
							t.Errorf("an operation waited %v in the link's queue, expected at most %v", delay, limit)
						}
					})
				})
			}
		}
	}
}

func TestFullResourceAdmitsUsersAndThenTheHighestClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resource := New().NewResource()
		acquireCredit := func(class Class) (Credit, error) {
			ctx, cancel := context.WithTimeout(WithClass(t.Context(), class), time.Minute)
			defer cancel()
			return resource.Acquire(ctx, maxWindow)
		}
		first, _ := acquireCredit(ClassDrain)
		_, _ = acquireCredit(ClassDrain)
		var results [ClassCount]error
		var waiters sync.WaitGroup
		for _, class := range []Class{ClassMaintenance, ClassUrgent, ClassUser} {
			waiters.Go(func() { _, results[class] = acquireCredit(class) })
			synctest.Wait()
		}
		first.Cancel()
		waiters.Wait()
		if results[ClassUser] != nil || results[ClassUrgent] != nil || !errors.Is(results[ClassMaintenance], context.DeadlineExceeded) {
			t.Errorf("the results by class are %v, expected a timeout for maintenance only", results)
		}
	})
}
